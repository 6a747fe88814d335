# A start forgot time that was lost in a stall, so an old draft committed late

**State:** mended
**Cost:** protocol change; availability: every open draft ends if more than `f` validators' machines start together, or one does beside `f` liars, and so does one that is made in about the next second; after such a start a validator acknowledges no parcel with a draft for up to 16 heights

## How it showed
A quorum's clocks were 100 s fast, and were put right in a stall that lasted until they reached the chain's time. [An independent check](../../reviews/attacking-dates-and-standstills.md) then found two things:

- Once two of the three honest validators had started again, a liar had a draft of 10 s commit after over 100. If all three started in the stall, it took no liar.
- A carrier that had started again carried drafts with old dates, which its peers refused, for a thousand times as long as was lost. Its parcels lapsed, and 2 of 20 plain batches committed in 20 s.

## The cause
[Only the monotonic clocks](A7-clock-jump.md#a-draft-that-was-signed-before-the-time-stuck) knew of such a loss. A start forgot it, and validators then disagreed about which drafts were overdue.

## The fix
| Option | Why not |
| --- | --- |
| Keep the running time on disk | It lasts only until the machine starts again. |
| Signers refuse a time that is ahead of their own clocks | It shuts out slow machines, and helps none that shares the validators' error. |
| Each validator refuses every draft from before its start | Old dates would then spoil parcels where clocks are right. |
| Report a loss only if some validator saw it | Tried. It refuses no good draft without liars, but the old one still committed if all had started in the stall. |
| **Report it also after every start, and end drafts by agreement** | Taken, in `crates/validator/src/data/parcels/lost_time.rs`. |

- A vertex **reports lost time** by accusing its own author. `f + 1` reports in the last four rounds of an anchor's history make a standstill at that height's time.
- A validator reports if its running time has been [over 3 s](skewed-clocks-end-drafts.md) ahead of the others' stamps for six heights in a row, and is [over 2 s](a-fast-clock-ends-drafts.md) ahead of its stamp. It also reports after a start [with no note](starts-end-good-drafts.md#the-fix),
  until a standstill is recorded or 16 heights have passed. Meanwhile it leaves parcels with drafts to be acknowledged later.
- A height leaves out the co-signed batches that are dated at or before the last standstill. So no parcel is refused for one, and the batches beside it commit. The ledger and its checkers never see it.
- The running time [counts from the stamps](cut-off-validators-take-an-old-draft.md#the-fix), since the height of a draft's date may be certified only after the stall.

Good drafts end too, which is [partly mended](starts-end-good-drafts.md): a process that starts again now keeps its running time. Nothing is paid for a draft that has ended, and it gets its final answer when it expires or a signer withdraws.

## The test
In `crates/validator/tests/validator/drafts.rs`: `a_draft_does_not_commit_after_a_stop_that_lasted_until_the_clocks_reached_the_time`, `a_liar_and_two_that_started_again_do_not_take_an_old_draft_after_time_was_lost_in_a_stall`,
`after_time_was_lost_old_dates_spoil_no_parcel_of_a_carrier_that_started_again` and `a_draft_whose_date_is_certified_only_after_the_stall_does_not_commit`.
`a_liar_that_reports_lost_time_ends_drafts_only_once_for_each_start` shows the cost.

Two older tests fail with this fix. They are expected failures, and [weaker forms run beside them](../../reviews/checking-the-changed-tests.md#the-tests-that-changed-with-reports-of-lost-time).
