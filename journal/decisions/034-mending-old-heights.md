# Mending old heights

**State:** in force
**Area:** disks
**Decision:** A validator finds damaged heights when asked for them and by a slow endless pass, and appends a peer's copy to its log.
**Cost:** On a large archive the pass takes days.

## The problem
A start reads only the newest checkpoint and the log since. A height that was damaged below that
stayed "not held" for ever, and nobody knew until it was asked for. The guide's cure for an archive
was to empty it, which, as the [internal review](../README.md#reviews) of 4b490fc pointed out, throws away history that
perhaps no peer holds.

## The options
We weighed these without building the rivals.

| Finding it | |
| --- | --- |
| When someone asks | Free, but by then the peers may have pruned the height, or rotted too. |
| Read everything at start | Hours on an archive, and a validator that runs for a year never looks. |
| **When someone asks, and by a slow pass that never ends** | 256 KiB a second reads the default 16 GiB in 18 hours. An archive reads 4 MiB, since at full load it grows by 1.6. |

| Mending it | |
| --- | --- |
| Rewrite the block | It breaks the rule that a block is written once, and no peer has the same bytes: each logs vertices in its own order. |
| A file of patches | A second format, with its own recovery and pruning. |
| **Append the height to the log again** | The log already takes repeats after a restart, and readers already try the newest copy first. |

So mending has no write path of its own, and keeps nothing on disk. A damaged index is mended in the
same way, since a height that is logged again is indexed again.

## Two traps
- **"Fetch every gap" never stops on a validator that prunes.** A mended height lives in a newer
  segment than its neighbours, so it outlasts them, and leaves a gap that would be fetched, and
  outlast its own neighbours in turn. Only an archive wants every gap. Others want the gaps that touch
  a segment with a bad block.
- **An index that is rebuilt from a damaged segment simply leaves heights out**, so no read of them
  fails. The scrubber therefore reads the range between the neighbouring segments, and not the heights
  that the index names.

## What is left
An archive that has read 4 MiB a second for a day has covered a third of a terabyte, and each start
begins again at the oldest segment. So on a large one, damage is found mostly by being asked for.
(Since then it [goes on from where it was](../bugs/disks/scrubbing-starts-again.md), and [rebuilds an index](../bugs/disks/A9-damaged-index.md) itself.)
