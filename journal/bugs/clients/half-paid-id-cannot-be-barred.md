# A suspended venue could not bar a partly paid id

**State:** mended
**Cost:** none

## How it showed

An independent test of bars listed the case as untried. `withdraw` failed as `too_many_runs` and barred nothing, so the rest of the cycle could be paid after `resume`.

## The cause

A bar names no cycle. The client asked whether such a batch could commit, and the ledger keeps it out of an id that another digest has opened.

## The fix

The client checks for room under the digest that has the id.

## The test

`test_a_partly_paid_id_can_be_barred`, in `check/guards/test_bars.py`.
