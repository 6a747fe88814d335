# One liar that held all the history kept an archive behind for ever

**State:** mended
**Cost:** an archive that is behind may fetch a slice twice

## How it showed
In a script of one archive among 150, where one honest peer and one liar held what it lacked. The liar served distant heights at once, and the next one alone after 950 ms.
The archive gained under one height a second, where the chain makes nine.

## The cause
[An archive prefers peers whose answers are full](liars-keep-an-archive-behind.md), and the distant ones were. They also filled its memory, so that it asked only for the next height, and asked the liar.

## The fix
From 256 heights behind, one peer, the *lead*, is always asked for a whole slice from the first missing height on. It stays the lead only while it delivers 1.3 MB/s, and then the next in turn has the place.
So an honest holder gets it within one round of the committee. Seven ways of lying, by 1, 2 and 49 liars, now leave 14 heights a second or more.

## The test
`an_archive_gains_on_the_chain_beside_a_liar_that_holds_everything`, in `finality/catch_up/tests/pace.rs`.
