# A liar could keep a start from ending, by showing each new certificate

**State:** mended
**Cost:** none

## How it showed
In memory, with four validators. One came back after 5 s, 400 ms from the rest. A liar claimed no height until the last peer had linked, and then showed it every new certificate.
A minute later it had caught up, and was still `starting`. With 100 ms it got through in a pause between two heights.

## The cause
Once [one certificate had been far ahead](images-contradict-a-peer-without-vertices.md), the validator waited for every later one, however near. Each height that came began the 30 s again.

## The fix
A start takes one certificate from each peer that it asked. And it gives the long wait only to a height that was itself over 16 ahead, which [is now measured from its disk](../catching-up/liars-serve-all-but-the-last-heights.md).

## The test
`a_liar_that_shows_every_new_certificate…` in `crates/validator/tests/validator/backups.rs` fails without the fix.
