# A3: Two restored backups of four undid a receipt

**State:** limit. What is left of it is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** availability: a folder that is moved to another file system counts as a lost disk, as does one with a damaged watermark, and a start takes 2 s more while any peer is silent, and [a cold start waits for the validators that were present](young-images-fork-at-once.md). A receipt of a history that was given up halts the chain until its operators say so

## How it showed
Two validators of four were restored with `cp -a`, and started beside a third that had been down. Nobody lied. One nonce got two receipts that both
verified, and `/health` passed, which the operators' guide took as a sign that all was well.

## The cause
The store believed any intact folder, and a validator believed the first quorum that answered its challenge.

## The fix
- The watermark file notes its own time of birth, which no tool can give to a copy. A folder whose watermark was born at another time has forgotten
  what it signed, and then [does not count against safety](A2-lost-disk-forks.md).
- An independent check restored a backup over the files in place, as `cp -a backup/. data` does, which leaves them their times of birth. So the watermark is made anew at each
  start, and [now at every sync](copies-pass-for-images.md). That also ended a bug of the first fix: a folder that was moved to a file system without times of birth kept its old note, and forgot at every start.
- An image of a whole disk keeps that time. So a start [waits for every peer that is up](A4-late-proof-ignored.md), and any one that has seen a later vertex stops it. So does [one that serves later heights](images-contradict-a-peer-without-vertices.md).
- A log that was [cut short at the end of a sync](P12-damaged-last-write.md#what-is-left), beside a damaged watermark, passed for an image. So a damaged watermark now counts as a lost disk, if its note of its birth is whole.
  Such a file was synced before it got its name, and its mark is never written again, so no crash or loss of power leaves it so. One with no such note [already counted](copies-without-a-birth-pass.md) on a real chain.
  On a test chain it still does not: where files have no time of birth it is written over, and a loss of power may tear everybody's.
- Peers and clients show their highest certified header on connecting, and the validator [signs no header below it](../../decisions/085-witnesses-and-ripe-checkpoints.md). If it has another of that height it halts, and so do its peers.
- A review of the design found that safety then rested on those 2 s: a current validator that booted a minute later was too late. So [after a long outage the wait is up to ten minutes](../../decisions/157-waiting-after-an-outage.md).
- The guide now says to empty a restored folder whatever `/health` says.

A real chain's set-up [notes a time of birth too](copies-pass-for-images.md), and its validators refuse a file system that has none.

## The test
`a_copy_of_a_folder_has_forgotten_and_one_that_is_only_renamed_has_not` and the two after it in the store's tests, and `crates/validator/tests/validator/backups.rs`.
`witnesses.rs`, beside that and in the simulator's tests, has old images that are shown a receipt while every current disk is out of reach.
`a_log_that_is_cut_short_beside_a_damaged_watermark_has_forgotten` has the damage, and `a_real_chains_folder_does_not_forget_in_a_crash_at_any_step` guards the other side, on the simulated disk.

## What is left
Three things still pass for an image. One is [hard links made at one unlucky moment](copies-without-a-birth-pass.md#what-is-left). The original folder, after a copy has run in its place, is another: nothing has touched it, so the argument below holds for it too.
On Btrfs, a copy whose [time of birth is absurd](lost-time-of-birth.md) looks just like what a power cut can leave on every validator at once.
The second has a test in `crates/store/tests/store/folder.rs`, which is expected to fail. Witnesses guard them as they do any image.

Old images of whole disks fork the chain if everyone who signed a later receipt is an image, a liar, a lost disk, or not awaited. No rule can mend that.
Take validators A, B, C and D, and two runs:

1. D dies. A, B and C go on, lose power at time `t`, and start again. The chain must resume, since only `f` have failed.
2. D is away, and C stops at `t`. Images are taken of A and B, which then commit a payment with D. They are put back on the images, C is started, and D is cut off.

A, B and C have the same bytes on their disks, read the same clocks and get the same messages in both. So they go on in the second too, and contradict
the receipt. It takes something that an image does not roll back, such as a counter in hardware.

This page once applied that argument to a D that was present until `t`, and called every fork by images a limit. That assumed that a cold start must resume
alone beside a validator that has just died. [It need not](../../decisions/580-a-cold-start-fails-closed.md), and that page lists what remains.

`old_images_whose_operators_excuse_the_only_current_disk_contradict_no_receipt` is expected to fail.
