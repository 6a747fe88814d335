# Cursors and `verify` believed a hand-over that had lost payments

**State:** mended
**Cost:** `epochs --json` takes up to 20 s longer, and grows by 64 bytes a height, or about 400 where no archive has the height or it is of protocol 9. After a plain hand-over, a true receipt that nothing joins to the base says `anchored: false`.

## How it showed

A review of the design found it. Old images went through a plain hand-over. A cursor that had read a later payment went on in silence, and a receipt of the lost side below the base verified.

## The cause

Nobody checked a hand-over's claim to give nothing up.

## The fix

`Chain::fate` holds a header against the base: its digest, its parent's and its position. One that contradicts a plain hand-over is a fork, for `verify` once its certificate holds. A cursor also compares its marks with the chain's own headers.

That left a lost receipt two or more heights below the base, which the base names only through hashes. So `tidewater epochs --json` also fetches the digests of the ended heights, with their proofs, and `--epochs` holds a receipt against those. It works for hand-overs of the earlier releases too, and no receipt changes.

A file has only the last 32,768 ended heights by default, and nobody has those that are pruned. A lost receipt of any other height still said `anchored: true`, since nothing tells it from a true one. Now [both say `anchored: false`](../../decisions/225-marking-what-no-path-joins.md), and a receipt that is fetched after the hand-over carries its own path.

## The tests

The last two of `crates/cli/tests/following/cursors.rs`, and `ancestry.rs` beside it.
