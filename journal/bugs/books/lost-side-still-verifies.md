# Cursors and `verify` believed a hand-over that had lost payments

**State:** partly mended
**Cost:** None.

## How it showed

A review of the design found it. Old images went through a plain hand-over. A cursor that had read a later payment went on in silence, and a receipt of the lost side below the base verified.

## The cause

Nobody checked a hand-over's claim to give nothing up.

## The fix

`Chain::fate` holds a header against the base: its digest, its parent's and its position. One that contradicts a plain hand-over is a fork, for `verify` once its certificate holds. A cursor also compares its marks with the chain's own headers.

## What is left

Offline, a lost receipt still verifies if it is two or more heights below the base, and the kept side has reached its position. That takes a fork, and so more than `f` faults, which nobody has noticed.

1. The verifier has the genesis, the hand-overs and the receipt. The receipt's certificate is true on either side.
2. The base names that height only through `previous` and `history`. Both are hashes, with other inputs that the verifier lacks.
3. So it answers alike for this receipt and for one of the kept side that was saved before the hand-over.
4. That one is promised to verify. To call both unanchored would say of every saved receipt that it may have been given up, after each plain upgrade.

Receipts that are saved after the hand-over could carry a path. That changes nothing here, since whoever shows a lost receipt shows one with none. An independent review found this sound for today's formats. A file beside the hand-over could give the verifier every header's digest, at 32 bytes a height, so a fix is costly and not impossible. With a network, `nonce` compares the header itself.

## The tests

`crates/cli/tests/following/cursors.rs`. The last is expected to fail.
