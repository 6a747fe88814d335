# The shape of the state and its tree

**State:** in force
**Area:** ledger
**Decision:** Balances and profiles lie under separate trees, and profiles are kept in shared pages that are copied on write.
**Cost:** A page is hashed whole when one profile in it changes.

## The problem

The design's measurements put the state root at nine tenths of a block's work, and proposed a dense
array of whole accounts, 16 to a leaf, under a tree of arity 4. But an account here also has a funder
and a set of mandates, a genesis can give those to millions of accounts at once, and 150 validators
each hold a copy. So the questions were what goes in a leaf, how wide the tree is, and where the
rarely used fields live.

## Leaf and arity

BLAKE3's cost is the number of 64-byte compressions. I counted them, exactly, for the accounts named by
the first 200,000 transactions of `tidewater-lab generate standard DIR --seconds 25` (20,000,000
accounts), with a root after every block. These are counts, not timings: I built only the chosen shape.

| Leaf | Arity | Compressions a transaction, in blocks of 1,000 | 5,000 | 25,000 | Array and tree |
| --- | --- | --- | --- | --- | --- |
| 16 whole accounts of 16 bytes | 4 | 19.3 | 14.2 | 10.7 | 373 MB |
| 8 balances | 2 | 15.9 | 11.4 | 8.4 | 320 MB |
| 16 balances | 2 | 15.9 | 11.3 | 8.3 | 240 MB |
| 8 balances | 4 | 14.8 | 10.4 | 7.6 | 267 MB |
| **16 balances** | **4** | **14.8** | **10.3** | **7.5** | **213 MB** |
| 32 balances | 4 | 16.8 | 11.8 | 8.6 | 187 MB |
| 16 balances | 8 | 16.7 | 11.3 | 8.1 | 206 MB |
| 64 balances | 16 | 24.8 | 16.6 | 11.5 | 171 MB |

Taking everything but the balance out of the leaves saves a quarter of the hashing and 160 MB. Sixteen
balances at arity 4 is the cheapest shape, and makes leaves and nodes both 128 bytes, so one routine
hashes both, 16 at a time, straight from where they are stored.

Measured, the root of that shape takes about 205 ns a transaction in blocks of 5,000 on one thread
([execution.md](011-execution.md)). In a profile about two thirds of that is in BLAKE3's kernel, and most
of the rest is waiting for memory in spite of prefetching a group ahead.

## Profiles

An account's asset, keeper, funder and mandates are its *profile*, and have a tree of their own. A page
of 1,024 accounts is stored, and hashed, as its longest runs of equal profiles. That one choice gives:

- a canonical root, because a page has only one such form, whatever transactions led to it;
- almost no memory for a genesis range, because equal neighbouring pages are one allocation;
- a snapshot for the price of copying 20,000 pointers, because pages are copied on write. ([Later](../bugs/api/D3-quota-memory.md) it came to keep only the encoding of a page that changes.)

A table of interned profiles, with a 4-byte index beside each balance, would have spared a lookup. I
rejected it on paper: 80 MB more in each validator, and indexes that depend on history and so cannot be
hashed. The price of pages is that one whose accounts all differ takes a binary search to read, and is
hashed whole for one changed mandate.

## Growing, and snapshots

Address space for every account that the quotas allow is reserved at the start, so opening an account
moves nothing. An empty subtree's digest is defined as zeros so that untouched memory is already a
correct tree. I expected to need a shortcut for hashing a genesis whose leaves are all alike. It is
only 3.3 million compressions, so there is none.

A snapshot does not copy balances. Until its piece has been written, a shard remembers what each account
held before its first write, so the extra memory follows the accounts touched meanwhile and not the size
of the ledger. A piece lists differences from the genesis balances, which every validator has: an
account that was never touched costs nothing on disk or on the wire.

## A wrong guess in a test

I asserted that the proof of account 0 could not verify as a proof of account 16, and it did. The two
sibling leaves were equal, so it *was* the proof of account 16. The test now demands, for every leaf,
that the proof verifies exactly when it is that account's own, and then gives the true account.
