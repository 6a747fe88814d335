# After an unseat and pruning, the journal that withdrew an id said `used_before`

**State:** mended
**Cost:** The libraries' `withdraw` takes the journal's word for a receipt that can no longer be anchored.

## How it showed

An independent test of the clients withdrew an id, unseated a validator, and let the height be pruned. `withdraw` then said "neither paid nor unpaid", while `paid` said withdrawn. The mark on each old receipt blamed the quorum, with all validators healthy.

## The cause

Once keys have retired, a receipt needs a path to its epoch's base, and nobody had that any more. `withdraw` refused as it does after a fork, even where its answer has a place for the mark.

## The fix

The commands and the gateway answer from the journal with `anchored: false`, unless a hand-over gave that epoch's heights up. `withdraw`, `cosign withdraw` and `mandate` take the mark from their own receipts, and its words name both causes.

The libraries' `withdraw` answers from the journal too, and their `paid` has the mark. Its bare list cannot carry one, so it writes a withdrawal to the journal only once a quorum has confirmed the epoch. One that another call took with `anchored: false` [is not believed](a-journal-keeps-a-doubted-withdrawal.md). To keep the path in the journal would help only ids that are asked about between the hand-over and the pruning, and would close the journal to the earlier release.

## The tests

`a_withdrawal_outlives_an_unseat_and_pruning_and_is_then_marked` in `crates/cli/tests/cli/venue/answers.rs`. `a_plain_withdraw_repeats_its_answer_after_an_unseat_and_pruning` is beside it.
