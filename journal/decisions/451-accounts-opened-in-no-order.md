# Accounts that were opened in no order

**State:** in force
**Area:** ledger
**Decision:** The table of common profiles has 65,535 slots and takes a plain profile at first sight. A private chain's keepers are packed in bits. A checkpoint is decoded and hashed once.
**Cost:** The table may take 6 MB, where it took 4. A market with more kinds of profile than that still pays 48 bytes for each account of the others.

## The problem
Over years, each new account goes to any venue and any asset. With 2,000 venues and 20 assets, every account is then a run of its own, among 40,000 kinds. The table held 16,384.
Ten million such accounts took 499 MB and 3.8 s to start from a checkpoint, and on a private chain, which is the default, 570 MB and 6.4 s. The targets are 200 MB and 1 s, with no change to a root or a format.

## The floor
| For ten million accounts | MB | ms on one core |
| --- | ---: | ---: |
| Balances, with their tree: faulting them in, decoding 53 MB of integers, hashing | 107 | 150 |
| 15.3 bits to name each profile: decoding and hashing 80 MB | 19 | 100 |
| Reading the file, and its checksums | | 40 |
| The program, with 2,000 keys | 35 | 60 |
| **In all** | **161** | **350** |

## What each change gains
`journal/measurements/scripts/measure_opening.sh mixed 10000000 2000 private`. The steps were timed in the profile `checked` on a busy machine, so these are CPU seconds. Where changes came together, the split is by a profile's samples or by counting bytes.

| Change | Gains |
| --- | --- |
| A larger table, of one cache line for each entry | About 280 MB |
| Pages are built as their piece is checked. Only one that would be larger decoded waits encoded. | 80 MB at the peak, and one of two decodings |
| A page is hashed from the piece's own bytes, and its digest is kept. A shard is hashed once, and copied with its tree. | Both encodings of every page, and one of two hashings of everything |
| Keepers take 16 bits and not 32, and a venue's pages are bitmaps and not lists | About 55 MB |
| **Those four together** | **570 to 204 MB, and 6.2 to 0.93 s** |
| Keepers are read from an array of 4 bytes for each slot, not from the table's lines. Their pages have no header, which had put them in the allocator's next size. | 5 MB, and 0.13 s |
| Plain profiles are found by venue and asset, with no hashing | That lookup was 23% of the rest. |

[The figures on a quiet machine](../measurements/what-one-machine-serves.md) have the result.

Keepers also come in volumes of 32 pages now. The API holds a clone of the table, so every height that opened an account had copied a pointer for each page: 244,000 at national size.

**A false piece must change nothing,** and now it can add to the table before its digest is known. So the table is cut back to its length from before the piece.

**A restored root now rests on the pieces' digests,** where it had been computed again from what was built. So the tests' restores compare every account too.

**Wrong guesses.** The prototype only made the table four times as long. That left 241 MB and made the start slower, 5.9 s, since the time was in decoding twice and hashing a whole `Profile` for each account.
I also expected to need all cores. One is within twice the floor, so nothing was made parallel. At 250 million accounts that is about 15 s, and less than [the replay](450-checkpoints-by-the-states-size.md) that follows.

## `genesis assemble`
A private chain's openings were walked twice in the order of the venues, where each account misses the cache. They are now written once, on up to eight cores, while the salted file is checked, and a plain account is formatted with no allocation.
What remains is three passes of the CSV reader, at about 250 ns a line. The first could go if the ledger did not need the count of accounts in advance.

## What is left
- The tariff prices only profiles that are not common. So a venue can now reach 65,535 funders unpriced, where it could reach 16,384. Their balances are 4 MB of cache lines.
- A posting on a mixed page still makes three dependent trips to memory, of which one is prefetched. The lab has no such workload, so that is not measured.
