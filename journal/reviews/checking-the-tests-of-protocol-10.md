# Checking the tests of protocol 10

An independent check of the tests that changed from `f4be0176` to `3f1f50e0`. It was made from the differences, and the authors' lists for
[time](tests-of-a-time-that-heals.md), [deadlines](tests-that-changed-with-deadlines.md) and [the fetcher](tests-that-changed-with-one-fetcher.md) were held against those.
So was [the override's](../decisions/104-the-offline-hand-over.md). Mutual TLS, coded parcels and the next core had no list.

Test functions, expected failures, skips and mutants were listed at both ends. The changed lines of existing tests were read, and so were the new tests of time, catching up, giving up and callers.
Of deleted tests, those of `clocks.rs`, of `pace.rs` and of the drafts that must settle were read. The rest were judged by name: a draft's true age, the override, credentials, and the fetcher's other two files.
The vectors' generators were not read. Only the restored tests were run.

**No demand on safety was loosened beyond [the design](../designs/time.md).** Eleven demands had become weaker without need, and are back. All pass, so they hid no fault.

## Green without a mend

Digests break the simulator's ties, so each change of format gives a pinned seed another run. Its test's text stays, and its scene goes.

| Test | Verdict |
| --- | --- |
| `seeds_that_once_waited_too_long…`, seed 9800024 | **Lost.** It failed at `06cb2c21`, by 3.1 s against 3.07, and [the wait was real](../decisions/101-the-version-belongs-to-an-epoch.md). Nothing mended it. |
| The next core's seed 40524 | **Lost, and replaced.** It is no longer expected to fail, but only since it draws other lots and liars. `…when_liars_win_four_lots_in_a_row` builds the scene by hand, and is expected to fail. That is stricter. |
| `commits_agree_under_collection_with_twins` | As strict. It asserts that anchors were skipped, and so it noticed when a draw had none. |
| Every other pinned seed | Unknown. Those that assert no such count may no longer reach their bugs. Only their mutants can tell. |

## Lost, or weaker without need, and still so

| Test | Verdict | To restore it |
| --- | --- | --- |
| `the_override_ends_a_stall_beside_convicts` | **Lost.** The README says that a hand-over ends that stall, and no test of one has a convict. | Two-faced liars in the hand-over's network |
| `check/upgrade.py`'s race | **Lost** from Python. Two instances of each venue paid the same ids after an upgrade, while they and the validators were killed. `check/migration` has no race. CI never ran the old one. | That step, on a migrated chain |
| The override's tests of the only disk among liars | The base's one holder is now tested among four honest validators. Liars meet it only in the fetcher's unit tests. | Liars in the hand-over's network |
| The Go judge's excuse for slow clocks | **Wider than the design.** One slow clock, at any moment, excuses every setback of the run. After one, no stamp is too early, so a time that never healed would pass. The simulator does demand that it heal. A new forgery shows that nothing is excused before a setback. | Excuse only while over `f` are slow or lie, and some seconds more |
| `damage_does_not_bring_back_a_height_that_was_given_up` | It passes now, on real folders and for every file. It no longer demands that the damaged height can be mended. | Start the validator after each loss |
| `only_starts_end_a_good_trade…` | Its seed had no least time for a round. No new scene does. | One seed with `min_round` at zero |
| `liars_are_not_asked_alone…` | Its liars served old heights in full and kept the validator 150 behind. No new vice depends on the distance to the tip. | That vice |
| `a_small_cycle_passes_large_ones…` | Unlisted. Its small cycle went from three batches to two. It is of the preview `parcels`. | Say why, or send three |

## Weaker without need, and restored

The reviewer wrote these, so **they need another reader.** Each only adds a demand. † marks a loss that no list named.

| What was lost | Now in |
| --- | --- |
| † A liar that never cites a far validator. A scene's liars cite everyone. | `a_liar_that_never_cites_a_far_validator…`, on the released core only |
| No parcel is refused while 180 drafts expire in queues, boots and stalls. `expiring.rs` was said to hold that, but it tests delay. | `where_clocks_are_right_no_carrier_is_blamed…` |
| Late first starts, and boots at the first heights: 18 timings | `a_first_draft_outlasts_late_first_starts…` |
| A payment settles within 2 s of a stall. It had become a draft. | `a_payment_that_comes_just_after_a_stall…` |
| † An ended draft is given to a validator that took a checkpoint. | `a_validator_that_starts_from_a_checkpoint…` |
| A deadline counts from the present after an idle day. Python's test now asks for no deadline, and so cannot fail by a clock. | `a_deadline_counts_from_the_present…` |
| † A restart keeps every height that is left. The expected base came from `report`, which is under test. | `the_chain_restarts_whatever…` also reads the intact disks. |
| † Liars that give a true manifest and then bad pieces. Each new vice was the same throughout. | `…49_liars_turn_bad_only_for_its_pieces`, in the old 20 s |
| A height is dripped just as the manifest is asked for, which was the bug's own timing. | `a_height_that_comes_whenever_the_manifest…`, in the old 60 s |
| † The largest request pays its share. It doubled, and the test kept the old size. | A row of `history_is_served_at_an_equal_share…` |
| † Every bit of a credential counted. One bit of a delegation was tried. | `a_delegation_with_any_bit_changed_is_refused` |

So are [four older debts](tests-that-changed-with-the-binding.md). That page's others stand.

| What was lost | Now in |
| --- | --- |
| A journal's failed sync | `an_entry_whose_sync_failed…`, and `an_entry_whose_head_failed_to_sync…`, which Python never had |
| A near liar and pruned pages | `a_near_liar_does_not_get_every_search…` and `the_nearest_does_not_begin_every_sweep`. A fair lot fails the first once in 2³⁹ runs. |
| Every byte of an account read and a nonce read | `vectors/damage.rs`: every bit and every cut, in both protocols |
| A drafter verifies a height before it reads an account | `a_near_liar_cannot_hide_a_drafts_account…` |

Faults were planted in the client, all in one build: ignored syncs, both lots removed, no read before a draft's accounts, and a deadline by the client's clock.
Its six new tests all failed. No fault was planted for `damage.rs`, or for the other restored tests.

## Weaker as a design or a decision says

| Tests | What is promised less | In the changelog |
| --- | --- | --- |
| 29 passing tests of a draft's true age, where the design counted 27, and two of the next core | A draft keeps its stated deadline, through twelve events on both cores. Its signer checks its own clock, in Rust, Python and the command. | Yes |
| 16 of liars and wrong or leaping clocks among four, where it counted 11 | Ported to seven and thirteen. At four, payments go on and the time heals. | Yes. That a liar and a slow clock of four can end drafts was missing, and has been added. |
| Those of disputes, notes, dates and draft quorums, of which it counted 9 | Nothing, since those are gone | Yes |
| Signing again within a call, in Rust, Python and the attacks; the thin uplink | A plain batch has no deadline, and one that has may end as `expired`. | Yes |
| `test_stuck_time.py` | A slow clock needs `--trust-chain-time`. | Yes |
| The override's 35, and its others | Heights that only vertices hold are given up, and no certificate is waited for. | Yes |
| Credentials and tokens | A connection has one caller. | Yes |
| The fetcher's bounds | Up to 130 MiB of pieces wait, where 32 pieces did. | No |
| `a_parsed_batch_holds_nothing_that_grows…` | 216 bytes, where it was 192 | Users cannot notice. |
| `after_a_fork_no_folder_keeps…` | A gap fills downward, so a height may be missing. None may be false. | Nothing that was released |
| `a_parcel_without_progress…` | Carriers still double, but are drawn afresh. | It is of a preview. |
| The Go judge, between a base and its epoch's end | A reply that is not final is not judged, since its height may have been dropped. Only runs with hand-overs have that. | Nothing that was released |

## The design's 37 expected failures

| Tests | What became of them |
| --- | --- |
| Clocks, boots, starts, skewed clocks and the far validator (12) | They pass, merged into fewer. A new expected failure has the far validator among four, whose bug's page already had that case. |
| A7 in `quorum.rs` and `drafts.rs`, images, undated batches (6) | As designed |
| P13, B6 and dripped rounds (4) | Two now assert the wait. Heights resume within 10 s of a hand-over, and the lost receipt is `given_up`. That liar drips certificates, and not vertices. |
| Dripped heights (1) | **Still expected to fail,** since it stretches a start. It delays no hand-over. |
| Restoring across a gap (4) | They pass after a hand-over. Two were rewritten, where the design said "unchanged". |
| S4 (3) | `a_replayed_connection_reads_nothing…` |
| A3, S2 and heights in no log (7) | They ended [earlier](tests-that-changed-with-witnesses.md). |

## As strict

| Tests | Why |
| --- | --- |
| `a_leader_that_stalls…`, and the simulator's bounds | Not a line changed. The core did. |
| `liars_requests_leave_room…` | It passes with the same limit, and sweeps now draw that liar too. |
| `a_draft_from_a_time_that_was_ahead…`, and `a_setback_ends_every_earlier_draft…` | The first failed in CI, and their scene was then changed: the other liars now hold the expired draft too. The test was wrong, since with two of seven cut off the honest holders are `f + 1`, which orders no parcel. No assertion or time changed, and more holders only help the draft to settle. |
| `odd_lines_are_answered_or_set_aside` | It keeps every line. A replay now shares its original's answer, so a late conflict was added in its place. |
| `a_decree_fails_past_its_deadline…` | The assertion is the same. Its batch has no deadline, or it would be dropped before the decree was judged. |
| The fetcher's other tests of pace, and the store's | The same limits or tighter, on real bytes and with more kinds of liar |
| `an_overload_that_fills_every_window…` | Still expected to fail. A mend must now hold for six seeds. |
| The simulator's venues and recovery; the journal's observer | Stricter: nothing is cancelled, the time must heal, and the very bytes must be recorded. |
| A venue gets in while its address is in debt | Deleted, but `a_socket_is_charged…` shakes hands in the same debt. |
| `endorsing.rs`; "timestamps never fall", now of pairs; Go's bad input and its net on protocol 9 | The same demand |
| `surface.sh`, which now forces HTTP/1.1 | It spoke that before. In HTTP/2 `curl` often loses an early refusal, and by its author's trial did so at `a7e4c72`. |
| `test_old_chain`'s half-paid cycle | Its old chain is now a test chain, so that a proxy can hold batches back. |
| Mutants and skips | Two mutants went, both with dates. No test is newly ignored. The expected failures `a-lost-base-ends-the-chain` and `given-up-seems-pruned` are new tests of new findings. |
| All else | New names, formats and messages |
