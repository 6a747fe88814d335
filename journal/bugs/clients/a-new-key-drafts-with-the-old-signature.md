# After a new key, `cosign draft` wrote the draft that the old key had signed

**State:** mended
**Cost:** one more check of signatures for a draft that is repeated

## How it showed

An independent test of the clients repeated a draft with a new key. It exited with 0, and the cosigner refused the file until it expired. A repeat with a shorter `--valid-for` gave the old draft too. `delegate` with the replaced key also exited with 0.

## The cause

The journal's draft served while it had not expired, whoever had signed it. A cosigner's journal kept its old signature in the same way, since a digest covers none.

## The fix

A draft serves only if the present keys have signed it, and it lives no longer than was asked. A cosigner records its new signature. `delegate` fails if the key is refused, or is found replaced.

## The test

`test_a_trade_is_drafted_and_signed_again_after_both_keys_are_replaced` in `check/guards/test_following.py`.
