# A private chain showed everything to a caller with no key

**State:** mended
**Cost:** a private test chain's page, status and metrics need an auditor's key or `operator_listen`

## How it showed

[A curious venue](../../reviews/an-hour-as-a-curious-venue.md) left out its key, on a chain that `localnet` or a decree had made private.

## The cause

Strangers may read a test chain by default, and every private chain is a test chain.

## The fix

That default no longer covers private heights. Only `strangers_may_read = true` in a config does.

## The test

`a_caller_with_no_key_sees_nothing_of_any_venue_by_default` in `crates/cli`.
