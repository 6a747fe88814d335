# Attacking the watermark and the answers at a start

An independent check of [a starting validator's answers](../bugs/disks/a-starting-peer-vouches-for-its-image.md) (b4b98d4 and 00331b9), [the watermark that is made anew at every sync](../bugs/disks/copies-pass-for-images.md) (751b984), and [the file `awaited`](../bugs/disks/a-restart-ends-the-wait-for-the-only-disk.md) (00519a8).
[The tests that they changed](checking-the-changed-tests.md#the-tests-that-changed-with-the-answers-at-a-start) were checked too.

## What broke
- [Three more kinds of copy were believed](../bugs/disks/copies-without-a-birth-pass.md). Mended.
- [A refused start made the validator forget](../bugs/disks/a-refused-start-forgets.md). Mended.

## What held
**600 random runs in memory,** at four, five and seven validators. Each live one restarted up to three times, all at once or within 6 s, and some lost what they sent for a while. `f` were dead, wiped, on an old image, or lied about their heights and in their answers.
Every run made ten more heights within about 10 s, and all that were live signed and served reads. No read went back, no logs differed, and no intact validator forgot.

**One real validator of a real chain,** killed three times on each of ext4, tmpfs and overlayfs, never forgot. On a full tmpfs it stopped with `disk_full`, and went on with room. On ramfs it was refused, with a clear error.
Loss of power was tried only on the simulated disk, at each step of a start and a sync. The commands of the operators' guide pass. No container was run.

## What the third sync costs
The lab's `standard` at 31 validators on one disk, with 2,000 tx/s for 15 s. The builds took turns on a machine with a load of about 100 on 32 cores, and differ in other fixes too.

| Cycle, ms | Before | After |
| --- | ---: | ---: |
| p50 | 659, 687, 643 | 685, 687, 667 |
| p99 | 764, 781, 748 | 807, 804, 778 |

A program that made the same calls from 150 threads, once in 160 ms each, kept pace either way. A round's syncs went from 2.5 to 8.6 ms at the median, and from 18 to 32 at p99. This check ran no chain of 150. [A later one did](../measurements/what-the-fixes-cost.md#a-third-sync-in-each-round), and there it cost about 240 ms at p99.

## Left, by reading
- `keygen` and `setup` succeeded on a file system with no times of birth. [That was mended later](../bugs/operations/set-up-where-no-start-can-be.md).
- `awaited` is never removed. If the operators give its height up, and need the override again before the chain has passed that height, they must set `wait_for_height` again.

Neither breaks a promise. The second is the override's documented wait for a certified height, and the log names that height.
Without the override the file holds nobody back: see `a_certificate_that_was_given_up_stops_no_later_start`.

## Later: a damaged watermark, and the synced note
Another independent check attacked [the rule for a damaged watermark](../bugs/disks/A3-old-backup-forks.md#the-fix) (87752da) and [the syncs of `running-time`](../bugs/time/a-boot-forgets-a-known-loss.md) (907df3a). Both held.

- On the simulated disk no intact folder forgot: not a real chain's, nor a test chain's in 480 runs of three losses of power, with times of birth or without (`nor_does_a_test_chains…`).
- In memory, a time that stood still ahead of the clocks made at most one note a second last, and none once they had caught up. All honest validators then started from a spare that was over 60 s ahead, and a new draft committed (`a_time_that_stands_still_syncs…`).
- One real validator of a real chain went on from a folder that 6daeed9 had run, then with its first note garbled, and then under 6daeed9 again. A start after only 4 s down already wrote the spare.
- The two unit tests in `crates/node` fail without the lines that they guard.

By reading: while a loss is unrecorded, every round of over a second waits for those two syncs. The spare needs one more block, so a full disk can stop a validator there, with `disk_full`.
No real machine lost power.
