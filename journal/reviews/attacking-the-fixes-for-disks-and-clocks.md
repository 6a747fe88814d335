# Attacking the fixes for disks and clocks

An independent check tried to break the fixes for [A2](../bugs/disks/A2-lost-disk-forks.md), [A3](../bugs/disks/A3-old-backup-forks.md), [A4](../bugs/disks/A4-late-proof-ignored.md), [A7](../bugs/time/A7-clock-jump.md),
[B6](../bugs/disks/B6-lost-parcel-halts.md), [P12](../bugs/disks/P12-damaged-last-write.md) and [P13](../bugs/disks/P13-more-than-f-lost-disks.md). It read for holes, and played each one that it found.
Six were new bugs that the fixes had caused, and one was a way round a fix. Each test below failed before its fix.

## What broke

| What happened | Why | Now | Test |
| --- | --- | --- | --- |
| Every clock leapt a day, one after another. For 30 s more the chain committed batches that had expired a day before. | Each validator found `f + 1` witnesses for the old time, and then was one itself. | Nobody signs the old time while a quorum's leap is on trial. | `nothing_commits_at_the_old_time_once_every_clock_has_leapt` |
| The same after a day's suspension, beside one liar. | Answers were carried on by the monotonic clock, which had stood still. | That too, and a leap of the wall clock discards the answers. | `answers_from_before_a_suspension` |
| Three of four started, one with a clock 5 s slow. The chain never began. | No quorum had reached the later time, and too few denied it. | A dispute ends when the chain has stood still for as long as the clocks differ. | `clocks_that_differ_by_seconds` |
| Three of four were up, one clock a minute after the others. Heights went on, and no batch was ordered. | All three acknowledgements were needed, and one was always stamped too late. | Only `f + 1` need be in time, which is all that the argument uses. | `batches_commit_beside_f_dead` |
| `f` liars kept a wiped validator out for ever while the chain went on. | They signed vertices and did not answer. | A vertex that was signed after the start counts as an answer. | `liars_that_sign_and_do_not_answer` |
| A folder that was moved to a file system without times of birth forgot at every start. | Its old note was never replaced. | The watermark is made anew. | `forgets_only_once` |
| A backup that was written over the files in place was not noticed. | That leaves a file its time of birth. | The watermark is made anew at each start and every 32 syncs. | `written_over_the_files_in_place` |

Two more tests guard the new rules, and each fails if its condition is loosened: `an_old_vertex_does_not_pass_for_an_answer` and `a_dispute_does_not_end_while_the_chain_goes_on`.

The costs: the rule on acknowledgements changes the protocol, and one sync in 32 also makes a file and syncs the folder.
A dispute that ends the wrong way, which takes `f` liars, a fast clock and `f` honest validators out of reach, puts the chain's time ahead by as long as it lasted.

## What held

By reading, unless a run is named.

- **The count of answers.** Any `2f + 1` include an honest member of the last quorum. Peers that have forgotten are not counted, so more lost disks change nothing. The model holds with two of four lost and a liar.
- **Late proofs.** A proof must be the validator's own signature on a round above all that it knows of, so no liar can make a current disk look old.
- **The messages about time.** Both have a fixed size. A peer gets at most one answer for each step, in a lane that may drop it. One reading is kept for each peer, and sums saturate. `f` liars can neither start a trial nor reset one.
- **Acknowledgements.** The honest suffice at every size, from 1 up.
- **Real processes.** Chains of 1, 2, 3 and 4 go on after a restart of everyone with their folders renamed, and nobody forgets. If every folder is copied they wait, and the override starts them.
  A wiped validator comes back beside `f` of the lab's plotting liars at 4, 7 and 10. The first cases of A3 and A7 still pass.
- **The simulator.** 400 new seeds at 4 to 10 validators broke no promise.

## What is left

The arguments that the rest of A3 and P13 cannot be mended are sound: each gives two runs that the honest validators cannot tell apart.

So is A7's, for the chain's time. While that is ahead and stands still, [no new draft is signed](../bugs/time/A7-clock-jump.md#the-fix).

Where `f` is 0, or `f` validators are down, moving one folder to another file system stops the chain until the override. Nothing tells a move from an old backup.
With `f` validators silent, a clock that is an hour slow at the chain's very first start holds it up for an hour, or until it is put right.

## The fault tests that the fixes changed

| Test | Change | Verdict |
| --- | --- | --- |
| The lab's `rollback` | None, but the store now noticed its copy, so it had become a second `wipe`. | **Weaker. Restored:** the lab hides the time of birth, as an image would. |
| `rolled back` in `check/` | None, and the same happened. | **Weaker. Restored** likewise. The storms that go beyond `f` still restore a copy. |
| The model's planted error `CountsForgottenPeers` | Its scene has a liar. | **Weaker:** nothing showed that this scene holds without the error. `two_lost_disks` now does. |
| The planted fault `few-answers-after-forgetting` | Rewritten, and now to be caught by the model and not the simulator. | The same fault. It was planted, and three of the model's scenes and three unit tests fail. Whether the simulator still finds it was not tried. |
| The planted fault `stale-answer` | Rewritten for the new lines. | The same fault. |
| Two unit tests of `rejoin.rs` | They need a fifth answer. | Stricter: four are shown not to be enough. |
| The validators' test network | It does not wait for silent peers at a start. | As before. The wait has its own tests. |
| The figures, the model of keeping parcels, and `a_checkpoint_is_taken_from_the_only_honest_validator_that_is_ahead` | `extra_acks_percent = 0` | As strict: at four validators that is the old threshold, which is the harder one. |
| The fixed history of the vectors | Other validators acknowledge each twin. | No fault test. Its check that every rare case occurs is unchanged. |
| The simulator's judge | None. Its eavesdropper passes over the two new messages. | As strict. |

## A second check

Another independent check attacked the mends above. It found two bugs of availability, and none of safety.

| What happened | Now | Test |
| --- | --- | --- |
| [A clock that was put right kept its validator silent for 30 s.](../bugs/time/clock-put-right.md) | A leap to the chain's own time has no trial. | `a_clock_that_leaps_to_the_time_of_the_chain` |
| [A power cut on Btrfs could pass for a restored backup.](../bugs/disks/lost-time-of-birth.md) | A time of birth that is ten years out says nothing. | `a_time_of_birth_that_a_power_cut_has_lost` |

These held:

- **A vertex as an answer,** by reading. One of the `f + 1` cited vertices is honest and was sent after an answer to this start's challenge, so no replay passes. Twins and changed answers
  give the liars only their own `f`. They cannot take an answer back between its being read and its being counted.
- **Making the watermark anew.** No test of crashes had reached it, since the simulated disk had no times of birth. `a_crash_at_any_step_of_making_the_watermark_anew_is_not_forgetting` now fails
  each operation of a start and 35 rounds in turn, with and without a power cut. The simulator's own disks still have none.
- **A clock that creeps ahead beside a liar,** and never leaps: `a_liar_and_a_clock_that_creeps_ahead_do_not_take_the_time_with_them`.
- **The three restored tests,** by reading against 34ef07c. Both rollbacks cut only the time of birth from the watermark, which leaves what it then held. The model checks the old scene and the new one without the error.
  The planted error itself is looked for only in the new one, since it does no harm in the old.

## A third check

An independent check attacked `clock.rs` again, with the second check's mend. Each test failed before its fix. Another read those fixes, and found the last two rows. Nobody has yet attacked the fixes for those two, and the mend for times of birth was not part of this check.

| What happened | Now | Test |
| --- | --- | --- |
| [A liar cut a leap into steps that were too small for a trial.](../bugs/time/leap-without-trial.md) | No leap is too small. | `a_liar_cannot_pass_off_a_leap_as_many_small_ones` |
| [A clock that was wrong from its start held no trials.](../bugs/time/leap-without-trial.md) | It does once rounds go on. | `a_clock_that_was_always_wrong_also_puts_a_leap_on_trial` |
| Beside `f` dead and one slow clock, a validator that started without its last heights disputed a time that the chain had reached. | It takes the time of the heights that it fetches. | `one_clock_that_goes_wrong_does_not_stop_a_running_chain_beside_f_dead` |
| [The agreed time stayed ahead after the clocks were put right.](../bugs/time/agreed-time-stays-ahead.md) | It falls back. | `clocks_that_were_once_fast_together_do_not_let_a_liar_and_one_clock_take_the_time_there_again` |
| While the time stood still, validators that had just caught up took an old draft. | None takes any draft then. | `a_draft_does_not_outlive_its_review_at_validators_that_have_only_just_caught_up` |

By reading, the second check's mend let each new height be followed by another free leap of 4 s. The first fix closes that too.
Still open: after a stop, `f` liars and one slow clock are `f + 1` witnesses for the old time, and the chain can go on from there. See [what a wrong clock costs](../bugs/time/A7-clock-jump.md#what-a-wrong-clock-costs).
