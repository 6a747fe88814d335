# Tests that changed with witnesses

A fault test's limits, timing, workload and seed never change to make it pass, and one that is replaced must be as strict. This is the check of that,
by someone who wrote none of the changes, for every Rust and Go test of `a7e4c72` that differs at `eb159448`. It was done by reading
`git diff a7e4c72 eb159448 --diff-filter=MDR`, and **nothing was run**. Mechanical edits, added tests and the Python tests are left out.

No limit on time or memory was raised, and no seed was dropped. But several scenarios begin later, and some things are now tested less.

**Since this review,** the override's seven tests run on both a ripe and an unripe checkpoint. And a new test of `/health` was replaced after it failed in CI. Behind a path of 380 bytes it demanded that every validator's heights go on, but in 4 of 32 runs one fell behind for good, since no height fits that path. The same run now demands the stall's metric and a failing `/health`, and two deterministic tests demand the rest.

## Weaker

| Test | How | What would mend it |
| --- | --- | --- |
| `overriding.rs`: the seven tests that call `pruned` | They now wait 64 more heights, until the only disk's checkpoint is ripe. Their old state, a lone disk that has pruned to an unripe checkpoint, is one that `a7e4c72` can leave. The code has a rule for it: under the override, `sponsors_of_an_unripe` is 1. No test aims at that rule, which also lets one liar vouch for an unripe checkpoint. | Run them at the old timing too, with validator 0 in `hasty`. |
| Every rollback in the simulator | `show_witness` gives each validator, as it starts, the highest header that anyone has certified. No real venue is that prompt or that well informed. So no seed now has an old disk that must learn of its age from peers alone. The scripts in `backups.rs` and `images.rs` still do. | Show it on half the seeds. |
| The simulator's sweeps | The draw is unchanged, but 400 seeds take [14 checkpoints from peers, where they took 26](../decisions/085-witnesses-and-ripe-checkpoints.md#what-it-costs). | Add a draw with longer outages. |
| The store's tests that use `options` | They set `ripe_after: 0`, which no validator does. That keeps their workloads, but their power cuts, damage and full disks no longer meet the rule by which the product prunes. Only the three tests of `ripeness.rs` and the simulator do. They also replay with the serial reference, and not the validator's executor. | Run `faults.rs` and `calls.rs` with a `ripe_after` above 0 as well. |
| `history.rs`: `an_archive_that_was_restored_to_another_history_stops_at_its_peers_next_height` | Slightly. It demanded an exit with "A divergence", and now also takes a halt with "A fork". Either stops the archive, twice over, but a run no longer shows which defence works. | One case for each. |
| `ceremony.rs`: the expected failure for [S2](../bugs/api/S2-old-addresses.md) | It is deleted, and an old genesis is still confirmed. Its harm is mended another way, since an impostor now gets no request. The bug's page names one test of that, which is in Python. | Nothing, while that test runs in CI. |

## Changed timing or workload, and as strict

| Test | The change | Why it is as strict |
| --- | --- | --- |
| `a_crash_in_the_middle_of_fetching_a_checkpoint_among_forgers_only_delays_it` | The wiped validator returns at 10 s, and not 6 s. The power cut is 4 s later too. | No checkpoint is ripe at 6 s, so the crash would miss its target. The seeds and crash points are the same, and each must still be reached. The old timing is no longer run. |
| `drafts/quorum.rs`: `nor_do_they_when_that_machine_starts_again_later…` and `cut_the_power` | Validator 0 is cut from 1 and 2 again after its restart. | The restart had linked them by accident, against the script's own comment. Cutting helps the liars, and no assertion changed. The case in which the attack succeeds still does, so the script has its teeth. |
| `history.rs`: all that make two histories | They set `given_up_before_ms`. | It is now the operators' step for giving up a history, and the checks of a restore are unchanged. `old_images.rs` tests the halt without it. |
| `paying_once.rs` | `batches` says `ordered: false`. | That was the default, so the workload is as before. Three tests there still ask for order, as they did. |
| `journal.rs`: `an_id_belongs_to_one_cycle_in_every_journal` | Its cycles are now ordered, by the new default. The same cycle in another order is no longer `id_reused`. | That is [the new rule](../decisions/082-cycles-run-in-order.md), and `order.rs` repeats a cycle of several batches without order. Every other test that calls `Cycle::new` has become ordered in the same way, with no line changed. |
| The window's test, from `backoff.rs` to `window.rs` | It starts from 4 MiB, where there was no limit, and answers come in whole rounds. | One halving for two refusals, growth by half and the floor of 512 KiB are all still exact. The floor is now seen from outside. |
| `pruned.rs`: the two tests of a height in no honest log | Expected failures became tests. The liar offers unripe checkpoints, and a wait for height 100 gives up after 120 s. | Two of four are then away or lying, so no progress is promised. The demands at the end remain, and two are added: no height is passed that no log has, and the archive has no gap. |
| The catch-up tests, and the lab's `memory.rs` | Offers carry a header 64 heights later. | Their times and limits are the same. |
| `ceremony.rs`: `set_up_does_not_pass_a_validator_that_prunes_for_an_archive` | It says `--no-archive`. | That was the default. |

## Expected failures for A3
The three in the store's `folder.rs` now assert what they used to fail on: the image is believed. **Nothing in the store was mended.**
`two_old_images_do_not_fork_while_the_only_current_disk_is_out_of_reach` is deleted. `witnesses.rs` has its scenario twice: with a receipt shown in time nothing is certified,
and without one the chain forks, and halts when the receipt comes. These pin more than the old tests did, but of a narrower promise.
So "mended" on [A3's page](../bugs/disks/A3-old-backup-forks.md) holds only where someone shows a witness in time, as the README says.

## The simulator's judge
- **The hook that replaced `eavesdrop.rs` is as strict on the released core.** It reads the same four kinds of message, and tells a new vertex by the same salt.
- **`cf0ba4dd` touches only the next core.** There a vertex at or below the disk's last round counts as repeated. Twins are still found by their digests.
- **With more than `f` old images, halts are allowed and recovery and the audit are skipped.** Only `Harm::OldImage` can bring that about. One new scenario uses it, and no draw does.
- `CitesAQuorum` and the check of suspended venues are new. The bounds, the draws and `RECOVERY_LIMIT` are unchanged.

## The rest

| Tests | Verdict |
| --- | --- |
| `reads_and_receipts_hold_through_damaged_full_old_and_empty_disks` | Stricter. It runs at its old timing, where it no longer demands a fetched checkpoint, and again 4 s later, where it does. |
| `every_message_arrives_once_through_any_storm` | Stricter. It has 96 cases for 48. About half are as before, the rest also drop wide packets, and the 20 s are the same. |
| The transport's hostile pieces, the API's `access.rs`, the books' `generated.rs`, the ledger's `footprint.rs` | Stricter. They keep their cases and seeds, and add more. |
| The ledger's model, the executor's differential test, `flooding.rs`, the lab's checks | As strict on a chain without previews. |
| Four planted faults in `crates/lab/mutants` | As strict. Only their context or path changed. |
| `check/judge` | As strict. Supply is compared with the genesis's, plus what decrees list. No Go test changed. |

## What the tests no longer show of users' costs
- **A return just after a checkpoint replays a whole interval more.** Until the newest checkpoint is ripe, peers offer the one before. That is up to 4,096 heights or 8,000,000 transactions older,
  and not the "64 more heights" of [the decision's page](../decisions/085-witnesses-and-ripe-checkpoints.md#what-it-costs). Only the worst case grows by 64. Its 1.6% of the time is for checkpoints 4,096 heights apart, and
  under load they are closer. The scenarios that begin 4 s later step over this, with checkpoints 16 heights apart, and nothing has measured it.
- **After a history is given up, an old receipt halts the chain** until every operator sets `given_up_before_ms`. The tests of `history.rs` do that in one line.
- **The default cycle is not the one that is timed.** The simulator's load of plain cycles, and a line of the lab's that does not ask for order, are unordered as before. So the limits of `costs.rs` say nothing of
  the default, in which [a million took 7.1 to 7.6 s](../decisions/082-cycles-run-in-order.md#what-order-costs), against 4.0 to 4.6 s.

## Vectors
**The vectors of protocol 9 and data folder 4 did not change.** Of the 14 files of `a7e4c72`, 13 are the same byte for byte, `data-folder.json` among them. `messages.json` gains
the message `witness`, and its version of the links goes from 5 to 6. Its other bytes are the same. Two files are new, for previews.

The ordered cases of `cycles.json` are now compared with `marked_digest`, which a client tries only after a refusal. The transport's pinned packet changed with the links.
