# A cycle of one `noop` commits under a barred id

**State:** open
**Cost:** none

## How it showed

It was noted while bars were being mended. A suspended venue withdraws an id. After `resume`, another journal submits one `noop` under that id, and is told `committed`. A payment is told `superseded`. No money moves.

## The cause

A withdrawal is one `noop`, and must pass [the bar](../../../docs/reference/ledger.md#bars) to get its receipt. The ledger lets every lone `noop` pass, without asking whether it is a withdrawal.

## What is left

No fix has been tried. The ledger could let a `noop` pass only if it withdraws. That changes the protocol, and the client, the model and the Go check with it.

## The test

`test_a_cycle_of_one_noop_does_not_commit_under_a_barred_id`, in `check/guards/test_bars.py`, is expected to fail.
