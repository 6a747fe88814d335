# On a private chain, the gateway reviewed a draft blind

**State:** mended
**Cost:** such a review reads the chain, so it fails in a stall

## How it showed

An independent test of the clients had a cosigner pay 10 bonds for 9,850.00 USD. `/drafts/review` named no asset, and said that it got nothing.

## The cause

A private chain's draft proves only its drafter's accounts. `cosign review --key` asks about the others, and the gateway did not.

## The fix

Both call one function.

## The test

`test_a_trade_is_drafted_and_signed_again_after_both_keys_are_replaced` in `check/guards/test_following.py`.
