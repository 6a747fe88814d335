# One member id in 97 was written as an IBAN

**State:** mended
**Cost:** One more dependency. An IBAN of a country that it does not know is written as another id.

## How it showed

An independent test of the books found it. `AC000078` appeared in camt.053's `IBAN`.

## The cause

Only the check digits were tested.

## The fix

`iban_validate` also tests the country, and its length and form.

## The tests

`no_members_id_is_taken_for_an_iban`, in `crates/books/src/camt.rs`.
