# Cursors and `verify` believed a hand-over that had lost payments

**State:** partly mended
**Cost:** `epochs --json` takes up to 20 s longer, and grows by 64 bytes a height, or about 400 where no archive has the height or it is of protocol 9.

## How it showed

A review of the design found it. Old images went through a plain hand-over. A cursor that had read a later payment went on in silence, and a receipt of the lost side below the base verified.

## The cause

Nobody checked a hand-over's claim to give nothing up.

## The fix

`Chain::fate` holds a header against the base: its digest, its parent's and its position. One that contradicts a plain hand-over is a fork, for `verify` once its certificate holds. A cursor also compares its marks with the chain's own headers.

That left a lost receipt two or more heights below the base, which the base names only through hashes. So `tidewater epochs --json` also fetches the digests of the ended heights, with their proofs, and `--epochs` holds a receipt against those. It works for hand-overs of the earlier releases too, and no receipt changes.

## What is left

A file has only the last 32,768 ended heights, unless `--ancestry-from` asks for more: a year's would take some 20 GB. A validator's own `epochs.json` has none, and nobody has those that are pruned. A lost receipt of such a height still verifies. That takes a fork, and so more than `f` faults, which nobody has noticed.

1. The verifier has the genesis, the hand-overs and the receipt. The receipt's certificate is true on either side.
2. The base names that height only through `previous` and `history`. Both are hashes, with other inputs that the verifier lacks.
3. So it answers alike for this receipt and for one of the kept side that was saved before the hand-over.
4. That one is promised to verify. To call both unanchored would say of every saved receipt that it may have been given up, after each plain upgrade.

## The tests

The last two of `crates/cli/tests/following/cursors.rs`. The last is expected to fail.
