# A `--give-up` could revive a revoked read key

**State:** mended
**Cost:** after every restart, each venue delegates new read keys. `delegate` asks the validators for hand-overs

## How it showed
A review of [revocation](read-key-for-good.md) noted it, and a real chain showed it. All four folders were restored from before a revocation. After `--give-up` the key read every account again, and nothing said so.

## The cause
A revocation is lost with the height that holds it. Where no disk has the height, validators cannot tell that key from any other.

## The fix
A delegation names [its history](../../decisions/195-a-give-up-begins-a-history.md), and [every restart](../../decisions/250-a-restart-holds-every-venue.md) ends all earlier ones.

At first a plan ended them only if it seemed to lose something, so that indexers outlasted an ordinary recovery. No such rule is right. Take a recovery with two of four disks lost, and one in which the two other folders are images from before a revocation. The folders, and so the reports, are the same bytes.

## The test
`test_a_revocation_outlasts_a_give_up` in `check/guards/test_stolen_keys.py`, `test_read_keys_end_even_if_no_disk_was_lost` in `check/migration/test_repeats.py`, and `a_plan_from_old_images_ends_the_read_keys` in `crates/hand-over/tests/hand_over/forks.rs`.
