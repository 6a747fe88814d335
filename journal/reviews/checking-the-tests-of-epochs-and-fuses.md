# Checking the tests that changed with epochs, fuses and leases

An independent check of every existing test, judge, mutant and CI step that changed from `6b3efb3a` to `f2019a2d`. The changed lines were read, in Rust, Python and Go.
New tests were read only where they replace old ones, and the rewritten vectors of protocol 10 were not read. No mutant was run.

**Three changed tests hid a regression:** a lost guard, 4 bytes for an account, and a small cycle that waits. Several limits on time were loosened for the next core. No seed was changed, and no existing test was newly ignored.

## Weaker, and restored
| Test | What was lost | Now |
| --- | --- | --- |
| `orders_that_would_not_take_effect_are_refused_by_their_line` | Its last demand went with the client's guard. On a chain with no preview, `submit` sent a hand-made decree that changes the charter. The ledger says `ok` to one, and it stays pending for ever. Its `seat` also fails only for a missing file. | **The guard is back** on such chains, with the demand. `unseat` is tried too. |
| `executor/tests/memory.rs` | 50 bytes for an account became 58, and every account gained a pledge. | **The old test fails, at 54 bytes,** so accounts with no pledge grew too. That case is back, but with a limit of 54. |
| `a_step_checks_only_so_much_…`, `…sleeps_and_does_not_repeat_itself`, `a_peers_copy_of_a_height_…` | Their ports dropped exact values for the released core too. | Exact there again |
| `.ci/run` | The split of lanes dropped `.ci/next-core`. | Its author had put it back, in `bf044e2c`. Every other test still runs in some lane. |

## Weaker, and left so
| Test | How | Judgement |
| --- | --- | --- |
| The simulator's `bounded_wait`, on the next core | It allows up to 2 s more for each lying leader that follows another. | **A limit that the system had failed was loosened.** No lot can meet a fixed bound, and the excuse is narrow. A second loosening, for one lying leader, was undone. The released core's bound is as it was. |
| `a_batch_is_answered_within_its_bound_when_liars_win_four_lots_in_a_row` | An expected failure became a passing test of that wider bound, with six lots among 19. | [Its bug](../bugs/ordering/a-stall-outlasts-the-next-cores-bound.md) is part mended and part a stated limit. |
| `a_small_cycle_passes_large_ones_that_have_filled_the_window`, for coded parcels | **Its small cycle was halved,** from 440 kB, when the first window fell from 24 MiB to 2. | **The old load fails.** It is back as an expected failure, of [an open bug](../bugs/mempool/a-small-cycle-waits-for-the-window.md). |
| [Ports to the next core](moving-the-tests-to-the-new-core.md#tests-whose-limits-or-scenes-changed) | The four that are marked there. Also `heights_are_quick_with_the_heaviest_parcels_…`, whose scene keeps most from asking the liars: without that, a batch waited 8.2 s. | They are as strict as before on the released core. **Deleting that core would lose these demands.** |
| `liars_that_sign_and_do_not_answer_…` | It fails on the next core, and is skipped there. | A stated limit. It should be an expected failure. |
| `a_venue_that_has_just_confirmed_its_epoch_asks_again_when_the_validators_restart` | It is gone. A client may now rely on an ended epoch for 10 s, and `leases.rs` waits that long. | The promise stands, since `migrate` waits 11 s before it gives heights up. `history.rs` times a whole hand-over, so a slow machine would hide a missing wait, and it does not try `migrate sign`. |
| The simulator's `kept_parcels`, for coded parcels | A disk owes no stripe that one of its own heights has ordered. | That height has the batches. The judge no longer sees whether a validator that restarted can repair the stripe for a peer. |
| `few_rounds_wait_for_a_sync_of_the_folder` | An expected failure that allowed 5 such syncs in 20 rounds. Its successor allows one in each, and demands two syncs in all and no new file. | A fair replacement. The bug's own symptom remains: [p99 is 966 to 1,011 ms](../decisions/112-fuses.md). |
| The lab's bound on memory | 64 kB more for each venue beyond 60 | No existing generated workload has more. |
| `a_cycle_of_100_000_trades_nets_once_…` | A new run need not repeat the first one's outcomes. | Slices now join by timing. Each run has the same bounds as before. |

## As strict, or stricter
| Tests | Why |
| --- | --- |
| The executor's differential tests, and the lab's `exec.rs` | The same seeds and demands. Guessing is forced where the executor would now run in order. One seed in seven uses the ordinary executor, and the test of decrees never does. |
| The ledger's model, and the fuzz target `net` | A supply must equal what is outstanding, which the model computes for itself. The generators draw new kinds, so their seeds give other histories. |
| `an_id_settles_once_and_keeps_its_receipts_with_the_chain_down` | It demands `anchored: false`, and the same bytes. |
| The store's hard links, restores and failed calls | Links from the sync of a crash must now be noticed. The check's images keep a fuse's birth, as a real image would. |
| Hand-overs | `verify_unanchored` is the old `verify`. `--never-ran` gives the old scene, and a new test has the default. The lost base still ends in the same expected failure. |
| `a_read_from_above_the_base_…` | An expected failure that now passes |
| The rest of the simulator's judge, the lab's checks and the Go judge | Their new excuses need an online change of epoch, or pipelined rounds. One adds a newcomer's wait for its peers to `bounded_wait`, and another sends probes again. |
| 24 mutants | They make the same faults in code that moved. None was deleted. `audit-keeps-old-epoch` became cruder for a while. |
| The flood of connections, the largest decree, packets, the page and PostgreSQL's TLS | They follow 320 validators, the new cipher, new words and a moved file. |
| Whole batches on coded parcels | They were refused, and must now commit. |
