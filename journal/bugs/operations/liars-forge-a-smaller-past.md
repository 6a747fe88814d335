# Once the committee had grown, `f` liars could halt it with a header of its past

**State:** mended
**Cost:** after `f` has grown, earlier receipts need an anchor, and a replay of those heights also fetches their headers

## How it showed

An independent test of the core grew a real chain from four validators to seven. Two founders then signed height 5 again with another state root, and showed that to one validator. All five honest ones halted as forked, also after a restart.

## The cause

Two signatures made a certificate among four, and two may lie among seven. Only an `unseat` made an ended epoch's certificates stop counting. The same two keys could forge a receipt of that epoch, or serve false heights of it to an empty disk.

## The fix

`Chain::is_forgeable` also holds for an epoch whose `f` is below the latest. Witnesses, anchors, catching up and the drafting of a restart all ask that one function.

## The test

`liars_do_not_halt_a_grown_committee_with_a_header_of_its_smaller_past`, in `crates/validator/tests/validator/turnover`.
