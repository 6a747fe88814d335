# `history restore` takes another history if it has nothing to hold it against

**State:** mended
**Cost:** files that no running validator confirms need `--unconfirmed`, and those that do not join an archive's heights need `--across-gap`, so after a checkpoint a restore must wait until the export has reached it. A validator stops if a height that it logs does not join its neighbours, and may read two heights to see that

## How it showed
One genesis was run twice, as it may be after [more than `f` lost disks](P13-more-than-f-lost-disks.md). A validator of the second run, which had taken a checkpoint, was given height 440 of the first, which lay in a gap of its log.
Once started it was healthy, filled the rest of the gap from its peers, and served another header at 440 than a peer did. The same files are now refused.

## The cause
[The earlier fix](restore-takes-another-history.md) refused only what contradicted a header in the log. Even an overlap proves too little, since two histories may part after it and before the folder's later heights.

## The fix
The files' last height must be in the folder or just before one that is, or the files must go on from the folder's highest. Otherwise it fails with `history_gap`, and adds nothing. A checkpoint's height now counts as held.

It also adds only the heights that it has checked, and syncs those that come before a damaged or missing file.

## Once it is started
An empty folder takes any certified history. So does a folder whose heights all come before the two parted, and so does `--across-gap`.
Both histories have true certificates, so nothing on that machine can tell which one the others run. Its peers can, so an archive was restored to the wrong one and started beside three that ran the other.

| The restored heights ended | What it did |
| --- | --- |
| Below the peers' height, with no checkpoint after them | It stopped with `diverged` within 0.2 s. |
| About 300 heights above the peers' | It failed `/health` and answered no reads, but served the other history's log. It stopped with `diverged` after 16 s, when the peers passed it. |
| Below its own checkpoint, by `--across-gap` | It went on, since it never executes those heights. **It now stops with `diverged`** when a peer gives it the next one, and again at each start. |

For that, a log takes no height that does not follow the one that it holds before it. At first only an archive's did so, and it [took a false height](../../reviews/attacking-the-last-five-fixes.md) that closed a gap.
Now every log does, and the height must also lead to the one that is held after it. Within `f` faults all certified heights join, and a neighbour that cannot be read is not compared.

The one after counts only up to the newest checkpoint, or the highest height that was logged since the start. Above that may lie heights that an override gave up, which are about to be logged again.

It stops, and does not just drop the height, since it cannot tell which of the two is false and may be serving that one.

## What is left
- Until it stops, it serves the other history's log. While the peers are behind it, or none has the next height, that has no limit. To serve nothing until then would hide an archive's receipts when it alone has them.
- Peers that start beside it may wait for it. Three that were started at the same moment on their images had not passed it a minute later. By reading, one that is behind can take its heights, or stop on them.
- A log that prunes does not fill the gap below a checkpoint, so nothing there meets a neighbour. By reading, nothing is noticed if `archive` is turned off after the restore and the validator then takes a checkpoint. It serves those heights until it prunes them.
- A peer that kept such heights can also serve them to a validator that is filling a gap, or mending damage. Gaps fill from below, so it takes and serves all but the last, and stops at the next height, true or false. So after a fork, a liar can stop it.
- A disk may hold given-up heights beyond a gap of its own. They stay beneath those that are logged in their place, until they are pruned. If the new one is then damaged, the log serves the old one, and stops when it mends a neighbour that does not join it. By reading, it does so at each start, and also stops at a checkpoint that falls among them. To read only the newest copy would not do, since a rebuilt index does not name a damaged one.

So after an override that gave up heights, put the older exports away.

## The test
In `crates/cli/tests/history.rs`, `files_that_do_not_join_the_folders_heights…` and `an_archive_stops_when_its_peers_heights_do_not_follow…` fail without their fixes.
`an_archive_that_was_restored_to_another_history_stops…` has the table's first row. `another_history_is_not_restored_into_an_empty_folder` and `…into_a_folder_from_before_they_parted` were expected to fail, until the hand-over below.

In `crates/store/tests/store/history.rs`, `an_archive_refuses_a_height_that_closes_a_gap…`, `a_gap_below_a_checkpoint…` and `a_log_that_prunes_also_refuses…` fail without their fixes, and `heights_that_were_given_up_beyond_a_gap…` fails if every later height counts.
`a_log_that_prunes_takes_one_history…` logs heights in any order across 180 starts, with checkpoints, power cuts and damage. `a_wider_gap_takes_no_height_of_another_history` and `damage_does_not_bring_back_a_height_that_was_given_up` were too.
Those give the log alone a header that was changed by hand. No test has peers that wait for such an archive.

## Since then
A fork now ends in [a hand-over](../../decisions/104-the-offline-hand-over.md), whose base says which history is the chain's. The four tests that were expected to fail now make one first.
- `history restore` takes heights of an epoch that gave any up only if they lead to its base, or to a header that is held.
- A log's gaps in such an epoch fill downward. A height waits for the one after it, and is dropped if that does not name it. Other epochs still fill upward, since there one height that nobody holds need not hide all below it.
- `migrate apply` takes given-up heights out of every segment, so damage cannot bring one back.

A folder that is on the other side, and stopped below the plan's 256 heights, keeps its own. Clients refuse them, since they have no anchor. An archive stops with `diverged` when its gap reaches them, and must be emptied.

## With no hand-over

An empty folder still took either side of a fork, and so did `--across-gap`. `restore` now asks every other validator for its header at the files' last height, or else its latest, and refuses if one differs. Two certificates for one height prove a fork, so a liar cannot refuse a chain's only history. It shows no header of the files, which would halt a validator on the other side.

A real chain answers no stranger, and the manual's command has no `--key`. To demand one would have broken it, and a route for strangers would have widened what they see. So the API now knows a seated validator's key. All validators are one party, with one share, and see no private height.

If no other validator answers, nothing on the machine can tell the sides apart. It then refuses, unless the files lead to a header that the folder holds or to a base. With `--unconfirmed` the operator answers for them, and the stops above remain. At first it restored and only said so. It also counted a peer that was behind, which may have stopped before the fork, so only the files' last header now confirms them. A newcomer with no seat gets no answers, and always needs the flag. A validator that is out of reach costs it up to 10 s.

`an_empty_folder_takes_no_history_that_its_peers_contradict` shows it, and `check/guards/test_the_past.py` has a real private chain. The two tests of an archive that stops now restore while its peers are down.

`an_empty_folder_takes_no_history_unasked_that_no_peer_can_confirm` has the refusal. The other tests that restore beside stopped peers now pass the flag, so that it is still their own check which refuses.
