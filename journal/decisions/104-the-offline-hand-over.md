# The offline hand-over renames a folder, and replaces the override

**State:** in force
**Area:** operations
**Decision:** Stopped validators seal their folders and sign one base. `apply` renames the files, rewrites only the end of the log, and leaves a checkpoint at the base. The override for lost disks is deleted.
**Cost:** Every validator stops, and a quorum of operators must act where one could set the override. A round takes 7 bytes on disk after the first hand-over.

## The problem
Protocol 10 changes headers, batches and vertices, so a chain of `a7e4c72` needs a point at which the old graph ends. The obvious point, the highest stored height, [undid a receipt in six trials of six](../designs/epochs.md#3-the-offline-hand-over).
And the override for lost disks let two histories of one chain both verify for ever. [The types](084-one-list-of-epochs.md) existed. This page is about the folders and the commands, whose use is in [the manual](../../docs/operators/recovering.md).

## Converting a folder
Only the last of these was built. The others were weighed on paper.

| Option | Why not, or why |
| --- | --- |
| Copy every height into new segments, as the design says | An archive gains up to 140 GB a day. At 500 MB/s, a year of it is 29 hours with the chain stopped. |
| Leave old files under their old names | A validator would read two formats for good. |
| **Rename, and put the epoch in each round's high bits** | Every old vertex and parcel is then below any round of the new epoch. Pruning, compaction and recovery treat it as collected with no new rule, and never decode it. |

A block's checksum covered its file's name, version included, so a rename would have looked like damage to every block. The checksum now covers the name that the first release gave the file.

The last segment is always rewritten. Its tail may be torn and its index stale, and once another segment followed it those would pass for damage and for the truth.

Each step replays the heights since the last checkpoint, and that is most of its time. These are single runs on a busy machine, with a development build and one thread to execute, on four folders that `a7e4c72` made:

| The chain | `report` | `draft` | `sign` | `apply` | Healthy after |
| --- | ---: | ---: | ---: | ---: | ---: |
| 2,000 accounts, one payment | 0.03 to 0.04 s | 0.05 s | 0.04 to 0.06 s | 0.14 to 0.20 s | 0.4 s |
| 20 million accounts, 7.5 million payments, an archive of 384 MB | 3.8 to 4.7 s | 5.3 s | 3.8 to 5.9 s | 4.9 to 7.2 s | 2.0 s |

The archive was no slower than the three pruned folders. But the second plan was a file of 135 MB, since its 256 heights reached back into the load. A plan now leaves out the batches that every reporter has, and a signer verifies only the heights that it takes.

## Reading without changing
A start cuts off a torn tail, discards damaged checkpoints and rebuilds indexes. A refusal must change nothing, so `Stopped` shares the start's reading and none of its tidying. The tests compare every byte.

## Where we left the design
- **A plan carries up to 256 heights.** Folders stop at different heights, and a signer must replay to the base. A folder is drained or not against the state at the base, so one that lags can sign.
- **`draft` refuses whatever a signer would,** and `all` asks every folder before it seals any. A seal cannot be taken back, so a plan that two sign and the third refuses would leave no quorum able to run.
- **A token covers its file's time of birth.** An operator is likely to back the folder up between `report` and `apply`. Restored a week later, that copy would have held the plan's token, and so have started as if it had never signed in the new epoch.
- **A folder that lacks the seal of a plan which it signed has forgotten.** It can only be an image.
- **The hand-overs are kept beside the config.** In the data folder they would go with a lost disk, and a validator of a migrated chain could then not even link: its genesis says protocol 9.
- **Peers show hand-overs in messages of their own,** and not inside a witness. A validator that is shown one stops, and does not convert its own folder. It may be an image, which only its operator can know.

## What the override promised, and what keeps it
| The override | The hand-over |
| --- | --- |
| Restarted the chain whatever the logs had lost, within 900 s of simulated time | The same sizes and number of seeds, on real stores and both cores, within 10 s |
| Kept every height that a linked peer held | Keeps every height that a reporting folder can replay to |
| Rebuilt heights that no disk had from the vertices that were left | **Does not.** Those are given up, in the open. |
| Waited without limit for any certificate that it was shown | Names a stored certificate to its signer, and waits for nobody |
| Could make honest validators sign twins | Cannot: the new epoch's signatures name another epoch |
| Started a chain whose folders were copied before its first height | **Cannot,** since a plan needs a base. Such a chain has paid nothing, and is founded again. |

These fault tests changed, and [a review](../reviews/checking-the-tests-of-protocol-10.md) has checked them.

| Test | Now |
| --- | --- |
| All of `overriding.rs`, the override's other tests in `backups.rs`, `lost_disk.rs`, `witnesses.rs` and `rejoin.rs`, and the store's test of `awaited` | Deleted with the mechanism. `crates/hand-over/tests/hand_over/giving_up.rs` has the promises above. It has no scene with convicts, or with liars that offer false checkpoints while the base is fetched. |
| The expected failures P13 and B6 | Assert that the chain waits. `giving_up.rs` ends both waits. |
| The two in `cli/tests/old_images.rs` | End with a hand-over, where they set the override or `given_up_before_ms`. |
| The two expected failures of `restore-across-a-gap` in `cli/tests/history.rs` | Make a hand-over first, and pass. That file's second histories begin with a fresh client, where they set `given_up_before_ms`. |
| Its two in the store's tests | Moved to `giving_up.rs`, on two histories that validators really certified. |
| `check/upgrade.py` | Replaced by `check/migration`, which lacks its race of two instances of a venue. |

## What went wrong
- We expected ten new heights within ten seconds of a hand-over, and the next core made exactly ten. It is idle at one a second, so the test had measured the idle pace and not the restart.
- The first test of a power cut under load found no base at all. The venue had a receipt, and no disk had synced any height.
- `apply` first merged the copies' signatures unchecked. One liar's file could then spoil a hand-over after a quorum had sealed, and nothing said whose it was. False signatures are now dropped.

## What is left
- Signers who split between two plans have no command to unseal. Any such command would be safe only if every signed copy were gone, which no program can know.
- A whole-disk image that was taken between `report` and `apply` still converts as if it had never signed in the new epoch. It is then like [any old image](../bugs/disks/A3-old-backup-forks.md).
- A read in the new epoch can name a lower height than an empty one that was dropped. Its epoch is higher.
- The simulator draws no hand-overs.
