# Asking for an old net stalled its venue for 10 s

**State:** mended
**Cost:** none

## How it showed
An independent test repeated a net of 28,000 trades after a hand-over. The venue's new payments then waited 7 to 10 s.

## The cause
A page of history was charged as if each of its 256 heights were as heavy as the one that was asked for.

## The fix
Each height that is read is charged its own weight. The same test's longest wait was then 0.4 s, in one run.

## The test
`crates/hand-over/tests/hand_over/paths.rs` holds a page's cost against its one heavy height.
