# After minutes of lockstep, the words that a round needed waited behind all the older ones

**State:** mended
**Cost:** in a stall the older words are repeated half as fast

## How it showed
By reading, in an attack on [lockstep](B4-halt-after-an-absence.md), and then in a test of one validator. No liar in the simulator has been seen to gain by it.

## The cause
A validator that comes back drops the echoes and vouches of rounds that are over 16 ahead of its graph. If it then needs them to cite a quorum, and the liars are silent, everyone
waits until a quorum has repeated them. Each peer repeated all its words to one validator after another, at 2 MiB a second.

That was 400 kB for each validator at the most. But lockstep echoes every vertex and collects nothing, so after ten minutes at 150 it is 2.4 MB, and a turn comes once in 150 s.

## The fix
The words of the last two rounds have a turn of their own, with half of the 2 MiB. At 150 they are 38 kB however long the stall, and reach everyone within 6 s.

## The test
`bounded::the_words_of_the_last_rounds_do_not_wait_behind_those_of_a_long_stall`.
