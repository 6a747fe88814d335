# Time alone ended the override's wait for the only disk

**State:** mended
**Cost:** availability: a liar that shows a true certificate and holds its height back stops the override until the operators set `wait_for_height`; two new messages; a validator whose override was left on signs nothing until it has each height that it is shown

## How it showed
An independent check attacked [the last fix](liars-use-up-the-wait-for-the-only-disk.md). Wiped validators with the override signed without the heights of the only disk, of which they had heard, in three ways.

1. Beside three liars of ten, that disk failed its first turns with a checkpoint.
2. With no liar, it served nothing for five minutes, or its link was gone for as long.
3. It was away while the others started again, one at a time.

## The cause
All that they knew of that disk was its claim, which a liar can make too. So the wait had to end, and each fix only moved its end.

## The fix
A claim can be proved. Under the override a validator asks each peer for the highest certificate that it knows of, when the link comes up and again while heights stand still. The answer comes from memory,
apart from all history, and is passed on. The validator then signs no vertex and gives up no parcel until it has that height, however long that takes. Its log says what it waits for.

Only `wait_for_height` in its config ends that. It names the height to wait for, and not one to give up, so liars cannot bring the operators back by showing one height after another.
It also holds a validator back when nobody shows anything.

A bare claim is still waited for for five minutes. The counting of turns is gone.

**Why not let time end it?** A certificate means that a venue may hold a receipt. A liar that holds the height back looks just like an honest disk that is slow, and the operators, who are at hand anyway, can tell them apart.

## The test
In `crates/validator/tests/validator/overriding.rs`, the two `the_only_disk_is_waited_for_however…` and `a_certificate_is_passed_on…` fail without the fix. The four after them cover the setting, a false certificate, and one that comes late.

On four real processes, the only disk was killed when the wiped had 8 or fewer of its 170 or more heights, and came back after 330 s. With the old program they had certified another height 7, and then stopped with `diverged`.
With the new one they had signed nothing. They took its heights, the chain went on, and the last receipt held. In a third run `wait_for_height = 0` restarted the chain without that disk.

## What is left
A certificate [now outlives a restart](a-restart-ends-the-wait-for-the-only-disk.md). If no validator that is up has seen it, only `wait_for_height` [protects its height](P13-more-than-f-lost-disks.md#what-is-left).
