# An answer that was out of date got convicts cited, with only `f` faulty

**State:** mended
**Cost:** none

## How it showed
In memory, in [an attack on rule 7](../../reviews/attacking-convicts-waits-and-drips.md), with one convict of four and the rest stuck for 15 s. An honest validator cited the convict in two cases.

1. A peer had said that it had lost its disk, and their link had then gone. It had recovered some 300 rounds before the link came back.
2. An intact peer's answer, that it was starting, came after vertices that it had signed since. The test injects that answer. The two go in different lanes.

Rule 1, on which the bounds within `f` faults rest, was so broken. No harm was seen: with a light convict the chain resumed as quickly either way, in 0.9 and 1.4 s. A heavy one was not tried.

## The cause
A peer counted as lost until its next answer. A new link counted at once, a round trip before that answer. And any vertex later than the one in an answer was taken for one that the peer had forgotten.

## The fix
A new link clears the mark. A vertex with the salt of the peer's present start is no sign of a loss.

By reading, a true answer can still be out of date on a link that stays up, until the next, which is asked for each second. That was not seen, and could only change which parents are chosen.

## The test
`a_disk_that_was_lost_long_ago…` and `an_answer_that_was_overtaken…` in `crates/validator/tests/validator/lost_disk.rs` fail without the fix.

A first form of the fix also stopped asking such a peer again. With it `commits_agree_under_collection_with_twins…` met no indirect anchor on its three seeds, and so failed. It is asked again as before, and that test is unchanged.
