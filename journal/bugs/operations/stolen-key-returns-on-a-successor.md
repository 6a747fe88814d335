# A running successor forgot its predecessor's stolen keys

**State:** mended
**Cost:** A field in such a genesis.

## How it showed

An independent test of the operator's tools replaced a stolen key, and founded a successor. A hand-over there re-keyed the venue to the stolen key, which then emptied an account.

## The cause

The removed keys were checked at the founding, and kept nowhere.

## The fix

The successor's genesis lists them, under its chain id. Orders are checked against that list too, and the next export passes it on. At first a chain with no council did not, as a second test showed.

## The test

`test_a_replaced_key_comes_back_on_no_later_chain`, in `check/guards`.
