# A quicker indexer

**State:** in force
**Area:** clients
**Decision:** SQLite takes transactions one row at a time, and a period in one commit.
**Cost:** SQLite is compiled for speed, which adds to a build. The target of 300,000 a second is missed.

## The problem
`index` entered about 100,000 transactions a second, so books of every venue would fall behind a national market for good. Two fifths of its time was the kernel's.

## Measured
`journal/measurements/scripts/time_index.sh` has 3.6 million trades over a million accounts. Each has a random reference, which is the worst case for their index.
These are three alternating runs on a quiet AMD EPYC, which waited under 0.1 s for its host.

| | Seconds | Of CPU: its own, and the kernel's | A second |
| --- | --- | --- | ---: |
| `a1618bbc` | 41.6, 39.2, 39.3 | 23.7 and 15.7 | 92,000 |
| Now | 18.5, 17.4, 18.7 | 17.4 and 2.0 | 195,000 |
| And [with the log copied on another thread](../set-aside/copying-the-log-aside.patch) | 18.1, 17.6, 17.4 | 17.5 and 1.9 | 205,000 |

Each change was tried in turn on half as many trades, once, on a busy machine:

| Change | Seconds |
| --- | ---: |
| None | 18.3 |
| A period in one commit, and SQLite compiled for speed and without its lock on allocations | 16.8 |
| And pages of 64 KiB, or a shorter log. Neither was kept. | 17.8, 17.1 |
| And SQLite's temporary files in memory. Not kept. | 14.1 |
| **Or transactions one row at a time** | **9.2, 11.2** |

## What we got wrong
We took the kernel's time for the write-ahead log, and moved its copying to another thread. That gained nothing. `strace` then showed millions of writes to a temporary file.
A comment said that `OR FAIL` spares SQLite its journal for undoing a statement. That is untrue of a table whose key is the row's id, and each of 64 rows touched another page of the references' index. So each transaction copied 16 KiB.

## What stands in the way
One thread adds five rows to B-trees for each trade. SQLite has about two thirds of that thread's time, which alone would allow 300,000 a second, and making the rows has most of the rest.
So the next step seemed to be to make rows on a thread of their own, but [a profile says otherwise](../measurements/what-stands-in-the-way.md#the-indexer). Beyond that, books must be split by venue, which `--venue` already does.
