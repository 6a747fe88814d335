# R12: After a restart, a validator carried batches that had committed long ago

**State:** mended
**Cost:** a start copies the used nonces once; a batch whose nonces the genesis has used is told `not_held` after 2 s, as one at a pruned height is

## How it showed
By reading, after [the work that was set aside](../../set-aside/README.md) had mended it. The API holds back a batch that it finds in the log. One whose height was pruned, and that had not expired, went on to a
restarted validator's queue and was carried. Execution dropped it, so no answer was wrong. But peers charge the carrier for such waste, and not the venue, so one venue's replays could hold up others' batches at that validator.

## The cause
A carrier knew only the nonces of the heights that were certified since its start, or of a checkpoint that it had fetched.

## The fix
It starts with the nonces of the state that it has recovered, as it does after a fetched checkpoint.

## The test
`returning::a_batch_that_committed_before_the_start_is_not_carried`, in `crates/validator/tests`, and `a_restart_returns_the_nonces_of_heights_that_are_pruned`, in `crates/store/tests`. The delay to others was not measured.
