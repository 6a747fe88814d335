# A certified size for every height

**State:** partly superseded by [103](103-one-fetcher.md)
**Area:** catching-up
**Decision:** The ordering state certifies each height's load, which bounds an answer before it is read.
**Cost:** A liar can still claim five times the size of a large height.

## The problem
The [internal review](../README.md#reviews) of 4b490fc found two faults that have one cause: nobody knew how large a height was.
- Catching up refused any answer over 64 MiB, and nothing kept a height under that. Five liars of 16
  had a hoard of 75 MB ordered while one honest validator was away, and left. The chain never resumed.
  The limit did not even do its job: in our own test a liar that claimed 60 MiB for an empty height
  was asked for all of it.
- Checkpoints came by heights and by positions. Replays take no positions, and the log since the last
  checkpoint cannot be pruned, so replays filled the disk past `retention_mb`.

## The options
We weighed these on paper, and built the last.

| For fetching | Against it |
| --- | --- |
| Derive the limit from a cap on a height | Every liar may then claim the cap for every height, however small. |
| Believe a length that `f + 1` peers claim | Fifty first slices, 100 MB, for each large height, and one archive could never be enough. |
| Slices that each prove themselves | The order of batches is one flat hash. It needs a new header. |
| A size in the header | Exact, but every venue's verifier changes for something that only validators need. |
| **A size in the ordering state** | Not exact: the results are unknown when it is written. |

| For checkpoints | Against it |
| --- | --- |
| Each validator checkpoints when its own disk fills | No two hold the same one, so pieces cannot come from many. |
| Larger heights are checkpoints at shorter strides | Liars stuff only the odd heights. |
| Each counts bytes since its last checkpoint | One that restores a liar's odd checkpoint is out of step with the rest. |
| **A running total in the ordering state** | Nothing that we found. |

## The choice
The ordering state carries the *load* of its height, and of all heights so far. It is under the
header, opaque to venues, and comes second in a record, so the first slice of any answer holds a
certified bound on the rest. Results are at most three and a half times their batches (a posting of
two bytes that draws on a funder), so a record is at most five times its load. Pieces and manifests
are bounded by the genesis. No constant is left that a true answer could exceed.

A checkpoint is due whenever the total passes a multiple of 128 bytes times `checkpoint_transactions`:
about a gigabyte by default, and the same height everywhere. We tied it to that parameter to keep
one dial for "how much log between checkpoints".

## What is left
- A liar can still claim five times the size of a height that really is over 2 MiB, and send that
  much rubbish slowly. Long answers share 256 MiB, and are given room in a shuffled order. In the order
  of arrival, 49 liars with neighbouring ids would each have had a turn before any honest peer.
- A peer reads the whole height for each slice that it serves.
- What is logged and never ordered is in no total, so only the budgets on each peer bound it.
