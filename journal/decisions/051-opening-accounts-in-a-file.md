# Opening accounts in a file

**State:** in force
**Area:** ledger
**Decision:** A genesis may name a CSV file of opening accounts by its BLAKE3 digest, so that no client reads them.
**Cost:** A checkpoint then holds every balance: 119 MB at 20 million.

## The problem
A genesis gave accounts as ranges that start alike, which suits a benchmark and no real chain. The [internal review](../README.md#reviews) of 4b490fc
wrote one with a million distinct balances: it took 2.8 GB to confirm and 31 s to load in Python, and every client loads
the genesis. We wanted 20 million to start a validator within a minute and 1 GB, and no client to read them.

## What the genesis names
| | |
| --- | --- |
| The state root at height 0 | Any file that gives the root would do. But members could check nothing without running the ledger, and a change to the tree would change the chain id. |
| A binary file, by digest | A quarter of the size, and nobody can read it or make it from a spreadsheet. |
| **A CSV file, by its plain BLAKE3** | It comes out of any database, a member can `grep` for its accounts, and `b3sum` confirms it. Parsing 500 MB is most of a first start, and the start is still far within the minute. |

We weighed these without building the rivals.

## Checkpoints
A snapshot gives each balance as its difference from the opening one. With a file, that would have meant a second copy of every
opening balance in memory, and a validator that cannot use a peer's checkpoint without the file. So listed accounts count as
starting empty, and the file is needed for height 0 alone. The price is a checkpoint that holds every balance: 119 MB.

## The memory was in the profiles
Balances were never the difficulty: they are an array. But profiles are kept as runs of like neighbours, at 48 bytes a run, and in a
real ledger neighbours differ, since each customer has one account of each asset. That is a run for every account, and by
arithmetic 960 MB before any balance. A page now keeps two bytes and a pointer for each run, and equal profiles are shared through a small
table. The roots and the snapshots' bytes are unchanged, and a page of one run is read as before.

A palette in each page would take four bytes a run. We did not build it: with 1,200 kinds of account in random order, most of a
page's 1,024 would still differ.

## Measured
Our own figures, one run each, of `journal/measurements/scripts/measure_opening.sh SHAPE`: one validator and 20 million distinct balances. The program was an
optimised build with assertions on, on a machine of 32 cores at a load of 25 to 50, with the file in the page cache.

| Shape | `genesis assemble` | Healthy from the file | From a checkpoint | Peak memory, the larger | Checkpoint |
| --- | --- | --- | --- | --- | --- |
| Each venue's accounts of an asset together | 12 s | 8.1 s | 0.5 s | 254 MB | 119 MB |
| 60 venues and 20 assets, at random | 13 s | 8.2 s | 4.5 s | 486 MB | 252 MB |
| The same, and every fourth has a funder of its own | 15 s | 10.8 s | 6.4 s | 801 MB | 271 MB |

Each profile that is like no other costs about 64 bytes. So a ledger in which half the accounts have a funder of their own would pass 1 GB, and
so would the last shape once a committee of 150 has added its 200 MB.

## Statements without the file
A statement must know who keeps each account that moves, and took that from the genesis's ranges, or else from one proved read for
each account. The review had already found that too slow for opened accounts. But such a proof carries the profiles of a whole
page, so both clients now keep the page's keepers: at most one read for 1,024 accounts, sixteen at a time.

## What is left
`export-accounts` replays from the genesis, at about half a microsecond a transaction. On an old chain it should start from a checkpoint.
The independent check refuses a genesis with such a file.
