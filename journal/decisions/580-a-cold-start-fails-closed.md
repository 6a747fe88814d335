# A cold start awaits the peers that were present, with no timer

**State:** in force
**Area:** disks
**Decision:** While at most `f` peers are running, a start awaits the validators that have a vertex in the graph on its disk, all but `⌊f/4⌋`. Only their answers end that, or a signal that is sent during the wait.
**Cost:** If more than that fail to return from a restart of all, or stay silent as liars, the chain waits for `f + 1` operators. So does a new chain that lacks as many. A running chain pays nothing.

## The problem

[Three images of four forked a chain in 3 s](../bugs/disks/young-images-fork-at-once.md). [The earlier rule](157-waiting-after-an-outage.md) refused to wait for good, so that a chain would resume by itself beside a dead validator. But the promise is the receipt, and a failure may cost time.

A receipt rests on the synced vertices of `n − f` validators. A start that ignores `k` silent peers contradicts it only if images and liars are `n − f − k` or more. With `k = f` that is 52 of 150, and with 12 it is 89.

## The options

Only the chosen one was built. The numbers are calculated.

| Option | Images and liars for a fork, of 150 | Verdict |
| --- | --- | --- |
| Timers, as before | 52 | Fails open. |
| Await everyone | 101 | One validator that has been dead for a month stops every restart. |
| Await all who were present | 101, less those away | One machine of 150 that does not boot stops the restart. |
| The same, but for `⌊f/4⌋` | 89, less those away | Chosen. |
| The same, with the timed wait deleted | 89, less those away | A validator that was away on the image would get 2 s where it had ten minutes. No start may sign sooner than before. |

Keeping the timer means that [fast clocks still fake a long outage](../bugs/time/fast-clocks-fake-an-outage.md).

## Details that attacks on the design added

- **A young graph shows nobody's absence.** An image from an epoch's first round holds almost no vertices, so it would await nobody. With fewer than 8 rounds the start awaits everyone, or an offline hand-over's signers, or [those who took part in the last epoch](../bugs/disks/a-new-epoch-awaits-the-long-dead.md). That also covers images that never ran, and so a new chain waits for nearly all of its founders.
- **The answer that ends the wait restarts the 2 s.** That peer may be the only one with later heights, and the old timer had long run out. A signal does not restart them, so a start whose operator signals at once takes exactly as long as before.
- **Presence is read once, from the disk.** Heights that are fetched later could only shrink the set.

## What stays impossible

1. Everyone who signed the receipt is an image, a liar, a lost disk, or not awaited. [The rest then see what they would after a power cut](../bugs/disks/A3-old-backup-forks.md#what-is-left).
2. Operators signal although disks were restored. One signal and `f` liars make `f + 1` that run, and release everyone.
3. Liars and validators that were cut off before the receipt make `f + 1` that run, so the start is not cold. This needs a liar. Asking for more would stop one restart beside one dead validator, among four.
4. Machines that resume with their memory make no start.

A review checked these. The lost disks of the first are no impossibility, and for images of under a minute are still [an open bug](../bugs/disks/an-empty-disk-ends-the-wait.md). The third is impossible only among four. At 150 a start could stay cold until 100 run, at the price of as many signals.

The last three leave the old bound of 52. Each needs state that no image holds, or a receipt that a venue shows in time.

## The tests that changed

Most tests of the validator begin without some of their committee. Their harness, and that of the hand-overs, now plays an operator who signals as soon as no timer would end a wait. That is the worst for safety. The tests of this rule turn it off.

The simulator signals only if a liar is among the awaited. So a start that waits in vain for honest validators fails its demand for progress. The lab signals after 10 s, and warns.

- `after_an_outage_the_chain_resumes_beside_a_dead_validator_by_itself_or_when_told_to` lost its fourth validator in the outage itself. It is now two tests: that case waits and resumes on the signal, and one that was already dead is waited for as before.
- `old_images_from_the_start_of_an_epoch_wait_for_one_that_did_not_sign_its_hand_over` demanded that the images sign after ten minutes. It now demands that they wait until the signal.
- `old_images_that_nobody_corrects_contradict_no_receipt` was expected to fail, and must now pass.
- `operators_end_a_stall_of_months_within_a_minute_and_a_mere_restart_does_not` now shows the wait and sends the signal, where the setting alone had ended it. Its second half turned out to rest on that wait, and not on lockstep: with the signal, or restarted one at a time, that scene resumes within a minute with no setting. We did not trace why.
- Two parts of `check/rest.py` start two validators beside one that has just been killed. They now demand the wait, and signal. Its images that nobody excuses must no longer fork.
- `after_an_outage_that_only_fast_clocks_show_the_chain_resumes_at_once` loses its fourth validator ten seconds earlier, and is still expected to fail. Seed 920984 of the same limit now meets the wait with no timer, and must resume on the signal.

An independent review judged these. It found that the new wait masked three tests of witnesses and copies, in the simulator and in `check/rest.py`, whose operators therefore now signal. It also found that nothing tested `hurry_after_start` any more, which `only_the_setting_makes_the_rounds_of_a_long_stall_quick` now does. Two of its points stand: the harnesses' operator would hide a needless wait in a test that is about something else, and the lab's test bounds the resumption only by answering every line.

Tests of real processes that start only a quorum now play its operators too: `old_images.rs` and `history.rs` of the command's tests, `reads_never_go_backwards_across_a_restart_and_stop_with_the_chain`, the Python checks' `Consortium.start`, and the lab's draining before a hand-over. Each signals only once `/health` asks for it. `receipts_hold_when_every_machine_with_validators_dies_and_resumes` accepts the lab's warning that it signalled, and no other.
