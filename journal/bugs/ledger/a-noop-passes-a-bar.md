# A cycle of one `noop` committed under a barred id

**State:** mended
**Cost:** a rule of protocol 11, and the first that reads a batch's `signing`

## How it showed

It was noted while bars were being mended. A suspended venue withdraws an id. After `resume`, another journal submits one `noop` under that id, and is told `committed`. A payment is told `superseded`. No money moves.

## The cause

A withdrawal is one `noop`, and must pass [the bar](../../../docs/reference/ledger.md#bars) to get its receipt. The ledger let every lone `noop` pass, without asking whether it was a withdrawal.

## The fix

A `noop` passes only if it has no `after` and no number of signing, and begins no cycle. That is how the client already told a withdrawal from a cycle. The digest alone would not do: the last batch of a partly paid, unordered cycle may be one `noop` with the same digest and nonces as its withdrawal.
The ledger and the client share one function for the rule.

## The test

`test_a_cycle_of_one_noop_does_not_commit_under_a_barred_id`, in `check/guards/test_bars.py`.
