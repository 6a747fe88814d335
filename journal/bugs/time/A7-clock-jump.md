# A7: A clock that was fast for a second left the chain's time a year ahead

**State:** mended
**Cost:** that of [a time that heals](../../decisions/097-a-time-that-heals.md)

The chain's time now falls again when the clocks do, and a start waits for no clock. What is left is [proved to be impossible](../../../docs/design/time.md).
[The ported tests](../../reviews/tests-of-a-time-that-heals.md) show it. The rest of this page is of protocol 9.

## How it showed
Two clocks of four were a year fast for two seconds. One of the two stands for a liar. When all were right again the chain's time was still a year ahead, and stood still.
A draft of "at most 10 s" settled after 40.

## The cause
A height's time is a median that `f` liars and one clock can set, and its maximum is kept for ever. The maximum has to stay, or a batch that was proved
expired could commit. So the time must never get ahead, and yet honest validators signed whatever their clocks said.

## The fix
| Option | Why not |
| --- | --- |
| Limit how fast the time may rise | After a stop of a day it lags, and drafts outlive their review. |
| Take a lower rank than the median | Liars then hold the time back, with the same result. |
| Refuse vertices from the future | A round that needs the fast validator's vertex waits for a year. |
| Check the wall clock against the monotonic one | It believes a clock that is wrong from the start, and lags for good after a suspension. |
| **Check it against the monotonic clock, and let only a quorum overrule that** | Taken. |

A validator keeps an **agreed time**, in `crates/validator/src/clock.rs`. It begins at the last height's, and runs on by the monotonic clock. The wall clock is signed only up to 2 s past it.
When the two are far apart, as at most starts, the validator asks its peers.

- The agreed time rises to the latest time that a quorum's clocks have reached. So `f` liars need `f + 1` fast clocks to move it. After a start it rises at once, by a day if need be.
  Later, a leap must first last as long as it is large, or 30 s, since a shared time source can mislead everybody for a moment.
- If no quorum has leapt, and `f + 1` peers say that it is no later than the agreed time, this clock is the wrong one, and the agreed time is signed.
- Otherwise nothing is signed. Of the three answers "yesterday, today, today", the first may be a liar's after a day's stop, or the only right one beside a liar and a fast clock.
  The wait ends when rounds have stalled for as long as the answers differ. If the later time is the wrong one, the chain's time then stands still for no longer than that.

The test of a day's stop showed a second way past an expiry. The first anchor after a stall may have mostly parents from before it, and so their time, while its history also has
acknowledgements from after it. So `f + 1` of a parcel's acknowledgements must be stamped at most 2 s after the height. Whatever commits was then in an honest validator's hands within 2 s of its expiry.

[An independent check](../../reviews/attacking-the-fixes-for-disks-and-clocks.md) found four bugs in the first form of these rules. Two let a batch commit a day after it had expired, and two stopped a chain with `f` dead validators and no liar.

Where the time is stuck ahead all the same, a new draft would outlive its review. A signer cannot simply refuse a draft that is dated ahead of its own clock, since every draft is to
a slow one, and a machine that is an hour slow must still trade. What tells the two apart is that a stuck time does not move. So if a draft is dated over 2 s ahead, the drafter and each
cosigner take the latest time that a quorum of validators offer, and sign only if they see a later one within 5 s. With only `f + 1`, liars and validators that lag could show the last heights before the time stuck.

### A draft that was signed before the time stuck
Validators took, carried and acknowledged such a draft for as long as the time stood still. One of 10 s committed after 13.

| Option | Why not |
| --- | --- |
| Let the chain's time run on by the monotonic clock | Validators cannot tell fast clocks that were put right from right ones that went slow. In the first case the time would stay ahead for ever, and reads of the present would be stale. |
| Refuse every batch that is past its time by the monotonic clock | New batches are dated from the stuck time too, so nothing would commit. |
| Only refuse drafts while the time stands still | The holder waits until the clocks reach it. |
| Only time drafts by the monotonic clock | Tried. A validator that had just caught up counted from then, and took an old draft. So did all of them, if its life was over a minute. |
| Both of those | Tried. When the time moved again a draft of 70 s committed after 102, and so did one of 10 s at validators that had just caught up. |
| Limit a draft's life to a minute | People need longer. With a longer limit, new drafts are refused for as long. |
| Have the ledger drop old drafts | Every checker would need the rule. |
| **Both, with a date in the draft and the last standstill in the ordering state** | Taken, in `crates/validator/src/data/parcels/overdue.rs` and `crates/consensus/src/commit/standstill.rs`. |

A trade takes its whole id, so it has no use for its part's digest of a cycle. [Its date goes there](../../../docs/reference/formats.md), and a batch's format is as it was. The drafter chooses the date, so
each cosigner checks that it is no later than the certified time in the draft. An earlier one only ends the draft sooner. A batch with no date counts as made a minute before it expires.

- A validator acknowledges no parcel with a co-signed batch if the chain's time is over 2 s ahead of its clock, and has not moved for 40 rounds, or for a minute. Rounds are the same for one that has just caught up.
  But none pass in a stall, and with rounds alone [a draft of 70 s committed after 90](../../reviews/attacking-the-last-fixes-for-clocks-and-disks.md).
  After a start or a checkpoint it must first see that time move by 2 s.
- The ordering state records a **standstill** when 40 heights have had a median over 2 s behind the chain's time, before that has moved by 2 s. A stall and `f` liars can make only two such heights, since
  every vertex from two rounds after an anchor is made after it. A height leaves out every co-signed batch that is dated at or before the last standstill.
- A stall has no heights to record it. So a validator also carries each height's time, and what `f + 1` have stamped, on by the monotonic clock, less a thousandth for drift. The furthest of those since a batch's date is its **running time**.
  It acknowledges no parcel with a co-signed batch that is 2 s behind that.

A carrier gives such a batch up a little sooner. A draft needs [a quorum's acknowledgements](cut-off-validators-take-an-old-draft.md), so liars cannot carry it either, and it does not matter whom the signer heard.
Where clocks are right, a parcel waits only until the chain's time has passed such a batch. A refused draft gets no final answer until the time passes it, or a signer withdraws.
A new draft with a date is taken as soon as the time moves, and one without within a minute.

A start forgets the running time, so [validators report lost time](a-start-forgets-lost-time.md), and that makes a standstill too.

### What a wrong clock costs
A wrong clock cannot be made free. A chain stopped yesterday. Validator 1's clock says today, validator 2 says today, validator 0 says yesterday, and validator 3 is silent. Validator 1 cannot tell these apart:

| What is true | So it must |
| --- | --- |
| Validator 0 lies, and 3 is delayed. | not sign yesterday. With the liar's stamp that is the median, though every honest clock is right. |
| Validator 0 is right, 2 lies, 3 is delayed, and its own clock is fast. | not sign today. That is this bug. |
| Validator 0's clock is slow, and 3 is dead. | sign something, or the chain waits. |

Safety comes first, so it waits. The promise of progress has no condition on clocks, so this stays a known issue. It takes a stopped chain: a validator that starts also takes the time of the heights that it fetches, so one wrong
clock does not hold up its return to a running chain. [Nor can liars use it to stop one](a-slow-clock-stops-a-running-chain.md).

If validator 2 says yesterday as well, validator 1 signs that, as it must if its own clock is the only wrong one and 3 is dead. But 0 may be a liar and 2 slow, and then the chain's time is a day behind until that clock is put right.

## The test
`clocks.rs` and `drafts.rs` in `crates/validator/tests/validator`, and `check/attacks/test_stuck_time.py` for the command and the Python package. That and `sdk/python/tests/test_liars.py` have `test_a_liar_and_a_laggard_cannot_show_a_stuck_time_moving`.
The cosigner's check of the date is in `crates/node/tests/api/cosigning.rs` and `sdk/python/tests/test_cosigning.py`.

## What is left
Each has a test that is expected to fail.

- If a quorum's clocks, liars included, are fast for over 30 s or while a validator starts, the chain's time still goes ahead and stays there. No rule can mend that while time never falls:
  those validators see just what they would after a real stop of a year with `f` others dead, and then the time must follow them at once.
  The test is `the_time_comes_back_after_a_quorum_has_started_with_fast_clocks`.
  A start lasts until that validator has agreed on a time, so on a stopped chain the leap may come later. The test is `a_clock_that_joins_a_fast_one_and_a_liar_for_a_moment…`.
  A shorter leap can [put the time ahead by as long as it lasted](leap-without-trial.md#what-is-left). The test is `a_small_leap_of_every_clock…`.
- After a stop, one slow clock holds the chain up beside `f` dead, and holds its time back beside `f` liars, as shown above. The tests are `a_stopped_chain_starts_again_beside_f_dead_and_one_slow_clock`
  and `a_liar_and_one_slow_clock_cannot_hold_the_time_back_after_a_stop`.
- A batch that validators acknowledged in time can commit later: after a stall, at a time from before it, or while the time stands still, until its parcel lapses.
  Two runs are alike until the last vote is cast, and in one that vote is then delayed. Some validator may have committed, so the others must too.
  The test is `a_draft_that_was_acknowledged_in_time_does_not_commit_after_a_stall`.
- Beside `f` liars and `f` validators that were cut off, one validator may be all that knows of time lost in a stall. If its machine starts again [before its disk has a note that the draft has run out](a-boot-forgets-a-known-loss.md), and `f` others that know are cut off for 16 heights, an old draft commits.
  For a boot in the stall, [no rule can mend this and keep the promise of progress](cut-off-validators-take-an-old-draft.md#what-is-left). The tests are `nor_do_they_when_the_machine_of_the_only_witness_has_started_again`
  and `nor_with_a_draft_that_ran_out_only_after_the_last_note…`.

A signer ends a draft in all these cases by withdrawing it, unless it has committed first.
