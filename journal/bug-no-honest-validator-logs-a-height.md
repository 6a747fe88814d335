# Liars and a bad network can leave a height in no honest log, and an archive then never caught up

**State:** partly mended
**Cost:** an archive whose next height a quorum has been without for a minute goes on with a gap, where it used to wait. A chain that needs it waits that minute

## How it showed
In a script with four real validators, by [an independent check](an-hour-at-halting-it.md). Nobody pruned, and the genesis had a checkpoint every 32 heights and `extra_acks_percent = 0`.
For some seconds only one honest validator had a height's parcel, and only the liar had the signatures to certify it. A second honest validator passed that height by the liar's checkpoint. The first was cut off meanwhile, and came back to a later checkpoint.
The third, an archive, got no large message until then. The liar left.

The archive stayed at height 10, and the chain, which needed it, stopped at 189. No receipt was contradicted, but no honest validator could serve those of the heights that were passed.

## The cause
A certificate shows that one honest validator has *computed* a height. It logs the height only once it has the certificate itself, and a checkpoint makes it drop what it has not logged. An archive took no checkpoint.

## The fix, for the halt
An archive now takes a checkpoint once `n − f` validators, itself included, have been without its next height for 60 s (60 times `answer_within_ms`). A linked peer counts if it claims no such height, or said in the last 30 s that it lacks it.
So liars cannot cause this alone, and their silence does not prevent it. The archive logs `this archive has a gap`, and [keeps asking](../docs/storage.md#mending) for the heights.

A first version kept that verdict for the height, so a liar and a long stall left an archive ready to skip heights that its peers then had. Now it is kept only once a checkpoint's download has begun.
And one archive's checkpoint started another's wait again, so a break of up to 10 s now does not.

## The attempt at the loss, which failed
A validator with heights that it had computed and not logged held back a checkpoint, and asked its peers for each of them. A later one's certificate certifies those before it. This was built, and not kept:

| It held back | The script above | The same, but it first hears only the liar for 60 s | `a_checkpoint_is_taken_whose_certificate_rests_on…` |
| --- | --- | --- | --- |
| For 30 s | Logged | **Lost** | Not run to its end |
| Without limit | Not run | Logged | **Fails** |

It cannot tell a slow honest holder of a certificate from none, and where peers have pruned there is none. A whole fix would keep uncertified heights on disk, past a checkpoint, until a certificate turns up. That needs a new kind of record, and was not built.

## What is left
The heights stay lost, unless a liar or an export has them. The rest is by reading:
- An archive asks for a gap 256 heights at a time, from the first. So it may never fetch up to 255 that follow a lost one, though peers have them. [Restore](../docs/operations.md#history) those from files.
- Filling a gap is slower than catching up. If the only holders were out of reach for that minute, they may prune first.
- A liar that has the heights can serve one a minute, which [puts off the checkpoint](bug-dripped-heights-put-off-a-checkpoint.md).
- An archive that was [restored to another history](bug-restore-across-a-gap.md) is not stopped by a next height that it skips.

## The test
In `crates/validator/tests/validator/pruned.rs`, `an_archive_goes_on_past_a_height_that_no_honest_log_has` is the script. It, `an_archive_waits_a_minute…` and `two_archives_go_on…` fail without the fix.
`liars_alone_put_no_gap…` fails without the need for `n − f`. `a_long_stall_does_not_leave_an_archive…` and `silent_liars_do_not_keep_an_archive…`, at 150, are unit tests. None has real processes.
`some_honest_log_has_a_height_that_was_passed_by_checkpoints` is expected to fail.
