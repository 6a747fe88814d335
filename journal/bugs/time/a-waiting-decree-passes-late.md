# A decree that has waited passes after it has expired

**State:** mended in protocol 13. A chain of 12 has it until it is raised
**Cost:** protocol 13. A decree whose `after` is used by a batch with no deadline must be sent again

## How it showed
A review of the code found it, and an independent test showed it. A decree was handed in with an unused `after`. Five of seven validators started again, three with slow clocks. The nonce was used 15 s after the decree's expiry, and the decree passed.

## The cause
A waiting batch is released only by one whose deadline a majority's clocks have vouched for. That rule read the batch's deadline, and not the decree's.

## The fix
From 13 it reads `deadlines_of`, as the parcels do.

## The test
In `crates/ledger/tests/ledger/early.rs`, `a_decree_is_not_released_by_a_batch_that_may_have_come_after_it` holds on 13, and fails on 12.
