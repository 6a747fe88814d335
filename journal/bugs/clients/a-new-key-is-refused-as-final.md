# Around a new key, `submit` failed as `final` and later paid

**State:** mended
**Cost:** `unknown_venue` and some other errors change their class

## How it showed

An independent check of recorded storms used a new key during its decree's notice. It got `unknown_venue`, `final`, and paid once the epoch began. The old key with `--epochs` then got the same, with words about read keys.

## The cause

Only the latest charter was searched, and the class followed from the code alone.

## The fix

One function, for the commands, the gateway and Python, gives `bad_credential` for a key of an earlier epoch. [The classes](../../decisions/611-what-final-means.md) were gone through, code by code.

## The test

`test_what_a_decree_will_bring_in_is_not_final_and_is_then_found` in `check/guards/test_classes.py`. The other codes are in `what_a_clock_a_decree_or_a_hand_over_can_mend_is_not_final` in `crates/client`.
