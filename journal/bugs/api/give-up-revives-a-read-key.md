# A `--give-up` could revive a revoked read key

**State:** partly mended
**Cost:** after a plan that may undo a receipt, every venue delegates new read keys. `delegate` asks the validators for hand-overs

## How it showed
A review of [revocation](read-key-for-good.md) noted it, and a real chain showed it. All four folders were restored from before a revocation. After `--give-up` the key read every account again, and nothing said so.

## The cause
A revocation is lost with the height that holds it. Where no disk has the height, validators cannot tell that key from any other.

## The fix
A delegation names [its history](../../decisions/195-a-give-up-begins-a-history.md), and a plan can end all earlier ones. It does so if it undoes a known receipt, has a chosen height, goes back to an earlier epoch, or lacks over `f + 1` intact folders.

## What is left
A plan that seems to lose nothing keeps the keys, so that indexers outlast an ordinary recovery. Old images, or liars beside lost disks, can make a loss seem so.

Ending them at every `--give-up` was built twice, the second time with the signers' check, and the expected failure below then passed. It was set aside both times, since the recovery in the manual of `402024df` reads with its old key afterwards.

No rule does both. Take that recovery, with two of four disks lost, and one in which the two other folders are images from before a revocation. The folders, and so the reports, are the same bytes. The key must read in the first, and must not in the second. A venue's newest receipt, given as `--receipt`, tells them apart if it is of a lost height.

## The test
`test_a_revocation_outlasts_a_give_up` in `check/guards/test_stolen_keys.py`, and the last test of `check/migration/test_repeats.py`.
`a_plan_from_old_images_ends_the_read_keys`, in `crates/hand-over/tests/hand_over/forks.rs`, is expected to fail.
