# Liars keep the request for the next height from the honest, which halts a chain that needs the asker

**State:** open
**Cost:** none yet

## How it showed
In random scripts by [an independent check](attacking-the-catching-up.md), with real validators in memory. One came back about 100 to 200 heights behind, and the honest had pruned most of those. Its answers were lost for 8 s.
The `f` liars had stopped signing. They claimed the heights, and dropped their links every 840 ms. With every honest link up, no height was made in 300 s.

The same script halted 10, 13 and 16 validators. It did not halt 22, 31 or 64, but its timing was not fitted to them.

## The cause
A checkpoint so near is taken only once peers say that they lack the *next* height. That request went to a liar while the honest were resting, and to a liar again whenever its link was dropped.
The honest were asked for later ranges, lacked those, and so rested again. Once a second more peers are sought for the next height, but only after the later ranges have taken every idle one.

## What is left
It needs the honest to have pruned heights among the last 256, so keep `retention_mb` [large enough](../docs/storage.md#retention). By reading, it ends when the liars are blocked.

A fix was tried, too late to be tested in full or attacked. In `ask_for_heights` it calls `insist` before `ask`, and `insist` begins its wait anew only if it found somebody to ask.
That ended all seven halts of the random scripts within 18 s, and the test's. But it began to insist one step late, which an existing test refused.
With `insist` called after `ask` as well, that test passed and another failed, `another_peer_is_asked_after_a_second…`.

## The test
`pruned::the_honest_are_asked_for_the_next_height_although_they_lack_later_ones` in `crates/validator/tests` is expected to fail.
