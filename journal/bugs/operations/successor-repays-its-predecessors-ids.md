# On a successor, too low a `--free-from` paid the predecessor's ids again

**State:** mended
**Cost:** on a chain founded from a file of accounts, ids freed under protocol 10 need `--trust-free-from`

## How it showed

An independent test of the operator's tools freed an id that the genesis had carried over, and repeated it.

## The cause

The client, and the next export, looked only in this chain's heights.

## The fix

[The leaf shows such an id](../../decisions/169-the-leaf-keeps-what-was-freed.md#successors), so it is `not_held`, and an export carries it over.

## The test

`test_a_predecessors_id_that_is_freed_is_not_paid_again` in `check/guards`.
