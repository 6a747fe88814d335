# A conversion trusted a folder that it could not place

**State:** mended
**Cost:** After a hand-over that gives up, a folder that is far behind waits for a peer to run. A validator that gave no report needs a quorum of others to start.

## How it showed

By reading. `migrate apply` kept a folder's heights unless one of the plan's 256 contradicted them. So a folder that had stopped on the lost side of a fork, below those, served that side for good.
And it called any intact folder of a validator that had not signed the plan "never signed in the new epoch", though it might be an image that was restored after it had.

## The fix

Neither is assumed now. Only the plan's token or seal clears a folder. An image that was taken between `report` and `apply` has those, and is [like any old image](A3-old-backup-forks.md).

That broke `test_one_that_missed_a_later_hand_over_learns_of_it_from_a_venue`, in which the absent validator must make up a quorum. No program can tell its folder from an image,
so the test asked for the bug. Its operator can tell, and now says so with `--never-ran`.

| A folder below the plan's heights | Verdict |
| --- | --- |
| Loses its heights | It may be the only archive. |
| Is compared with digests in the plan | Sparse ones cannot be verified, and the drafter is not trusted. |
| Hides them until the gap is filled | Validators that prune fill no gap. |
| **Is refused until the chain of `previous` tells its side** | Chosen. Running peers or the other folders give that chain. |

## The tests

The last test in each of `giving_up.rs` and `converting.rs`, in `crates/hand-over/tests/hand_over`, and `test_a_folder_below_a_given_up_base_is_converted_once_a_peer_shows_its_side` in `check/migration`.
