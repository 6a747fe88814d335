# A large cycle on a thin uplink was part paid, and then stopped

**State:** mended
**Cost:** on a thin uplink a large cycle has no standbys, so a carrier that sits on it costs 2 s for each part

## How it showed

At 10 Mbit/s, on a healthy chain, 14,912 of a million payments were made in 330 s, and none in the last 300. Nothing was paid twice.

## The cause

The client dated every batch 20 s ahead, and sent every part at once, five times over. They shared the uplink, and timed out or expired together.
It held back only when validators said to retry, which they never do when the narrow place is the venue's own link.

## The fix

[A window](../../decisions/086-a-window-for-the-venue.md) of bytes under way. A batch that has waited is dated again when it leaves.

## The test

`crates/node/tests/api/uplink.rs` sends a cycle through a relay of 4 Mbit/s, ordered and not. One copy takes longer than its batches live. A small cycle must pass it.
