# A key that is replaced on a running chain brings no new quota

**State:** mended
**Cost:** each such key takes another quota of account numbers

## How it showed
A review of the renewal of quotas noted it. In the preview of epochs, a venue whose quota a thief has used up still gets `quota_exceeded` with the key that a decree gives it.

## The cause
`State::enter_epoch` renews quotas for an offline plan, and `State::begin_epoch` does not.

## The fix
From protocol 12, `State::begin_epoch` renews them by the same rule. Earlier epochs keep their roots.

## The test
`a_key_that_a_decree_replaces_brings_a_new_quota`, in `crates/ledger/tests/ledger/council.rs`. `vectors/protocol-12/ceilings.json` holds the Go check to it.
