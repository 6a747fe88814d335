# A key that is replaced on a running chain brings no new quota

**State:** open
**Cost:** none yet

## How it showed
A review of the renewal of quotas noted it. In the preview of epochs, a venue whose quota a thief has used up still gets `quota_exceeded` with the key that a decree gives it.

## The cause
`State::enter_epoch` renews quotas for an offline plan, and `State::begin_epoch` does not.

## What is left
No fix was built. It changes state roots, and a released vector pins one such change of key. Another new key, in an offline hand-over, renews the quota.

## The test
`a_key_that_a_decree_replaces_brings_a_new_quota`, in `crates/ledger/tests/council.rs`, is expected to fail.
