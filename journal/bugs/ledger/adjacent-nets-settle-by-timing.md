# One file of adjacent nets settles or fails by timing

**State:** mended in protocol 13. A chain of 12 has it until it is raised
**Cost:** protocol 13. Adjacent `net` lines are never netted as one there, so trades that need each other must be sent with `--net`

## How it showed
A comparison of the manuals found it. An independent test then sent one file of two nets from the same balances, on a healthy chain. It failed in 3 tries of 96.

## The cause
Chained nets were netted together if they committed in one height. That rule is older than slices, which say so in the batch.

## The fix
From 13 only the slices of one net join. At first that broke [`--in-parts`](../clients/parts-of-a-cycle-that-fits.md) and [a balance in the books](../books/adjacent-nets-shared-a-balance.md).

## The test
In `crates/ledger/tests/ledger/protocol_13.rs`, the scene `adjacent_nets_settle_alike_in_one_height_or_two` holds on 13, and fails on 12.
