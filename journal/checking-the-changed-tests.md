# Checking the fault tests that changed

When a fault test fails, the system is mended and not the test. A test that is itself wrong, or that pins a rule which has been replaced, gives way to one as
strict, and someone who did not write the change checks that. This page is that check for the tests that changed with bounded history, complaints, the rate
limiter and routing. Of each we asked what **outcome** it had protected, and whether any test still does. All figures are our own.

## Outcomes that had lost their test
Each of these has one again. All pass, so the system had kept the outcome.

| Change | What nothing tested any more | The test now | Its planted fault |
| --- | --- | --- | --- |
| 5326105 cut the fuzz target `fetch` | An answer has only what the asker lacks, parents first. | `answering::an_answer_has_only_what_the_asker_lacks…` | `answer-has-everything` |
| 5326105 removed the convicts' price | What a convict can have sent to it is bounded. Twins go on the budget for history, which is eight times larger. | `answering::a_convict_that_asks_for_twins…` | `endless-twins-served` |
| 5326105 removed two rules for authors whose link had ended | A leader that dies in mid-broadcast costs one wait at most. | `anchors::a_leader_that_dies_while_it_sends…` | |
| 5326105 stopped citing convicts and hoards for a quorum | Rounds can go on with more than `f` convicted. `lift_history_bound` had no test at all. | `bounded::with_more_than_f_convicted…` | |
| 19c46c7 replaced the model's `ResumeOmitsUnjudged` | A judgement that is half made outlasts a restart. | `leaders::complaints_that_have_been_counted…` | `complaints-forgotten` |
| d920bee removed the gap between light parcels | A trickle gets few parcels. | `queue::tests::a_trickle_gets_no_more_parcels…` | |
| d920bee made `far_behind` a test of one venue | With execution stuck, all venues together get little carried. | `rate_limiter::tests::while_nothing_is_executed…` | |
| 6fd4d5c and 3290bc5 raised the flood's rates | A flood leaves honest cycles within their target. | `costs::a_venue_that_floods_every_validator…` | |

## Weaker on purpose
These tests pinned a rule that was replaced, and the system now promises less.

| | Before | Now |
| --- | --- | --- |
| One flood, steadily | 2 MB/s | 4 MB/s, beside twice the honest load |
| Its worst burst | 4 MB in a tenth of a second, and 7 MB in a second of wide batches | 14 MB in a second |
| Carried while execution is stuck | Nothing, once 4 MiB waits | Under 40 MB for forty venues |
| A convict is served | A sixteenth of what others are | As others are |
| More than `f` convicts whose twins are in the graph | Cited after a wait | **A stall, until operators lift the bound** |
| Rounds while nothing is certified | Slow down linearly | Slow down exponentially, so a long outage takes longer to end |
| Far standbys, at ten validators | Both are beyond the nearest `f` | One is. Two of the five recipients are honest anyway. |
| Standbys' holds on a slow chain | Stretch | Do not |

## Changed after they had failed
- **`lost_packets_slow_a_load`, from 5 seeds to 20, with the same margins.** It tests the simulator. Four further blocks of twenty seeds agree: a loss of 5% adds 260 to 285 ms
  in every block, where 100 are asked, and 10% adds at least 337 more, where 150 are asked.
- **`commits_agree_under_collection_when_the_leaders_have_twins`, from 3 seeds to 12.** No promise had failed, only the demand that some run decide a slot indirectly. Four
  seeds of the twelve do, so any change has three chances in ten of leaving three seeds without one. The promises are now demanded of four times the runs.
- **`a_peer_is_not_asked_again…`.** A twin's cost had grown. The window is as narrow as before, and follows that cost.
- **`whole_rounds_are_asked_of_the_nearest…`, before it was first on the main branch.** Four answers to its challenge let the validator sign, and its own vertex counted as progress. It now gets three.
- **`trees_of_twins_are_never_cited`.** Its first limit, on bytes, was never committed, and bytes also count vertices that may be cited. It now counts twins, allows none, and catches `trees-cited`.
- **The lab's bound on disk** had left out a hostile venue's committed batches. The new term is loose, but only runs with such a venue have it.

## As strict, or stricter
- Answers about history grew from 256 KiB to 1.5 MiB. Any peer could already get that much by asking for whole rounds, and it pays the same for each byte.
- The tests of convictions, the graphs for leaders, the vectors' rare cases, and the history model, in which fewer validators now echo.
- The re-aimed liars. `hoard` now stays just inside the bound, and `smuggle` still goes beyond it. `no_refusal` counts fewer messages as answers.
- The floor under the simulator's window is the least that an operator can set. The bound on memory grew only above 40,000 transactions a second.
- The tests that need PostgreSQL are left out of a plain `cargo test`, and CI's filter finds every one.
- dbc9d1a, 2ef5f94, cfb4bc7, c0e5bec, c85c6c2, 8c6dce8, 598771e, 6fce65f and e1d6d9d loosen nothing.

## Planted faults
`scripts/mutants.sh` caught every fault that those changes had added or moved, and the four new ones. `stale-answer` no longer applied, and has been mended.

## The bearer token
[The token](knowing-who-calls.md) was reviewed at the same time. It cannot be forged, used at another validator or after a restart, or used to hand in a batch.

One fault was found. A connection remembers its last credential, and `/v1/token` took that memory as proof. So one credential gave a fresh eight hours for as long
as its connection lasted, and behind a proxy that shares connections, so did a copy from a log. A token is now given only to the request that spends a credential.

Three limits are now in [the API's page](../docs/api.md#who-is-calling). Behind such a proxy a copied credential still works on that one connection. A log stream that began in time
runs for up to 30 s after its token has expired. And a lying validator's page can ask its visitor for a credential that names another validator.

## A second check, up to c4e8530
Someone who wrote none of these changes read their diffs, and ran nothing. No limit on safety or on a cycle's wait was loosened. Two tests demand less than they did.

| Change | Why the test changed | Is it as strict? |
| --- | --- | --- |
| 0fe98e8: `a_crash_in_the_middle_of_fetching_a_checkpoint…`, from 32 seeds to 96 in its last case, **after it had failed** | The test was wrong. It needs luck to crash after a fifth job, and only its demand that some run reach that case had failed. | About the promises, yes: the same 32 seeds must keep them, and 64 more. **But it still needs luck**, now once in 96 runs, and nobody has recorded how many reach the case. It was given more seeds for the same reason in e222ea5. A script that forces the fifth job should replace it. |
| 0fe98e8: the history model | The rule for echoing was replaced. | Yes. It must settle with fewer echoes. |
| f40243a: `smother` sits for 110 ms and not 80, and the holds in `test_routing.py` | The step between holds went from 100 ms to 130. | Yes. The liar still acts 20 ms inside the first hold, and the holds are still exact. |
| b71fdda: `votes_that_may_yet_make_a_quorum…` and `a_leader_that_has_failed…` | The fixed wait was replaced. Their figures had left heights unordered, which now lengthens it. | Yes. They order those heights and demand the same exact waits. The growth is tested in the simulator, with the planted fault `fixed-wait`. No unit test pins its step or its cap. |
| b71fdda: `a_suspect_is_cited_for_a_quorum…` | A validator now counts as limited at once, and not only when it is late. | About who is cited, yes. **But it dropped its check at a later time**, the only direct one that the pacemaker reports `Holdup::Late`. That rule was not replaced, and the model works it out for itself. The check should come back. |
| 89e4ab4, e8df9ab, 57c4599 | Numbers of equal value were merged. | Yes. No assertion changed, and seeds draw the same plans, but for the merged timers, which now vary together. |
| 90f2103: `accusation_expires…` | Escalation was removed [on purpose](pruning-the-defences.md#what-went). | As exact about the new rule. The system promises less: a repeat lasts 10 s and not 40. `a_packet_that_is_lost…` now adds little. |
| 96619d9: the pruned case in `test_journal.py`, and the bound in `clock.rs` | The first pinned a way to pay twice. The second now allows for drift. | Stricter. The first demands a refusal, and the second is still exact. |
| 66f4a99, 0ae68b9, baee697 | They only add assertions, cases and tests. | Stricter. The old cases remain. |
| bb43f97: `liar.py` | Validator 0 now also gives a false time, in the modes `late` and `past`. | Stricter. It tells its old lies too, against the same assertions. |

## Two that were left
**The crash during a checkpoint no longer needs luck** (06206e2). The simulator can now cut the power at the job that installs a checkpoint, or at the next. The test does the first on 32 seeds and
the second on 96. Every seed must crash at its moment, and most while still behind, where one in 32 and one in 96 had been enough. Those two cases have a checkpoint every 60 heights and not every 16, which is what leaves the validator behind.
The three crashes during the download are played as before, and now every seed must reach them too. Our first draft relied on rare checkpoints alone to keep the validator behind, and 13 seeds of 96 had caught up.

**c4e8530, the additions to the independent check, weakened nothing.** Its reviewer did not write it, and ran nothing for the review. It adds a schedule, a demand that no height is shown before its timestamp, and a reading of
the evidence after each episode. No demand, episode or limit was removed or changed. Evidence is judged against who had lied by the time that it was read, so the earlier readings are stricter than the last.
Its schedule `halts` asks only that the chain commits within three minutes, as it says, and CI does not run it.

## A third check: late certificates, coming back, and the carrier's window
Its reviewer wrote none of these changes. Where a test had been aimed anew, the defence was switched off to see whether it still failed. All figures are our own.
No limit on safety or on a cycle's wait was loosened. **Eight tests had simply become weaker.** Each demands as much again and passes, so the system had kept the outcome.

### Weaker, and restored
| Change | What nothing demanded any more | The test now |
| --- | --- | --- |
| 7d3c3c3: `the_wait_does_not_spiral…` | Lying leaders that leave their slots undecided are struck and lead no more, with a median wait under 1 s and none of 4.5 s. Its liars no longer leave a slot undecided. Its successor was named `…are_replaced`, and did not look at who led. | `lying_leaders_that_leave_their_slots…` runs for 30 s as the old test did, and demands all of that. The waits are 784 and 2,345 ms. It fails if nobody is replaced. The old test counted three strikes in four runs, and this one has two in one. |
| 7d3c3c3: the liar `outrun` | **Its test passed with the defence removed.** Asking one peer at a time, the longest wait was 4,384 ms, and the limit is 5,000. The old liar had taken 10 s. | It also demands that no round takes 2 s. The longest is 1,055 ms, and 3,431 with `one-source-at-a-time`. |
| 7d3c3c3: the planted fault `fixed-wait` | That growing waits keep the heights going. Only their arithmetic was tested: the tests of `topple` and of a slow network pass with a fixed wait. | `heights_go_on_though_every_anchor_is_later…`: 41 heights in 45 s, and 8 with a fixed wait. |
| 7d3c3c3 deleted `every_wait_doubles…` | The wait that runs from the quorum grows too. On a slow network it is the one that matters. | `the_wait_after_a_late_quorum_grows…` |
| 7d3c3c3: the graph `indirect_skip` | A certificate of the first kind does not count outside the judge's history. | `indirect_skip_of_a_twin` |
| 7d3c3c3: `a_leader_whose_anchor_is_not_committed…` | The case in which the last certificate is withheld. | It has that case again. |
| 7d3c3c3 and abb6271: `a_suspect_is_cited_for_a_quorum…` | When a validator is limited, and when it is late. The rule for suspects changed on purpose, but these were the only direct checks of either. | `a_validator_is_limited_at_once…` and `one_wait_after_its_last_proposal…` |
| 341aa3e: `an_archive_finds_and_mends…`, from 8 seeds to 32 **after it had failed** | The test was wrong: it needs luck for the damage to reach a height. But it then asked for one seed in 32, and not one in 8. | One seed in eight must reach a height, and 10 of 32 do. |

### Weaker by design
| Change | What the system no longer promises |
| --- | --- |
| 7d3c3c3 deleted the tests of waiting for votes, for backups and of the backoff, with `votes-left-out` and `votes-not-awaited` | Those rules. Their outcome, that abstainers cannot halt the heights, is in `liars_cannot_abstain` and in the tests of `spoil` and `seesaw`, whose limits are unchanged. |
| 7d3c3c3: `the_wait_grows…` and `a_hoard_is_left…` | A cap on the wait, and that a hoard is cited in its first round. Both are exact about the new rule. |
| 341aa3e: `a_slow_peer_rests…` | **That a link of any speed is used in the end.** A slice that takes over 5 s is now never taken, unless operators raise `answer_within`. And a false answer shuts its source out for 5 s, not 10. |
| 341aa3e deleted `a_carrier_in_debt…` | That an honest carrier in debt has a small parcel read before it has paid. |
| 4a06ab0: `a_carrier_whose_parcels_lapse…`, and the unit tests of the window and the lead | **That a carrier whose every parcel lapses gets a batch ordered by itself.** The venue now needs a standby. Nor does any test have an uplink that is slower than its config says, which the halving window had covered. |

### As strict, or stricter
| Change | Why |
| --- | --- |
| 7d3c3c3: the other graphs, and the other tests of leaders and of the pacemaker | They are moved to the new rounds and leaders, and are as exact. `no-complaints` is still caught. |
| 7d3c3c3: `commits_agree_under_collection…` | Two scripts no longer have to meet every verdict, and still run the same seeds against every promise. A third script must meet all three. |
| 06206e2 | Stricter. Every seed must crash at its moment. |
| 872dc7d | The unit tests of the deleted clock gave way to a test of a real venue, and three in Python. Only Python's have a clock that is really fast. |
| 341aa3e: the other tests | They pin lower limits, as exactly. The heavier parcels of `a_carrier_may_have_twice…` still pass both of its bounds. `forger-asked-again` is still caught. |
| c2d1349 | It only adds tests. |
| ab3db43, 5edc603 | Exact values of a new rule. Python's dark regions now need two new recipients and not three, because the second far standby is no longer in one of them. |
| 74e2ac3 | No test changed. The simulator's uploads now queue behind each other, which is harsher. |
| 4a06ab0: `a_carrier_keeps_in_its_queue…` | It pins the window exactly, where it had pinned a rate loosely, and a new test in the simulator demands throughput under overload. |

### The commit rule itself
We could not fork it on paper, with twins in every round, at any size from one validator up, under collection or across a change of schedule. [An exhaustive check](../docs/model-check.md#the-commit-rule)
agrees at four validators, and so do 5,000 seeds of the random search, which compared 807,683 heights. **That search missed the planted fault `early-judge`** on the 400 seeds that CI runs. The exhaustive check catches it, and the other four.

A read cannot go back when reads open on peers' vertices. One of the `f + 1` authors is honest, and had not sent its vertex when it answered this start's challenge, so the height was decided after the start.
Unlike a validator's own vertex, this rests on the peers: one that answers from an old backup counts among the `f` for as long as that start lasts.

One thing was found and left, and it does not touch safety. A review of the leaders follows each new record of validators present (ccbb348). So liars that stay away from the start and come one at a time
can have up to `f` reviews, or put one off for 64 rounds each, which is about six minutes at 150. This is by reading, and no liar tries it.

## A check of the tests that changed with fences and hand-overs
[The fifth attempt to cheat a venue](trying-to-cheat-a-venue.md#a-fifth-check) wrote none of these changes, and read their diffs. It ran the Python tests and those of the command and the API that are named here, and none in Go. No demand about a payment was loosened. Two Go checks are a little weaker.

| Change | Verdict | Why |
| --- | --- | --- |
| e1bc8ea: the gap in `test_standby.py` | As strict | The old journal is now refused and the new one pays, where it was the other way round. The answers and the sum are still exact. |
| e1bc8ea: the twin label in `test_standby.py` | As strict | A recovered standby would now fence the first journal, so the test uses two first journals. The same twin must still be reported as committed. |
| e1bc8ea: `test_many_lost_journals.py` and `test_lineages.py` | As strict | The drafter must name the cosigner's generation. The first allows one more refusal, but must then renew the trade, and its count of payments is unchanged. |
| e1bc8ea: the crash in `journal.rs` | As strict | A copy would now fence the journal, so the kept batch is sent by hand. Only a fence may be sent unrecorded, and it pays nothing. `test_fences.py` uses copies. |
| e1bc8ea: `recovery.rs` | Stricter | Three recoveries that ran at once now run in turn, with the same demands, and the one that fails must fence nobody. Races have tests of their own. |
| db55ab5: `test_stolen_key.py` | As strict | The thief names the generation that its copy began, or its batch would not commit. No assertion changed. |
| e1bc8ea deleted the tests of an idle venue, of a dated batch and of the clock of a quorum, and the false clocks in `liar.py` | Weaker by design | Their mechanisms are gone. The attacks with fast and slow clocks keep their assertions. What is lost is a bound: a fast clock again gives a batch a long life, which matters after a rollback with no recovery. |
| 1b3f80d, d9d547f: the Go check's sample record and doctored forgeries | As strict | Each must still break the same promise. They are now made in the last epoch, and `retired_test.go` has the ended ones. |
| 1b3f80d, 9654d45: the Go check's unknown venue and cosigner, one number higher | **Weaker, a little** | One schedule admits a venue. But no schedule now sends the first number that is unknown, so an error of one there is left to other tests. It should be higher only when a venue is admitted. |
| 1b3f80d: a validator that has left may exit unasked, with 0 | **Weaker, a little** | That is by design after its hand-over. But the judge asks only whether it had left by the end of the run, so an exit before that would pass too. |
| d9d547f: the unknown kind of transaction, and the impostor in `test_access.py` | As strict | They are the same cases, in the new numbers and types. |
| 8777279: `unknown_epoch` as a refusal, and the stubs' `since` | As strict | Every changed receipt must still be refused. |
| 5f89dbe: what strangers may read, and `versions.rs` | Weaker by design | The council's state and the hand-overs are public, and the list is still exact. An older peer need no longer refuse a newer one. |
| The pinned bytes of a journal | As strict | They are still exact, for version 3. |

The fifth check changed no assertion of an existing test. It gave `gang.py`, `desks.py`, `workspace.py` and `empty_log` more options, whose defaults do what they did.

## A fourth check: epochs, and the second mending of halts
Its reviewer wrote none of these changes, and judged them on e82bcc1 **by reading alone**: no defence was switched off, and no test was restored.
No check of safety was loosened.

### Weaker
| Change | What can now pass | What would be as strict |
| --- | --- | --- |
| The simulator's `submit`, in seeds with a change of epoch | **The exemptions from `bounded_wait` are wider than their reasons.** A leaver's batches are exempt from the start of the run, before any decree. The venue that may be re-keyed is exempt in every such seed, though only one change in four re-keys it. And any validator may decline a batch for any reason, which opens no wait. So a member that stays, and refuses batches all through a change, breaks no bound. Seeds with no change are judged as before. | Exempt a batch only if its validator is unseated, or its key replaced, while it waits. Allow only `NoSeat`, and only from a joiner or a leaver. |
| d9af6bf: `of_two_rival_decrees…`, **after it had failed** | It asked for a void charter at each of four delays, and now at any one. The old demand was wrong, since a late rival need not leave a charter void. Every seed is still held to every promise, but three delays could stop racing unseen. | Name the delays at which a charter must be void. |
| 5f89dbe: the model of what a validator remembers, from four epochs to three | A fault that needs three changes. The commit gives no reason, and no count of states was ever recorded for four. | Run it once with four. |

### Weaker by design
| Change | What the system no longer promises |
| --- | --- |
| 5f89dbe: `a_stranger_learns_nothing_about_volumes…` lets strangers read `/v1/council` and `/v1/epochs` | **That a stranger learns nothing about volumes.** Both answers hold headers, and a header has `first_position`, which is the count of all transactions so far. So a stranger learns the chain's total at each decree and each hand-over. A new test shows that it learns nothing in between. |
| `versions.rs`, and the transport's test of the greeting | That a newer peer is refused, which an upgrade cannot allow. So the older side has no refusal to wait for. A peer that is too old must still be refused, shown and counted. |
| abb6271: `a_suspect_is_cited_for_a_quorum…` | That a suspect stays uncited past the deadline, which was the halt. It pins the new rule exactly, and the third check restored what else it had covered. |

### As strict, or stricter
| Change | Why |
| --- | --- |
| 4a32346: the simulated council sends a decree again, **after two seeds had failed** | The test was wrong: its own rival batch took the decree's nonce. Every change must still take effect within the same limit. It sends again after any final answer that left the decree unpassed, and not only that one. |
| e06f9e6: decrees and probes fall back to any honest member, **after seeds had panicked** | The panic was the simulator's, when every honest member was due to leave. No demand changed. |
| f45d324: the sweep draws changes of epoch | It meets more. But three in four of those seeds now have the exemptions above, so `--rigour full` is still worth running. |
| abb6271: `a_suspect_is_passed_over…`, and the model of bounded history | The first still demands no proposal, now both before and after the deadline. The model calls the real rule with what the pacemaker now gives it. |
| 3197218 | It only adds tests. The mend of `forerun` has tests of the pacemaker alone, and none of the whole chain. |
| 37e249e | It only adds attacks, and the older ones keep their liars and their assertions. One new test shows an attack that still works, and is named so. |
| e82bcc1: `the_heap_grows_by_small_pages…`, **after it had failed two runs in three** | It now skips mappings under 4 MB. The arena, which is what the code advises, is far larger and is still checked. We did not confirm that the mapping which failed was the allocator's own map. It is no test of faults. |
