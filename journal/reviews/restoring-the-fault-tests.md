# Restoring the fault tests

Reviews had listed fault tests of the default chain that were weakened or lost, up to `402024df` and [with protocol 11](the-tests-that-protocol-11-changed.md). This is what became of each.
"Earlier" marks one that was already back, and was only read again. The rest need another reader.

| What was weaker | Restored | As | Result |
| --- | --- | --- | --- |
| **With protocol 11** | | | |
| `rest.py images` waited before its kill | Yes | The text of `402024df`, and `a_lone_intact_disk_gives…` | **Failed** in 2 runs of 3. [Mended](../bugs/disks/intact-disk-awaits-its-receipt.md), and then passed 6 of 6. |
| Protocol 11's draw: the attack `links-10-0` | Yes | `the_attack_on_links_is_within_bounds_whichever…` | **Expected failure,** [C5](../bugs/ordering/C5-waits-over-six-seconds.md): 5.57 s against 4.5, with single rounds of 2.5 s. All is answered, and safe. |
| That draw: `spoil` at 31 | Yes | `such_convictions_keep_the_target_whichever…` | **Expected failure,** C5: one cycle took 5.03 s against 5. No batch waited over 3 s at an honest validator. |
| That draw: `lead-twins` was not convicted | Yes | `those_who_are_shown_a_leaders_losing_chain_convict_it` | Passes. It was convicted, but the tally reads one validator, and a proof is shown only to the leader. We first guessed, wrongly, that nobody had seen both twins. |
| That draw: a winner and a distant commit | Yes | `a_distant_commit_unseats_no_winner_of_other_lots` | Passes. The seed's lots did not allow the plot, so it goes on to the first that do. |
| That draw: a lying leader after a slow spell | Yes | The same expected failure plays both draws | It stalls for 1.3 s in that draw, and 2.4 s in the old one. |
| The simulator's epochs excused any run with few changes | Yes | Each seed needs five, or all that its council asked for | Passes. The short run asked for four. |
| The simulator's old images might halt | Yes | No halt, but for a near receipt on the next core | Passes |
| A near receipt on the next core need not halt | Earlier | It must halt or sign nothing | Passes. The halt is [an expected failure](../bugs/disks/core-images-halt.md). |
| The pause of lockstep had to reach 40 s, and not a day | In another form | A day, with 320 of the graph's rounds left | Passes. A day by round 159 was itself the bug of a stall that outlasts its cause. |
| Netting had 600 s | Yes | The default 120 s, on both data planes | Passes, in 6 s |
| Scattered damage spared the last vertex | Yes | `…f_of_them_have_lost_their_last_vertex_too`, `every_height_comes_back…` | Pass |
| `old_images.rs` consented to 64 heights more | Yes | Consent below the receipt is refused, and the shown height's is enough | Passes |
| `health.rs` waited for all at the start | In part | Only behind 380 bytes. The links support 390, and `behind_the_narrowest_path…` starts one late there. | Passes. Below 390 no full piece of any message fits, so that is no bug. |
| `history.rs` waits for its first client to end | No | | The wait is right. That client's witness must stop the second history, which the test needs. |
| **Up to `402024df`** | | | |
| A3's four expected failures | Earlier | `old_images_that_nobody_corrects…`, `the_original_has_forgotten…` | Two **expected failures,** [A3](../bugs/disks/A3-old-backup-forks.md). The store's tests of hard links and of wrong clocks demand the safe answer, and pass. |
| Every start in the simulator had a witness | Yes | Only on even seeds. `an_old_disk_learns_of_its_age…` plays each rollback the other way too. | Passes |
| No hand-over had a convict or a liar | Earlier | `no_receipt_is_given_up_among_liars_power_cuts_and_lost_disks` | Passes |
| A late draft after `f + 1` were paused | Earlier | `a_draft_that_is_first_sent_late_does_not_settle…` | Passes. A liar and a wrong clock among four still only keep no payment out. |
| Rounds with no least time | Earlier | `a_draft_outlasts_rounds_that_have_no_least_time…` | Passes |
| Seed 9800024 | Yes | `a_liar_that_follows_a_failed_leader…` draws its leaders until it meets the scene | **Expected failure,** C5: 3.1 s against 3.07, in 3 draws of 16 |
| The race after an upgrade | Earlier | `check/migration/test_race.py`, with two venues for three | Passes in CI |
| The judge's excuse for slow clocks | Earlier | Only while over `f` are slow or lie | Passes |
| A damaged height need not be mended | Yes | `damage_does_not_bring_back…` scrubs until every kept height is back | Passes |
| No plain hand-over under load | Earlier | The schedule `plain-hand-overs` | Passes in CI |
| Usurpers could fail for any reason | Yes | Each error is exact, and the old council can sign the same plan | Passes |
| The lab's newcomers passed over a restarted validator | Yes | They visit it once it listens, which must be within 3 s | Passes |
| No liar depended on the distance to the tip | Yes | `nor_do_liars_that_serve_well_until…`, with each of seven vices | Passes, in 11.4 s of the old 30. Up to 130 MiB of pieces may still wait. |
| Two nets of 100,000 could differ | Earlier | Each trade has the same outcome in every run | Passes in CI |
| `/health` behind 380 bytes | Yes | `behind_the_narrowest_path_every_validators_heights_go_on…` | Passes |
| The wait for leases | Yes | `a_signature_that_gives_heights_up_is_saved_only_once…` | Passes |
| Either of an archive's two defences | Yes | In memory: `…with_the_other_history_halts_the_fork`, and `…stops_at_its_peers_next_height` | Pass |
| Ordered cycles left no race | Earlier | `--unordered`, in `flood`, `standbys` and the half-paid cycle | CI runs the last two, which pass |
| **Failing now and then** | | | |
| `rest.py images` | | See the first row | Mended |
| `lost-among-twins`, `lost-disks-7` | | Not run again | [Convicts beside a lost disk](../bugs/disks/convicts-beside-a-lost-disk.md) has expected failures. Beyond `f` lost disks the chain waits by design. |
| Sweeps of either core | | | Expected failures of C5, and of [a lying leader](../bugs/ordering/a-lying-leader-outlasts-the-bound.md) |
| SIGABRT at a stop | | `a_clean_stop_runs_no_destructor…` | [Reproduced, and mended](../bugs/disks/abort-after-a-failed-disk.md) for a clean stop too |
| `an_ordered_cycle_commits_in_order…` | | Unchanged | 20 runs of 20 took 10 to 13 s of their 60, at a load of 60 on 32 cores. No cause but starvation was found. |
| `a_venue_moves_to_the_quiet_thread…` | | Still 100 requests with no pause. A trial is void only if the venue stays and a request took over 2 ms. | Passes |
| `receipts_hold_when_every_machine…` | | Unchanged | 6 runs of 6 passed at that load. Its cause is still a guess. |

Two rows about bytes of memory are not on this page.

## Python's tests

These had been loosened when [Python became a binding](checking-the-ported-python-tests.md).

| What was weaker | Restored | As | Result |
| --- | --- | --- | --- |
| No call had to meet the false TLS record | Earlier | `test_a_call_outlives_a_false_tls_record_in_its_answer` | Passes |
| The stopped validator need not be asked | Earlier | `test_it_carries_on_when_a_validator_stops_as_it_is_asked` | Passes |
| A statement could make eight requests | Earlier | No validator is asked twice for a page | Passes |
| Four bounds on a refusal's steps | Earlier | `crates/types/tests/false_proofs.rs` counts allocations | Pass |
| The slow archive took 1.2 s | Yes | It takes 4 s | Passes |
| The idle day moved only the wall clock | Yes | `test_a_program_that_has_run_for_a_day…` moves both | Passes |
| Each of 150 was asked, but not just once | No | | The demand was put back, and failed under load. If the last answers are late, the client asks again on purpose: one that lacked the height may have caught up, and a silent one may be the only archive. |
| A reader that cancels had to move on at once | In part | Its next request must go to another validator | It goes after 7 s. The next call takes up the cancelled request on purpose, or a caller with a short timeout would never get a slow height. |
| A height that is slow to verify | No | | The old test slowed a Python function. Rust verifies between two waits, where no time limit can end it, and has nothing to slow. |
| A third decoder in the differential check | No | | It was Python's own, and is gone. |

## The planted faults

All 229 that there were then were run, for the first time since protocol 11. To spare as many builds, each function that a patch changes was compiled in both forms, and a variable of the environment chose one. 217 were caught by what their patches name, though `ordering-signs-before-sync` first had to be made to compile. Twelve survived, and each is now caught.

| Survivor | Why | Now caught by |
| --- | --- | --- |
| `signs-below-a-witness` | Old images now sign no vertex either, which hid it. | New: `old_images_that_have_begun_to_order…` |
| `image-enters-as-new` | No image had the plan's token. | New: `an_image_from_between_its_report_and_its_signature…` |
| `any-may-be-absent` | It doubled a number that is now 0 or `f`, and so did nothing. | The old tests, once it was remade |
| `journal-anchors-itself` | No test needed the leaf to refute a receipt. | New: `the_leaf_refutes_such_a_receipt…` |
| `journal-stays-finished` | Asking the chain found the id again. | One more demand in `every_given_up_id_is_unfinished_again…` |
| `no-read-validation` | 500 seeds of the simulator missed it. We did not find out why. | The executor's differential tests, of which eight fail |
| `time-payments-wait-for-clocks` | Protocol 11 has a rule of its own for plain parcels. | New: `only_a_parcel_with_a_deadline_can_have…`, a unit test |
| `eager-imports` | Its scene no longer slowed. | The proposer's `a_suspect_is_cited_for_a_quorum…` |
| `host-opens-reads-at-once` | Its validator had peers to catch up from. | New: `heights_that_a_start_orders_again…` |
| `host-acknowledges-once` | The draft still settled within the old test's 2 s. | New: `an_acknowledgement_in_a_vertex_that_was_never_ordered…` |
| `ordering-narrow-retries` | Its scene no longer unseated the leader. | `a_pause_of_everyone_unseats_no_leader…` |
| `parcels-dropped-while-counted` | No dead stripe was ordered late. | New: `a_stripe_that_can_no_longer_commit_is_kept…` |
