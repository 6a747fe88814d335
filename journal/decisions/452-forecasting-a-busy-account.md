# Forecasting a busy account

**State:** in force
**Area:** ledger
**Decision:** An account that spoils 16 guesses in one window is followed: each run works out its balance from the earlier runs' postings on it. A header's other digests are made beside the root, by the same threads.
**Cost:** One more pass over a window's postings while any account is followed. At most 64 are.

## The problem
On eight threads `short-maker` was 1.9 times the reference, where 2.2 is wanted, and `standard` 2.6 to 3.2, where 3 is. In `short-maker` 95% of the transactions ran in order, since every failure names its exact shortfall,
and that depends on all that came before. On both, one thread hashed the results and the body after the root, and on a private chain made the views.

## The floor
The reference takes about 125 ns to execute a transaction and 265 for the root and the header. Of those, 190 are BLAKE3 on eight lanes, at about 28 ns for each of seven cells, and no other hash would give the same roots.
An eighth of it all is 49 ns. But a line takes 130 to 340 ns from one core to another here, and each balance moves twice: to the thread that guesses, and back to its partition.
[A trial that read no balance at all](117-guessing-that-a-credit-covers-it.md) reached 4.0 times. That is the bound for this design.

## The options for `short-maker`
| Option | Result |
| --- | --- |
| [Screen, and apply in order](343-screening-side-by-side.md), as before | 98 ns to execute |
| Never give up on repair | Tried before: 1.4 times, since a second execution costs 700 ns. |
| Let partitions apply the accounts that are sure to hold, and one thread decide the rest | Not built. Two fifths of the transactions would still pass through one thread, and it is a third executor. |
| **Guess better** | 72 to 78 ns, where `standard` takes 65 to 73. One transaction in a hundred runs twice, and 2.4% finish serially. |

A maker's balance is hard to guess from the state, and easy from its own postings: a debit goes through if it is covered, and the other legs nearly always hold. Adding up 1,500 such steps takes a few µs, so every thread
adds up all that precede its run, and the threads meet no more often than before. The forecast only changes what is guessed. Validation and repair are as they were, so a wrong one costs time and nothing else.

It does not foresee a failure on another leg, a sweep into the account, or a draw on it as a funder. One of those spoils every later exact read in the window. If that is common, the executor rests as it always did.

## The header's digests
The first thread offers its shards to the others, makes the views, the results' tree and the body's outline, and then joins in. The last does the same with the trees of profiles and venues. Work stealing evens that out.
The undo log's tables are no longer read back from other cores.

These were measured only together. The root and the header take 54 to 59 ns on eight threads. Before, the root took 52 to 66, and the rest of the header came on top.
On a private chain the views take about 150 ns on one thread, so beyond four threads they bound a height. They could be cut by ranges of batches, but a huge view would then be held whole.

## Smaller changes
None of these was timed by itself. The shares are of an overloaded validator's CPU before the change.

| Change | Aimed at |
| --- | --- |
| A `settle` is decoded in line, and checked in one pass. The closure that decoded it had not been inlined. | 19% |
| A uniform page's profile is found through two bytes for each page, and no pointer. | 2.8% |
| The body is hashed through one chunk's buffer, and not copied whole. | About 2% |
| An account is no longer followed after a window without it. At first one credit line made all later windows pay. | A few ns |

## What `exec` times
It had its own copy of a validator's steps. Both sides now run `Execution::run`, the validator's own job, and their headers are compared. So it also times the gathering of early batches, the views, and the batches' fates.
It leaves out checkpoints. `root_ns` now includes the views.

## What stands in the way of more
In a profile on eight threads, the first thread waits for the others for about a quarter of the time, and repair takes a further 6 to 8 ns. The maker's partition has nearly twice the versions of the others, and a partition cannot be shared.
With `--pause-ms 2`, where the workers sleep between blocks as they do in a validator, the gain is only 1.7 to 2.1. [The measurements](../measurements/what-one-machine-serves.md) have all the runs.
