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
[The token](../decisions/059-knowing-who-calls.md) was reviewed at the same time. It cannot be forged, used at another validator or after a restart, or used to hand in a batch.

One fault was found. A connection remembers its last credential, and `/v1/token` took that memory as proof. So one credential gave a fresh eight hours for as long
as its connection lasted, and behind a proxy that shares connections, so did a copy from a log. A token is now given only to the request that spends a credential.

Three limits are now in [the API's page](../../docs/reference/api.md). Behind such a proxy a copied credential still works on that one connection. A log stream that began in time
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
| 90f2103: `accusation_expires…` | Escalation was removed [on purpose](../decisions/079-pruning-the-defences.md#what-went). | As exact about the new rule. The system promises less: a repeat lasts 10 s and not 40. `a_packet_that_is_lost…` now adds little. |
| 96619d9: the pruned case in `test_journal.py`, and the bound in `clock.rs` | The first pinned a way to pay twice. The second now allows for drift. | Stricter. The first demands a refusal, and the second is still exact. |
| 66f4a99, 0ae68b9, baee697 | They only add assertions, cases and tests. | Stricter. The old cases remain. |
| bb43f97: `liar.py` | Validator 0 now also gives a false time, in the modes `late` and `past`. | Stricter. It tells its old lies too, against the same assertions. |

## A third check, of the changes since ee13e74
Someone who wrote none of these changes read every one that touches an existing test, liar or checker. No limit, seed or workload was loosened to make one of these pass.

| Change | Why | Is it as strict? |
| --- | --- | --- |
| `a_run_in_which_nobody_was_pestered…`: the pest begins at 12 s, **after it had failed** | [The test raced its own kill](../bugs/tools/a-pest-outruns-the-kill.md). | Yes. A run lasts until its pests begin, so the pest still tries. |
| `test_a_false_record_is_refused…` passes `lazily=True` | The limits now apply only to what a validator sends. | It was weaker, since nothing showed that the client passes that too. `test_a_height_that_takes_long…` now does. |
| `three_venues_cannot_have_all…` charges time, and not weight | The thread has its own account. | It was weaker: it passed with no connection charged. `a_connections_time_also_counts…` fails then. |
| `a_credential_that_was_refused_as_too_new…after_a_restart` has a folder | That is the fix. The old body is still an expected failure, for a lost disk. | It passed though the server kept no file. `a_credential_that_is_too_new_is_noted…` fails then. |
| `a_venues_handshake_outlasts…` | Its flood now comes back, and is up to ten times larger. | Stricter. It assumes enough descriptors, but its old case was seen to hold with 1,024 too. |
| `far_past_the_last_anchor…`, `suspicion_leaves_out_neither…` | A round of the rotation now has backups. | As exact about the new rule. The old case of a single anchor remains. A suspect that leads the rotation is now passed over until its anchor is public. |
| The liar `cordon` signs in every third round | Idle, it would now be passed over. | Stricter, against the same limits. |
| Expected failures that were unmarked with no other change: S2, R9, D3, D6, H13, hidden vertices, a stall of months, and a caller that asks too much | Their cases were mended. | Yes. What is left of S2, D6 and H13 has new expected failures. |
| `a_thousand_addresses…`, `liar.py`, `trade.py`, the planted faults, the new field of `Fetch`, and serials in the Go verifier | A constant moved, a mode was added, or the code around them changed. | Yes. Every planted fault still applies. |

Each new expected failure was run, and fails at the assertion that names its bug. The new tests that depend on a real clock were run side by side on two shared cores, up to eight times each, and none failed.
By reading, `a_reader_that_tries_again…` could fail if a busy machine ranked its liar first. Each try now has a new client.

**The checker's own edits since 34ef07c** had never been read by anyone else.

| Change | Is it as strict? |
| --- | --- |
| The driver: a returning validator must serve a height from after the fault, and waits, memory and lies are judged | Stricter. It gives up sooner only once a run has failed. A rolled-back disk is still an image that nothing can notice. |
| `surface.sh` waits until a restarted validator listens, and looks past debug lines for its last words | Yes. It asks the same questions. |
| `once.py` counts cycles' nonces, and starts its liars with `--tally` | Yes. Before that its liars did not start at all. It now fails unless they start and lie. |
| `once.py` waits until a killed validator has gone, `away` also has a short cut, and there are two more schedules | Yes. The first was a race for the folder's lock. The words of the frozen promises are unchanged. |
| `lost-disks` was changed three times, and `lost-in-plot` once, **each time after a stall** | **It was weaker.** Its liars no longer `split`, withheld parcels or signed twin parcels while links were cut. The schedule `lost-and-cut` has those again. |

`lost-and-cut` was run at four validators with each of those plots, on programs of `764158b`, with seeds 4721 to 4723 and `-hold 20s -storms 1 -gust-every 300ms -rate 500 -liars-lead`.
**Each run stalled, and broke no promise of safety.** The liar's own validator had fallen silent beside the lost disk, which is the open bug [B6](../bugs/disks/B6-lost-parcel-halts.md). A first try of each stalled too, and was ended before its verdict.

## The tests that changed with a draft's date
Someone who did not write d7a3182 read each change, and ran the tests with [parts of the fix taken out](attacking-dates-and-standstills.md).

| Change | Is it as strict? |
| --- | --- |
| `a_draft_of_over_a_minute_does_not_commit_when_the_time_moves_again` is unmarked, and its draft has a date | Yes, with the same times and demand. Its old draft, of 70 s with no date, would still commit late. But `Venue` and the command no longer sign one, and both languages test that. |
| `a_draft_does_not_commit_at_validators_that_catch_up…` is unmarked | Yes. Its body is the same, and it fails without the standstill. |
| The unit tests in `overdue.rs` | As exact about the new rule, and over 5,000 heights where there were 200. The bound on what is kept rose from 60 entries to 4,096, with the rule. |
| The forgers in `cosigning.rs` and `test_cosigning.py` put a date where they had zeros | Yes. Each refusal still names its reason. Zeros are also a withdrawal's digest, and the drafts of `check/attacks` still have them. |
| `offer` in `check/attacks/desk.py` dates a draft of over 60 s | Yes. Only `test_stuck_time.py` has those. Without a date they would be refused for that, and hide the check of a stuck time. |
| `stuck` keeps its validators' logs | Yes. Only a start from a log reads them. |

## `goes_on_with`, in the tests of the stocks
Someone who did not write d2e424b read it, and ran the tests. **It is stricter.** Every caller asserts that it holds, and its first pass has the old times and demand.
It reads the height after linking and not before, which can only ask for more. The one test that called it twice has the same two passes, without a second linking.
With the fix of ca4bc56 taken out, `a_liar_whose_proof_is_delayed…` still fails.

## The other changes since dfe03fc
Someone who wrote none of them read each, but for those about clocks and drafts. The first three were also run with a fault planted.

| Change | Is it as strict? |
| --- | --- |
| `one_that_is_never_cited_serves_no_read_that_goes_back` has its peers send challenges | Yes, with the same rounds and demands. The liar's salt is its true one, so it still counts. With the rounds of answers ignored it fails before round 36. |
| `large_heights_that_nobody_reads…` is unmarked, and writes a real height | Stricter. It allows 304 MiB for 410 MB, tries both formats, and demands that all 120 be served. With whole heights it fails, at 2.5 GB. While it was an expected failure, its height went from 12 MiB to 20 MB and its limit from 256 to 410. |
| `a_restart_gives_liars_no_new_stocks` is unmarked | Yes. Its body is the same. With no charge repeated at a start it fails, at 468 more twins from each liar. |
| `liars_get_no_larger_stocks…` and `old_images_do_not_contradict_a_peer_that_leads…` are unmarked | Yes. Their bodies are the same. |
| `two_liars_cannot_keep_their_turn_by_leaving_between_requests` was removed in 96027f7 | **That was weaker,** and no reason was recorded. It is back as it was, and passes. |
| `no_power_cut_takes_a_large_vertex…` also counts vertices | Stricter. |
| `a_start_keeps_a_large_last_vertex…` puts a batch in each of its parcels | Yes. It has as many, and the same demands. |
| `in_debt`, `unread_refusals`, the tests of the inbox and of acknowledging, and Python's test of the only archive | Yes. Only arguments and helpers changed. |

## The tests that changed with reports of lost time
Someone who did not write af439a4 read it, and attacked it. **Two fault tests had been made weaker after they failed.** They allowed a standstill after more than `f` starts, within 24 heights and later 32, and a new draft in place of one that it ended.

The tests were not wrong. They demand that a good draft commits, which is promised, and the argument that no rule can do so holds only when whole machines start again. But the fix stays, since it trades a draft that settles 90 s late for one that must be made again.
So the originals are back in `drafts/ended.rs`, as expected failures of [an open bug](../bugs/time/starts-end-good-drafts.md). Only their marks, and the message of one assertion in each, are new. The weaker forms still guard everything else, and have new names:

| Original | Weaker form |
| --- | --- |
| `no_good_trade_is_refused…` | `only_starts_end_a_good_trade…` |
| `where_clocks_are_right_nobody_can_have_a_parcel_refused` | `where_clocks_are_right_no_parcel_is_refused…` |

Neither form has a liar that reports. Such a liar could end draft after draft with no start at all, [through skipped rounds](../bugs/time/liars-end-drafts-by-skipped-rounds.md) or [a clock that is a little fast](../bugs/time/a-fast-clock-ends-drafts.md). Both are mended.
The first of those fixes changed the unit test `one_that_skips_many_rounds…`, which pinned the old rule. It is as exact about the new one, and keeps the old demand for a validator that has just started.

By reading, neither leaving drafts out nor the median of aad2a91 can fork validators. Both depend only on the anchor's history and the ordering state, which a checkpoint carries. That median is of at least a quorum of authors, so it is never ahead of every honest stamp.
The verifiers and `audit` see only the batches that a height kept. An ended draft uses no nonce, so its proof of expiry is true.

## The tests that changed with the last fixes
Someone who wrote none of 82b574d, 6e04ac5, 64c6c1f and 8de04f3 compared these with their history.

| Change | Is it as strict? |
| --- | --- |
| The two originals in `drafts/ended.rs` | They are the originals. `no_good_trade…` is as at dfe03fc, and `where_clocks_are_right_nobody…` as at 51f02d3, which added it later. Only the mark and one message differ in each, and each fails at that message. The first fails at one validator, so it never reaches four or seven. Only its weaker form does. |
| `one_that_skips_many_rounds…` | Yes, about the new rule, with the same rounds and counts. It fails with each of four planted faults: a skip reports, a skip leaves it sure, a skip ends a start's reports, and a skip revives them. |
| `two_that_were_cut_off_for_many_rounds…`, in 6e04ac5 | It gained nine moments for the draft, and keeps its first case. **It lost its case of 10 s ahead.** That is back, and passes. |
| `a_large_height_comes_in_pieces…`, `the_only_disk_is_asked…` and `Liars` | Yes, by reading. Their setup moved into helpers, and a liar's stamp is zero unless a test sets it. |
| `a_liar_that_echoes_a_lone_peers_height…` lost its demand that the chain go on, in 5d4be16 | **That was weaker, and no reason was recorded.** The demand was wrong: all four have lost their vertices there, so the chain [waits for its operators](../bugs/disks/P13-more-than-f-lost-disks.md), with or without the liar. It is back, after their override. |

Someone else again checked the two that 75a5e16 brought back. It removed no line of any test, so both only gained demands, and both pass.
The case of 10 s ahead is exactly the one from before 6e04ac5. The echo's demand for 20 more heights is the old number in half the time, but follows the operators' override, so it is not the old demand.
It also asks all four to keep the lone peer's last height.

## The tests that changed with the quiet thread and the turn of a checkpoint
Someone who wrote none of 63f01fb, b279694 and a1c0b0c compared these with their history, and [attacked both fixes](attacking-the-quiet-thread.md).

| Change | Is it as strict? |
| --- | --- |
| `liars_get_no_long_turn_while_the_honest_offer…` is unmarked | Yes. It has the same script and the same 60 s. |
| `a_read_takes_little_longer…` became `a_busy_venues_read…` | Yes. Its body is the same, and it is still expected to fail. It runs on one thread, so it says nothing of the second. |
| `a_venue_moves_to_the_quiet_thread…`, which was new, accepts any of 100 responses and not the second | Looser, but the first form was wrong: one step can serve several requests. `strangers_and_busy_venues…` still demands the very next one. |
| `strangers_and_busy_venues…`, which was new, sends 17 KiB before it demands the main thread | Yes, for the same reason. A step ends after 16 KiB. |

At a load of about 100, six of the new tests of the thread passed 150 times of 150, and `a_connection_that_keeps_moving…` 20 of 20. The scripts in `pace.rs` use no real time.
Two of the six need a step to take under 5 ms of the processor's time, so they are not strictly deterministic. [That has since been mended](../bugs/tools/E5-tests-that-fail-by-chance.md#found-later).

## The tests that changed with rule 7
Someone who wrote neither 58d678c nor 9d8afd0 compared these with their history.

| Change | Is it as strict? |
| --- | --- |
| `…beside_f_convicts_that_only_sign` is unmarked | Yes. Its body is the same. |
| `a_liar_that_shows_lost_rounds_one_by_one…` was unmarked | It was, but [that fix is undone](../bugs/disks/dripped-rounds.md), so it is again as it was. `each_round_that_it_shows…` went with the fix. |
| `play` in `backoff.rs` also reports a timeout with each failure | Yes, about the new rule, with the same numbers. Its three tests no longer show that failures alone make long waits, which is the change. A new test pins that. |
| The model's `Outlook` has a new field | Yes. It is always `None`, so the model is the same. |
| `slow_validators_do_not_earn_a_liar_long_waits` was written with a limit of 6 s, and then given 10 s | **That is weaker,** and the commit gives no reason. [Its page](../bugs/ordering/slow-leaders-earn-a-liar-long-waits.md) has 2 seeds of 24 over 6 s. The test was new, and its network is not a usual one. At 10 s it still fails without the fix. |
| `operators_end_that_wait…` was written with 5 s for its last 20 heights, and then given 10 s | **That is weaker.** It was new too. The reason is recorded: the twins convict the honest, who then take the slow path. Its limit on ending the wait is the same. |

With [the fix for old answers](../bugs/ordering/old-answers-get-convicts-cited.md), the wiped validator in the tests of rule 7 starts with a new salt, as a node does. No demand changed.
Someone else again checked that, and the undoing of the shorter wait, as of 9a794f8 and with planted faults.

| Change | Is it as strict? |
| --- | --- |
| `a_liar_that_shows_lost_rounds_one_by_one…` is an expected failure again | Yes. It is word for word as before 58d678c. With the 19 s put back it stops failing, so it still shows that bug and no other. |
| `each_round_that_it_shows…` was removed | **The system promises less,** and the README says so. The test pinned only the 19 s, with which `a_holder_whose_link_brings_a_round_a_minute…` fails. A wait without end still fails two other tests, and so does one that progress does not renew. That left no test of a liar that drips rounds and also claims a far height. [One is back](#the-rest-of-the-changes-since-845f7fb). |
| The wiped validator has a fresh salt | Yes. With the old salt two of these tests fail, so the fix needed this change. But the old setup was wrong: a node and the simulator draw a salt at every start. The same two fail if no disk ever counts as lost, and each half of the fix has a test that fails without it. |

## The tests that changed with notes and witnesses
Someone who wrote none of 25ef89a, 5203cf7, 28f70f0, ba1ebaa and b82ad8c read each change.

| Change | Is it as strict? |
| --- | --- |
| `no_note_lets_a_draft_through_one_that_was_away…` has a life of 60 s for 10, and no longer demands a standstill | The life is right: it now offers the draft, and one of 10 s would have expired anyway. **But it was weaker,** since a standstill outlasts a boot of the witness. It now boots that too, which needed [a fix](../bugs/time/a-boot-forgets-a-known-loss.md). |
| The unit test in `lost_time.rs` lost its half about skipped rounds | That rule is gone, and `two_that_were_cut_off_for_many_rounds…` still has its outcome. It also lost the demand that a stamp alone makes no report. That is back. |
| `parcels_refused == 0`, which did not change | **It had become weaker.** An overdue draft's parcel now waits, and is not counted. The two tests in which venues choose any dates now also demand that every honest validator acknowledges each parcel that one does. |
| The test of skewed clocks is unmarked | Stricter. It keeps 200 and 400 ms with the same liar, and adds three cases. |
| The two expected failures for starts became functions | Yes. With no notes their bodies are the same, and each fails at the message that names its bug. |
| `starts` in `check/rest.py` no longer excuses a lost draft | Stricter. |
| `two_that_were_cut_off_for_a_few_rounds…` and `a_liar_and_a_process_that_the_chain_ran_on_without…` are unmarked | Yes. Their bodies are the same. |
| The planted faults `carries-when-congested` and `lapsed-for-good` | By reading, the same faults in changed lines. Both apply. They were not run. |

## The tests that changed with the answers at a start
Someone who wrote none of b4b98d4, 383f484, 00331b9 and 486cf9b ran these with planted faults.

| Change | Is it as strict? |
| --- | --- |
| `a_convict_serves_no_read_that_goes_back`, rewritten | Stricter. It found all five faults planted in the rule for reads: no witness, one witness, any salt, any round, and a forgotten peer's answer. The old form found two of them, and still passes without any. |
| `Network.sent` leaves out challenges | Yes. With them counted, three of the 67 tests in the files that were run fail, and the two that print what was sent show only extra messages of a challenge's size. Two other tests count challenges, and both fail if one is sent at every step. |
| The model of coming back | It lost no scene, demand or planted error. **But no scene had a lost disk beside an intact peer that is starting,** which is where the new rule could get stuck. That scene is now there and holds, and it gets stuck if a peer does not answer again once cleared. |
| H13's expected failure tries seeds 0 to 11, where it tried 0 and 1 | A fix must now pass all twelve, with the same limit, so that is stricter. The bug is real: seven of the twelve exceed the limit of 0.25 copies, the first being seed 2 with 0.49. Seeds 0 and 1 now give 0.16 and 0.18. |

## The model's new scene, and a timeout in the tests of the node
Someone who wrote neither change read them.

| Change | Is it as strict? |
| --- | --- |
| 7dd36ed: the model of coming back counts the lost disks, where it had a flag | Stricter. In every old scene the count is all who restart, or none, as the flag said, so the states and the promise are the same. The symmetry still sorts only those who do not restart. One scene and one planted error are added. |
| `get` in `cli/tests/node.rs` gives up after 60 s of silence | Stricter. It waited for ever, and a timeout fails the test. Nothing is tried again. |

## The rest of the changes since 845f7fb
Someone who wrote none of them read every changed or removed line of a test, check script, model, planted fault and vector from 845f7fb to 095f1dd. These had no verdict above.
No test was newly ignored or skipped, and none that was there at 845f7fb had a limit loosened.

| Change | Is it as strict? |
| --- | --- |
| `parcels_refused == 0` in `a_checkpoint_brings_the_standstill…` and `after_time_was_lost_old_dates…`, which did not change | **It had become weaker,** as in the two tests above. These now also demand that no parcel is held back, and pass. |
| The far height, lost with `each_round_that_it_shows…` | `a_liar_that_drips_rounds_and_claims_a_far_height…` demands that the chain goes on within six minutes of the last round. It fails if a repeated claim renews the wait. |
| `nor_do_they_slow_it_to_a_trickle` is unmarked | Yes. It has the same scene and limit. |
| The unit tests of `overdue.rs`, `parcels/tests.rs` and `credentials.rs` pass their time or flag in another form | Yes. The values and demands are the same. |
| `ParcelId`, `Recovered` and `Effect` gained a field or a case, in fixtures, the model of ordering, the liars' toolkit, the fuzz target and the simulator | Yes. **But these cover none of what is new:** the model and the liars' invented acknowledgements have no draft, and the simulator's starts have no note. |
| `vectors/data-folder.json` has two other digests | Stricter. Its log now has two charges too. **No vector has** an acknowledgement of a draft, `awaited` or `running-time`. Each has only tests of its own. |
| `memory::the_costliest_ledger…` is still ignored, with another reason | Stricter. CI now runs it. |
| `seconds_for_a_checkpoint` in `pace.rs`, `run_up_debt` in `indebting.rs`, `rounds_to_order_a_batch` in `shunning.rs` and `Site::start` were split in two | Yes. The old callers take the same steps, with the same limits. |
| `Network` has notes and salts | Yes. Both are off unless a test asks, so an old test's start is still that of a machine. |
| `no_note_lets_a_draft_through_one_that_was_wiped…` is unmarked | Yes. It has the same scene and demand. |
| A note says whether it is sure, in `Network` and in the tests of `note.rs` | Yes. `Network` passes on what the validator said, as the node does. The old tests of the file write sure notes, which are the old bytes. |
| The planted fault `answer-has-everything` | By reading, the same fault in the same line. It applies, and was not run. |
| `check/all.sh` and `rough.go` | Stricter. Two runs and a schedule are added at the end, so the others keep their seeds. |

That check also made a function of `so_has_one_that_was_made_during_a_sync…`, to add a third case that is expected to fail. Someone else has read it: the two old cases take the same steps, and make the same demands.

| Changed last | As strict? By reading, and not by whoever changed it |
| --- | --- |
| `backups` in `check/rest.py` makes an image by noting the watermark's true time of birth, where it cut that note off | Stricter. A real chain now takes a cut watermark for a copy, so the case had stopped reaching A3. Its steps and demands are the same, and it shows A3 again. |

`twins_that_do_not_fit_one_sure_part…` lost its mark as an expected failure when its bug was mended, and nothing else.

## The tests that were changed for the renamed markers
Someone who did not write `6807f61` read these. That change [was undone](../bugs/disks/a-third-sync-slows-a-shared-disk.md#the-fix), so each is again as it was before.

| Change | Was it as strict? |
| --- | --- |
| `a_round_makes_no_file` replaced `few_rounds_wait_for_a_sync_of_the_folder` | **No.** It demanded something else, and nothing bounded the folder's syncs any more. There were still 20 in 20 rounds, where the old test allows 5. |
| `a_start_that_is_refused_for_want…` hid the births of the folder itself, and not of a copy | Yes. The demands were the same. |
| `last_signed_by_links` synced once more before it made its links | **No.** Its crash then came only in a sync with nothing new. No test had links and a crash in an ordinary sync. |
| `backups` in `check/rest.py` also put true times of birth in the markers' names | Yes. Only the image was made in another way. |
| `write_over` was split in two | Yes. It took the same steps. |
| The simulated `truncate` could lengthen a file | Yes. A real one does, and only the markers asked for it. |

## The tests that changed since 6daeed9
Someone who wrote none of them read every changed or removed line of a test, and planted faults where this says so. The markers of 6807f61 were undone, and their tests with them.

| Change | Is it as strict? |
| --- | --- |
| In `a_quiet_venue_is_served…` and `strangers_and_busy_venues…` a step counts for 0.2 ms at most | **It was weaker.** With or without that cap they find a venue that is never quiet, always quiet or busy at first, and a stranger that is quiet. But they no longer found steps that each cost 6 ms. `two_ordinary_requests…` now does, with no cap. |
| `a_venue_moves_to_the_quiet_thread…` spreads its requests over 11 s | **Weaker about when** the venue moves. It still fails with each of the three faults above that keep a venue off that thread. `strangers_and_busy_venues…` demands the very next request, but not on the node's own threads. **So the change was undone.** |
| `machines::receipts_hold…` demands that a late network commits | Stricter. **But `--linger-s=600` was weaker:** nothing then needed validators to stay up for a venues' machine that is still checking. The machines that resume have the usual 10 s again. |
| Both `commits_agree_under_collection…` play 24 seeds, and `a_crash_in_the_middle_of_catching_up…` 12 | Stricter about the promises. **The demand for a rare case was easier,** since one seed of any number met it. It must now be met by one seed in eight, which is still less than the one in three that two of them asked. It is met by 10 and 8 of 24, and 9 of 12, and by seed 0 in each, so the old forms pass too. **Their old demands are now back as well,** so a change of schedule can again fail them. |
| `a_spent_credential_is_not_taken_after_a_restart…` is unmarked, and has a data folder | Yes. Its old body had none, and is word for word the expected failure `…after_a_lost_disk…`. The new one fails if a start ignores either the spent credentials or the floor. |
| `credentials_that_were_taken_by_a_fast_clock…`, in 25f1de9 | Stricter for a clock that was an hour fast. **It lost the demand that a refusal names a time that will do,** which still matters if a start keeps a floor in the future. That is back, as `a_floor_that_a_start_keeps…`. |
| `a_parcel_is_taken_however_long…` was dropped in a merge, with one of two fixes for the same bug | It passes with the fix that stayed, and is back. |
| `a_long_overload_of_ordering…` and `nor_through_one_whose_uptime_stood_still_for_longer` are unmarked | Yes, by reading. They have the same scenes and limits. |
| `Network` has held answers, late parcels and an uptime that stands still. Helpers in `long_stall.rs` and in the command's `history.rs` were split | Yes, by reading. What is new is off unless a test asks, and the old callers take the same steps. |

Since 8c4aa1e a leap of the clock is reported, so an unchanged test of drafts that has a leap may now pass for that reason alone.
Four faults were planted in the older rules for lost time, with and without that report. It hid one of them from one test, `a_draft_does_not_commit_late_if_only_liars…`, whose new twin with no leap finds it.

## The tests of the fix for pauses
Someone who did not write `8c4aa1e` read these, and ran them with that fix switched off.

| Change | Is it as strict? |
| --- | --- |
| `nor_through_one_whose_uptime_stood_still_for_longer` is unmarked | Yes. It has the same scene and both demands, and fails without the fix. |
| Four new tests in `drafts/images.rs` | Three fail without the fix. The fourth is expected to fail, and does so either way. |
| `a_draft_does_not_commit_late_if_only_liars_could_certify…` did not change, but its leap is now reported | Only together with `nor_if_only_liars_could_certify_a_time_that_was_ahead_from_the_start`, which by reading has no leap. Both pass without the fix. |
| The other tests of drafts | All pass with the fix switched off, so none needs the report today. |

## The tests of the archive that took a checkpoint
Someone who did not write `81707be` read these, and ran them with that fix on and off. The fix was then [undone](../bugs/catching-up/no-honest-validator-logs-a-height.md#the-fix-for-the-halt-which-was-undone), and its own tests went with it.

| Change | Is it as strict? |
| --- | --- |
| The expected failure in `pruned.rs` was split into a test of the halt and an expected failure for the loss | Yes. The scene was unchanged. The first kept both old demands, added that the chain goes on, and failed without the fix. It is now the old expected failure again, and the second stays. |
| `silent_liars_do_not_keep_an_archive…`, a new unit test | It failed without the fix. |
| `a_long_stall_does_not_leave_an_archive…`, a new unit test | It **passed** without the fix, since it only forbids a checkpoint. It failed with the fix's first version, which it was written for. |

## The test of a venue's crash
`a_venue_that_crashes_resumes_without_paying_twice` [failed under load](../bugs/tools/E5-tests-that-fail-by-chance.md), with 111 credited and not 11, and was changed in 32e001c. Someone who did not write that checked it.

| Question | What was found |
| --- | --- |
| Was the test wrong? | Yes. When requests were held up until the validators stopped sitting, the old test failed in the same way in 3 runs of 3, and in 1 of 3 if the API's thread was only blocked. The new one passed all six. |
| Or the system? | No sign of that. By reading, a call makes its requests itself, so none is made once it is dropped, and `resume` reads only its own id. What was already sent may commit, once. |
| Is it as strict? | **It was weaker in one way.** Both forms fail if resuming one cycle also sends the other. But only the old one failed if the dropped venue went on sending. That is demanded again, and the test now fails with either. Both faults were played by the test, and not planted in the client. |
| Have others that race? | None was found. The six other tests with validators that sit pass with their requests held up until the sitting ends, and for 30 or 300 ms more. The two that give up on a cycle wait for it to expire. |

Two more commits were read, and not run.

| Change | Is it as strict? |
| --- | --- |
| ca580db gave four tests their old demands back | Yes. The three of the simulator demand what they did at 6daeed9 of the same seeds, and play more. `a_venue_moves_to_the_quiet_thread…` is as it was there, so a slow step can again fail it. |
| 8a09118: `cosign --out` refuses whatever is not a plain file | Stricter. Its test only gained cases, and both commands refuse before they sign. A link to an earlier draft is now refused too. |
