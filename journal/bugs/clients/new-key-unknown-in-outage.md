# In an outage, a new key failed at once as `unknown_venue`

**State:** mended
**Cost:** a wrong key is refused only once a quorum has answered

## How it showed

A review of changing the members found that an admitted or re-keyed venue failed where the others waited.

## The cause

The commands asked for hand-overs once, and took silence for "no".

## The fix

They ask until a quorum has answered or `--timeout` ends, which is `unanswered`. Python does the same for up to
`patience_s`, through `Client::follow_until`, which a Rust program calls itself.

## The test

`test_a_new_key_waits_out_an_outage_and_the_old_one_is_refused` in `check/guards`.
