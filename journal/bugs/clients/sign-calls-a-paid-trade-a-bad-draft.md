# `cosign sign` called a paid trade's id a `bad_draft`, and that `final`

**State:** mended
**Cost:** the code changes to `id_in_use`

## How it showed

An independent test of the clients offered a paid trade again. `sign` gave `bad_draft`, and the gateway 400, just as for an unused id. That invites paying under a new one. The manual promises `id_in_use`.

## The cause

Those refusals were exempt from looking the id up, since their messages say what became of it. But all refusals of drafts had one code.

## The fix

An id that has ended, or has another trade, is `id_in_use`. In Python that is still an `InvalidError` too. A renewal that is not allowed stays `bad_draft`, and is no longer final.

## The test

`test_a_trade_is_drafted_and_signed_again_after_both_keys_are_replaced` in `check/guards/test_following.py`.
