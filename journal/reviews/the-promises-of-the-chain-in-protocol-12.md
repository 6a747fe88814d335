# The promises of the chain in protocol 12

An independent test judged 173 rows on the programs of `0df050ca`: **131 held, 13 were broken, 19 have changed, and 1 was not tried.**
Another 9 are figures for 150 validators, which it did not judge: see [performance](../../docs/performance.md).
It found no new loss or wrong answer. Receipts were undone only in the two known ways, by old disk images and by `--give-up`.

The rows are the 125 of areas B, O, S, R, T, M and X in [the list](the-promises-at-402024df.md), 30 weakenings and contradictions that a reading of that commit's manual found in those areas, and 18 that the manual has added.
[Another test](the-promises-to-venues-in-protocol-12.md) has the rest. The column "By" says what a verdict mainly rests on: this test's own **try** (121), an existing
**test** that it read and saw pass (39), or, for a row about wording, only the **manual** at `0bca82d6` (7). Held means that those found no fault, and a row names
any large part that was left. For a contradiction, held means that it is gone. The new scripts are not in the repository.

## What is broken

The 13 rows have six causes.

| Cause | Rows | Known |
|-|-|-|
| Old images of over `f` disks fork the chain. | B1, B3, B4, Z1 | A limit |
| `--give-up` undoes receipts. | B3, W3, Z1 | The promises call it a bug, and the known issues a limit. |
| Among four with one down, a fast clock keeps out a batch with a deadline. | T3, W1, Z11 | A limit |
| A restart with fast clocks, beside one down, waits as after an outage. | T6, Z11 | A limit |
| Hostile callers slow others' payments. | X9, W13, Z14 | A bug |
| `setup` never gives `data_folder_not_empty`. Nothing is harmed. | M3 | New, and the manual is corrected. |

Two sentences about callers with no key on a private chain were false as well, and each promised more access than is given. The privacy page is corrected. One is also in the help of `localnet --no-strangers`.

**Since then** that help is corrected, and the operators' page points to the limits of clocks (Z11). The five known causes stand, and each is in the known issues.

## How it was tried

Everything ran on one shared machine of 32 cores, at load averages of 35 to 440. So every wait here is noisy.

**Four storms** recorded what three venues sent and got back, while the commands and gateways raced on the same ids. Two were on real private chains of four, and two on open test chains of seven with one liar.
A judge that shares no code with the product replayed the log serially, checked each certificate against its epoch's keys, and compared every answer. It caught all four errors that were planted in each record.
It does not model co-signed trades, pledges or `declined`, and computes no state root.

| In all | |
|-|-:|
| Faults and other steps: kills, pauses, cuts, loss, wipes, power cuts, a wrong clock, stalls, and killed clients with lost journals | 84 |
| Of those, changes of epoch by decree, offline hand-overs, and bursts of 200,000 | 9, 2, 4 |
| Venues' calls, and their receipts | 3,768, 6,683 |
| Heights, transactions, and netted trades | 10,940, 1.6 million, 1.1 million |

The slowest calls took 21, 26, 22 and 14 s. The last two spanned stalls that the storm had made. The first two storms' lists of faults were not kept, so their waits were not traced.

**Also run:** some 200 directed tries on real chains of four, eleven runs of the lab at 4 to 13 validators, and 64 seeds of the simulator. Of the project's own checks, seven runs of the Go check passed,
as did 14 parts of `rest.py`, `surface.sh`, 147 Python tests of real chains, and 674 Rust tests. None failed, and none was repeated.
`rest.py backups` reports its known break without failing. It makes an image by doctoring a copy.

**What went wrong in the test itself**

- A first, short storm was flagged twice. The judge took a 404 from a moved `/metrics` for a leak, and a replaced validator for an archive. Both were mended before the four above.
- The first try of T17 took 100 s. Its filter saw many packets as one, because the virtual network card had not yet cut them. With that turned off, it took 0.3 s.
- The first try of B11 took two validators of four away, and so tried a stall of ten minutes. It was made again with seven.
- Three directed tries had a wrong command or expectation, and were corrected. The manual's examples first ran outside a clone, where their script cannot.

## The brief

| Id | Verdict | By | Evidence |
|-|-|-|-|
| B1 | **broken** | test | Known: `rest.py backups` put old images on two of four, and a second log paid one id again. The changelog admits it, by counting images among the `f`. It held in every storm and Go run. |
| B2 | held | try | The storms' outcomes and read balances equal the judge's serial replay. The Go check recomputed every root. |
| B3 | **broken** | try | Known: `--give-up` from a chosen height undid my receipt, and so do B1's images. The manual calls the first a bug. Otherwise all 6,683 receipts kept their place. |
| B4 | **broken** | test | Known: B1's images paid one id twice. No nonce committed twice in any other run. |
| B5 | held | try | None of 270 calls that began in a storm's stall got a receipt before it ended. |
| B6 | held | try | 36,641 reads of single validators: none fell or was false, across kills, wipes and power cuts. |
| B7 | see performance | try | Only at small size: four validators committed 114,000 a second in the lab's `overload`. |
| B8 | changed | manual | A commit orders the parcels that the anchor's history widely acknowledges, and not the whole history. The protocol's page says so. |
| B9 | held | try | `exec` of `short-maker` on four threads: 412,074 transactions, 1.02 executions each, equal to serial. |
| B10 | held | try | 13 processes with the Internet's delays on one machine, and 150 in the simulator. |
| B11 | held | try | Of seven, one killed and one wiped returned after ten minutes, and were current in 6.7 s while the chain moved. For 150, see performance. |
| B12 | held | try | The same `exec`: no transaction ran more than twice, and 2.8% were finished serially. |
| B13 | see performance | try | No fork. The longest cycle took 1.1 s among four liars of 13, and 2.0 s under `usurp` at 10. At 150 in the simulator, `spoil` gave 3.2 and 6.2 s. The known bug C5 is not cleared. |

## Order and agreement

| Id | Verdict | By | Evidence |
|-|-|-|-|
| O1 | held | try | 10,940 heights form one chain in each storm, and every certificate verified under its epoch's keys. |
| O2 | held | try | As B2, on two threads, and B12. |
| O3 | changed | try | Stronger: `--free-from` is gone, and so is the exception. The changelog says so. Racing clients with lost journals paid each id once. |
| O4 | held | try | With two of four paused, the height stood and a cycle was `unanswered`. It was paid afterwards. |
| O5 | held | try | The judge checked the first position of every height and result. |
| O6 | changed | test | An exact image now counts as a liar, as the changelog admits. In `rest.py backups`, copies at two of four undid nothing. |
| O7 | held | try | No storm left evidence against an honest validator. In `rest.py leaders` all nine proofs against a liar verified. |
| O8 | held | test | `rest.py leaders`, and `a_conviction_ends_with_the_next_period_…`. The three rounds were not counted. |
| O9 | held | try | With each of four paused in turn, a payment took 0.25 to 0.37 s, and three got strikes. |
| O10 | held | test | In part: `one_of_twin_parcels_is_ordered`. The 16 MiB and the round robin were not tried. |
| O11 | held | test | `no_parcel_is_ordered_from_one_honest_disk_…`. |
| O12 | held | test | In the simulator, `long_chains_that_one_mule_holds_are_never_cited`. In my runs a vertex had 130 to 190 bytes. The 612 kB at 150 was not measured. |
| O13 | held | test | `rest.py history`: a forged history stopped a validator with `diverged` and status 3, which the unit does not restart. |
| O14 | held | test | `rest.py images`: a late receipt halted all three as `forked`, also after a restart. |
| O15 | held | test | `rest.py images`: images that were shown a receipt first paid no rival. |
| O16 | held | try | Three of four ran with timers from 0 to 6,000 ms and `lift_history_bound`, and were killed in turn. There was one header, and the audit passed. |

## Storage, restart and catch-up

| Id | Verdict | By | Evidence |
|-|-|-|-|
| S1 | held | try | The private storms cut all four loop file systems' unsynced writes under load, and every receipt held. For `--give-up`, see B3. |
| S2 | held | try | Those power cuts left no equivocation. Rubbish after the log's end was cut, with nothing forgotten. |
| S3 | held | try | SIGTERM gave 0 each time. In `rest.py failing`, 549 failures each ended with status 1 and `disk_failed`. |
| S4 | held | try | All were healthy again after each of 84 faults. The Go check added old and damaged disks, and forgers. |
| S5 | held | try | A wiped validator started as `forgotten`, caught up, and was never convicted. |
| S6 | held | try | A `cp -a` of the folder counted as lost, and a rename did not. Snapshots were not tried. |
| S7 | held | test | `surface.sh`: a damaged height was found and fetched again, and the audit passed. The scrubber's rate was not measured. |
| S8 | held | try | It started with a damaged checkpoint, no indexes and a stray `.unfinished` file, and mended the last two. |
| S9 | held | try | Without `watermark` it started as `forgotten`, and rejoined. The 4 KiB log was not tried. |
| S10 | held | test | `surface.sh`: `disk_full` twice, and then a lower `retention_mb` let it catch up. The Go check's `full-disk` passed. |
| S11 | held | try | `data_folder_locked` and `_wrong_validator`. The rest is by `a_real_chain_does_not_run_where_no_copy_would_be_noticed` and `a_folder_has_one_user_one_chain_and_one_validator`. |
| S12 | held | test | `the_folder_stays_within_its_size_…`, and the lab's bound through a stall of ten minutes. The 6.5 GB was not reached. |
| S13 | held | try | A wiped archive served height 1 again once healthy. `an_archive_is_unhealthy_while_it_lacks_history_…` has the other half. |
| S14 | held | test | `no_header_is_signed_far_above_what_the_log_has_synced`. |
| S15 | held | try | With two of four wiped, the height stood and both stayed `forgotten`. A `--give-up` then kept the last receipt. |

## Receipts, reads, proofs and the API

| Id | Verdict | By | Evidence |
|-|-|-|-|
| R1 | held | try | The judge verified every certificate. Saved receipts verified with no network, after a hand-over. |
| R2 | held | try | As B6. In `surface.sh`, one that restarted in a stall said `not_ready`, and served receipts and the log. |
| R3 | held | try | No lookup in the storms called a used nonce unused, and 231 reads said `not_held`. |
| R4 | held | test | The Go check: none of 1,750 answers of `expired` or `superseded` was contradicted. |
| R5 | held | try | All four gave the same result for one batch, and every repeat in the storms matched the log. |
| R6 | held | try | One false signature refused the whole request. The Go check judged the replies that were not final. |
| R7 | held | try | `min_height` waited for a near height, and gave `not_held` with `"behind": true` after 3.1 s for a far one. |
| R8 | held | try | Of 1,261 reads of the present, each that was called current was stamped after its call, and followed every earlier receipt. |
| R9 | held | try | The gateways' reads, which are the Rust client's, never went back. `at_least` is in `reads_and_the_log_get_past_liars_and_the_dead`. |
| R10 | held | try | In a stall three commands gave `not_current`, two said `"current": false` after 22 and 27 s, and the export waited. On a private chain `account` is `unanswered`, as its page implies. |
| R11 | held | test | `rest.py receipts`: all 298 changed receipts and 33 repeated keys were refused. |
| R12 | changed | try | It holds on an open chain. On a private one, now the default, the lookup is `not_permitted`, and the payee exports its history. The privacy page says so. |
| R13 | held | try | 2,000 accounts at one height, and an absent one. 65 pages were refused. A private chain refuses pages. |
| R14 | held | try | `held`, and 422 for an altered header. `rest.py images` has `awaited` and `forked`. |
| R15 | held | try | Nine bad paths and six bad posts each gave JSON with a listed status. The Go check sent bad input throughout. |
| R16 | held | try | 13 routes gave 200 over both versions of HTTP, with either `Accept`. The descriptions were not checked. |
| R17 | held | try | 503 with a reason in a stall, at a start and on a frozen disk. A clock 30 s fast only warned. |
| R18 | held | try | In a stall, reads said `"anchored": false`, and so did 66 of the storms' receipts. |
| R19 | held | try | One checkpoint's first piece was the same at all four. |

## Timing, liveness and clocks

| Id | Verdict | By | Evidence |
|-|-|-|-|
| T1 | held | try | It resumed after every partition and restart of all, and after a stall of ten minutes. T6 has the exception. |
| T2 | held | try | Every cycle of the storms and the lab's runs got a final answer. |
| T3 | **broken** | try | Known: among four, with one down and one clock an hour fast, an accepted batch with a deadline of 10 s expired. The promise is back in the manual, and this is listed as a limit. |
| T4 | held | try | As O9, with no settings. `a_standby_proposes_a_batch_that_nobody_else_has` passed. |
| T5 | held | test | `a_full_queue_says_retry_later_and_keeps_what_it_took`. In my `overload`, small venues waited 2.8 s at most, and large ones 10.9 s. The 1/128 was not measured. |
| T6 | **broken** | try | Known: three of four restarted an hour fast beside one down, and were still waiting after 90 s. SIGUSR1 ended that. With one down, one step of a clock delayed a plain payment by 7.3 s. |
| T7 | held | try | Three of four were 60 s fast. Seven seconds after their correction, the time was right, with no restart. |
| T8 | held | try | One clock 30 s fast did not move the time. The storms and the Go check had up to `f` wrong clocks and more. |
| T9 | held | test | `rest.py drafts`: of 545 drafts under wrong clocks and restarts, no late one committed. |
| T10 | held | try | The pair never fell in a storm, and no stall caused a setback. T7's correction made exactly one. |
| T11 | held | test | `a_withdrawal_does_not_overtake_a_draft_in_its_height`. |
| T12 | see performance |  |  |
| T13 | see performance |  |  |
| T14 | not tried |  | The machine was too busy for a speed-up to mean anything. The results were equal (B9). |
| T15 | changed | test | The manual now says that each lot which liars win adds up to 9 s. `liars_that_are_chosen_after_the_draw_keep_no_cycle_waiting_for_long` holds 31 simulated validators to 6 s. |
| T16 | held | test | `a_net_gets_through_the_least_uplink`, at 0.5 Mbit/s. Overtaking was not tried. |
| T17 | held | try | With UDP payloads over 390 bytes dropped in silence, 20,000 payments took 0.3 s. A dialler linked through a NAT, and a silent link ended in 4.1 s. |

## Operators' tools

| Id | Verdict | By | Evidence |
|-|-|-|-|
| M1 | held | try | The demo ended by itself, and the shell blocks of six operators' pages, the privacy page and the lab's passed. A fresh clone's build was not tried. |
| M2 | held | try | `confirm` failed for an omission, an altered address and a test chain. In `rest.py ceremony` some member saw each of 105 changes. |
| M3 | **broken** | try | `setup` does not refuse a used folder. It leaves it alone, says so, and exits with 0. The manual's row for `data_folder_not_empty` was false, and is removed. The rest held. |
| M4 | held | try | Two archives of four, and three of 320. |
| M5 | held | try | A misspelt setting and an empty config were refused. `--check` passed beside a running validator. |
| M6 | changed | test | Suspensions now carry over too, and every venue begins on hold, as the changelog says. `a_predecessors_id_is_not_paid_again_by_a_new_key` passed. |
| M7 | held | try | A signed move kept the chain id, and linked only after SIGHUP. An altered move and an older one were refused. DNS was not tried. |
| M8 | held | try | An export that was killed six times resumed, and passed an audit with no network. An altered file was `bad_history`. |
| M9 | held | test | `rest.py history`, and `files_that_do_not_join_the_folders_heights_are_restored_only_on_demand`. |
| M10 | held | try | Offline, from an archive and from a checkpoint. In `rest.py history` it named the first difference in ten forgeries. |
| M11 | held | try | `status` passed, and failed in a stall. The page was served, and Prometheus ran the shipped rules. The dashboard was not opened. |
| M12 | held | try | A running Prometheus fired `ClockWrong` and `TimeSetBack`. `ChainStalled` is in `at_the_default_interval_a_stall_pages_whoever_is_up`. The other two were not tried. |
| M13 | held | test | `the_four_pods_settle_keep_books_and_come_back`, and `it_goes_on_signing_and_answering_when_its_log_is_full_or_closed`. No image was built, and no unit started. |
| M14 | held | try | Restarts one at a time kept paying. Protocol 11's program stopped with `genesis_wrong_version`. `a_peer_of_another_version_is_refused_…` passed. |
| M15 | held | test | `all_that_users_stored_goes_on`, from protocols 9, 10 and 11, and the Go check across a migration from 9. |
| M16 | changed | try | With a council, its call comes first and a validator may sign several plans, as the changelog says. Too few reports, no call and no final signature were each refused, and a sealed folder did not start. |
| M17 | held | try | Refused steps left the folder's bytes alone, and `apply` could be repeated. `apply_is_finished_after_a_kill_at_each_change_…` passed. |
| M18 | held | try | A folder with a waiting batch was `not_drained`. Three of four handed over with no flag, and no receipt moved. |
| M19 | held | try | The absent one stopped with `epoch_ended`, applied later and joined. `a_rival_hand_over_that_one_validator_is_shown_stops_them_all` passed. |
| M20 | held | try | After two lost disks, and again from a chosen height. It took 14.5 s, and saved a `given-up-*` file. |
| M21 | held | try | Commands, gateways and an event cursor followed nine online and two offline hand-overs in the storms. |
| M22 | changed | try | A venue is now on hold until it reopens, and a repeat is `repeat_not_allowed` until allowed. The changelog says so. It then paid once, and `verify --epochs` said `given_up`. |
| M23 | held | try | A hand-over admitted a venue, and refused `unseat`. Decrees now do both. |
| M24 | changed | try | `--free-from` is gone, as the changelog says. After `rekey`, the old key and its read key were refused, and the new one used the old journal. |
| M25 | held | try | `review` worked with no network, and `sign` refused another digest. A second submission changed nothing. Two copies merged in the manual's example. |
| M26 | held | test | `a_localnet_serves_venues_and_carries_on_after_it_is_stopped`. My lab runs emulated delay, loss and partitions, but as root. |
| M27 | held | try | Eleven runs passed, and left only their reports. `a_seed_replays_exactly` passed. Statuses 1 and 2 were not tried. |
| M28 | held | try | 64 new seeds at 4 to 10 validators, 27 of them private with changes of epoch, had no violation. The slowest recovery took 9.1 s. |

## Security and limits

| Id | Verdict | By | Evidence |
|-|-|-|-|
| X1 | held | try | No fork or false receipt in two storms with a liar, or three lab runs with `f`. The Go check refused over 1,000 false answers. |
| X2 | held | test | `rest.py traffic`: 10,480 packets showed nothing, and 2,550 altered or replayed ones ended no link. |
| X3 | held | try | A stranger got 401 on nine routes, and 200 on `/health`. |
| X4 | held | try | Another venue's post of a signed batch was `not_permitted`. |
| X5 | held | try | A read key's and an auditor's posts were refused. In `rest.py credentials` a key expired on its open connection. |
| X6 | held | try | TLS 1.2 failed. Plain HTTP was `tls_required` except on loopback, and one validator's authority did not pass another. |
| X7 | held | try | The proxy refused a URL without its secret, and neither command overwrote a file. |
| X8 | held | try | A public name got 403, and the four listed kinds 200. In `surface.sh` a stranger got no metrics. |
| X9 | **broken** | try | Known: beside the lab's pests every cycle was answered, but p99 was 1.3 s against 0.5 s without them, and 4.0 s in a busier minute. That is one pair, on a shared machine. |
| X10 | held | test | `a_stranger_with_more_connections_than_there_are_seats_…`, and `two_thousand_venues_and_their_readers_…`. The known flood of new addresses was not tried. |
| X11 | held | try | One past the limits on bytes, JSON batches, `wait_ms` and `hold_ms` was refused. An idle connection closed after 121 s. |
| X12 | changed | test | A venue may now also burst by 56 MiB a minute, as the promises say. `rest.py flood` held one to its window, beside a small venue. |
| X13 | see performance | try | At small size every lab and Go run kept the formula's bound. The known bug D4 is not cleared. |
| X14 | see performance | try | At four validators the log grew by 22 bytes a transaction, which would be about 75 GB a day. |
| X15 | held | try | No file of an export or a data folder was open to others. `surface.sh` found no key in a debug log. |
| X16 | changed | try | `unsafe` is in four modules, as `SECURITY.md` says. Previews, test keys and remote `http://` were refused, and `tidewater` lacks the liars' crate. |
| X17 | held | try | A genesis of 320 was assembled and set up, and 321 refused. No such chain was run. |

## What the manual has added

| Id | Verdict | By | Evidence |
|-|-|-|-|
| N1 | held | try | **A decree changes the epoch while the chain runs.** Nine changes under load, at least three with a kill or power cut of all about a second after the decree. All validators followed. |
| N2 | held | try | **A validator can be replaced, even if it is down.** Three were in the storms, each at its old addresses. |
| N3 | held | try | **A newcomer that is down holds back the decree, but not the chain.** The epoch began only once it ran. |
| N4 | held | try | **A decree seats at most `f`, and leaves four.** Both others were `bad_orders`. |
| N5 | held | try | **A change costs about a second.** The longest payment across one took 0.6 s, and 1.9 s beside two `old-keys` liars of seven. |
| N6 | held | try | **An unseated validator gets no more heights,** fails `/health`, and rewrites nothing. Old receipts verified, and audits crossed every change. |
| N7 | held | test | **A change outlasts the death of everyone, and lost disks.** `everyone_dies_in_the_middle_of_a_change`. |
| N8 | held | test | **Evidence outlasts epochs and restarts.** `evidence_outlasts_an_epoch_and_a_restart_…`. |
| N9 | held | try | **A decree raises the version without a stop.** The manual's example passed, with the lab's stand-in for 13. |
| N10 | held | try | **A venue reads only its own.** None of 809 requests for another's data got any, under faults. A third venue's views lacked a reference that the payee's had. |
| N11 | held | try | **A hidden account is `null`, whether or not it exists,** and a hidden obstacle is `declined`. |
| N12 | held | try | **Privacy cannot be turned off.** A decree was refused, and `strangers_may_read = true` showed a stranger no log. The manual had said that it would, and has been corrected. |
| N13 | held | test | **The genesis confirms no guess at the balances, and a failure shows no funder's.** `a_private_genesis_confirms_no_guess_…`, and `a_failed_payment_does_not_give_the_funders_balance`. |
| N14 | held | try | **A frozen disk fails `/health`,** the others go on, and it recovers by itself. |
| N15 | held | test | **`status` calls no convicted or mostly absent validator healthy.** The two tests `status_names_a_…`. |
| N16 | held | try | **A large ordered cycle is quick, whole and in order.** Four of 200,000 lines took 0.7 to 1.7 s. One of 600,000 took 4.2 s with the Internet's delays, while others waited 3.0 s at most. |
| N17 | held | try | **SIGUSR1 at `f + 1` ends a start's wait after an outage.** |
| N18 | see performance |  | **A healthy cycle is final in under a second, and waits about 6 s at most among liars.** See B13. |

## Weaker than before

| Id | Verdict | By | Evidence |
|-|-|-|-|
| W1 | **broken** | try | **An accepted batch is ordered.** The sentence is back, and T3 breaks it. |
| W3 | **broken** | try | **Receipts hold for ever.** "Position and outcome for ever" is back, and `--give-up` is called a bug. See B3. |
| W5 | changed | manual | **Unkept promises are bugs.** "A promise that the code does not keep is a bug" is back. Old images, and a lost disk beside liars, stay limits, as the changelog says. |
| W6 | changed | try | **Timestamps never fall.** Still only the pair never falls (T10). The promises say so again. |
| W7 | held | try | **Receipts verify from the genesis alone.** A saved receipt carries its hand-overs, and verified from the genesis alone. So did a given-up one, which is a listed limit. |
| W8 | held | test | **Reads do not go back after an old backup.** "An old backup" is back. No read fell in the Go check's rollbacks. |
| W9 | held | test | **A late receipt halts a fork, even after a hand-over.** The exception for a hand-over is gone from the manual. `old_copies_that_are_migrated_again_stop_…` passed. |
| W10 | held | try | **Liars cannot censor for good, or fake the present.** Both are back in `SECURITY.md`. See R8, and T2 beside liars that censor. |
| W11 | held | try | **Strangers get no volumes and no venue's share, and an assembler alters no used ids.** All three are back. A stranger got no volume (X3). For its share, see X9. |
| W13 | **broken** | try | **One caller takes nothing from another's share.** The stronger sentence is back, without the figure. See X9. |
| W14 | held | try | **Results agree, false data costs a retry, and a failing validator stops.** All three sentences are back. See R5, S4 and O13. |
| W15 | held | test | **`verify` prints what it checked.** It is back. `rest.py receipts` checks that `verify` shows what was paid, and says when it cannot. |
| W17 | see performance |  | **Waits have bounds.** Both bounds are back (N18). |
| W18 | changed | manual | **The README gives the last check's verdict.** The README gives no check's verdict. The changelog does not say so. |
| W19 | held | test | **Each open bug has a failing test.** No row says "No test", and `check_journal.py`, which demands an expected failure for each open bug, passed. |
| W23 | changed | manual | **Room on disk, audits from the genesis, and `short-maker`.** It is still 6.5 GB, and the export still starts from a checkpoint. The changelog has both. The speed-up is T14. |

## Contradictions

| Id | Verdict | By | Evidence |
|-|-|-|-|
| Z1 | **broken** | try | **For ever, against `--give-up` and images.** It stands: the README says "for ever", and see B3. The promises now name both cases. |
| Z3 | see performance |  | **Bounded waits, against none promised.** The manual now promises about 6 s, and lists longer waits as a bug. |
| Z4 | changed | manual | **What a commit orders.** It stands, as B8. The preview is gone. |
| Z7 | changed | try | **What a plain hand-over may drop.** `--allow-absent` is now only for old test chains (M18). The promises admit both it and old images. |
| Z8 | held | test | **Whether showing a receipt first is a remedy.** The warning is gone from the known issues, and O15 held. |
| Z9 | held | manual | **Room on disk.** Both pages say 6.5 GB. |
| Z11 | **broken** | try | **What wrong clocks can do.** "A wrong clock cannot fork or stop the chain" is still in the operators' page. T6 takes nearly all clocks, and T3 one. |
| Z12 | held | test | **Bugs with no test.** As W19. |
| Z13 | changed | manual | **Which list of promises stands.** The frozen list is now a page of the journal, and the manual is the only authority. The limits stay. |
| Z14 | **broken** | try | **Callers' shares.** The manual now admits that callers' shares are broken. See X9. |
| Z15 | changed | try | **One lost disk beside `f` faults.** The protocol's page now says that the chain may wait. One lost disk beside one down paid nothing in 25 s, and resumed when that one returned. |
| Z16 | held | try | **Whether a lost disk counts against safety.** `SECURITY.md` and the promises agree that a lost or copied folder costs only progress. See S6 and S15. |
| Z21 | held | try | **What `export-accounts` audits.** The help now says that it audits from a checkpoint. |
| Z24 | held | try | **The code for an unreached height.** A `min_height` that is not reached is `not_held` (R7), and the config's comment says so. |
