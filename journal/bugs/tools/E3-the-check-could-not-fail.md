# E3: The independent check passed runs that broke promises

**State:** mended
**Cost:** none

## How it showed
- With every read after a stall taken from one validator's record, the judge still said that it had caught up.
- Runs with cycles of 14 s, and with validators at 922 MB, would have passed, since it judged neither time nor memory.
- A run of `spoil` at 10 validators passed, and its liars had told no lie.
- Liars had no keys but their own, so the plots that sign an accomplice's twins were weaker than in the lab.
- The liars of `once.py`, `trade.py` and `recover.py` exited at once, for want of `--tally`, and nothing noticed.

## The cause
Catching up meant a read above the last *receipt*. A validator that stands for ever at an empty height has one. The rest was never asked for.

## The fix
- A validator has caught up when it serves the first height with a batch that was sent after the faults ended.
- `-longest-wait` bounds the time from the sending of a batch to the first receipt for it or any later one, while at most `f` fail.
  `-bound-memory` holds every honest process's peak, those that are killed included, to [the lab's bound](../../../docs/reference/lab.md).
  A machine that is short of CPU can break either by itself, so CI leaves them off. `-full` turns both on, and every run prints both figures.
- A run with liars fails if they told no lie. Each liar has its accomplices' keys. The Python scripts give theirs `--tally`.
- The schedule `lost-disks` wipes, damages and restores disks beside `f` liars, and `-liars-lead` makes the liars those who lead first.

## The test
`check/judge/limits_test.go`, and the forgeries for promises 23 and 24 in `check/judge/judge_test.go`. Each doctors a real record.

## What is left
The wait is the chain's, so a single unlucky venue may wait longer. One plot among several may still tell no lie, which the report shows and does not fail.
Of the Python scripts, only `once.py` counts its liars' lies.
Liars are chosen before the chain starts, so they are sure to lead only until its first leaders are replaced.
