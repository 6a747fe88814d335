# Liars kept a returning validator from asking honest peers for a height, and so halted the heights

**State:** mended
**Cost:** while the next height does not come, a peer that has pruned it is asked again every 10 s

## How it showed
In a script at 64 validators with default settings. For 8 s the honest validators' signatures reached only one of them, which had missed some rounds. It asked each for the next height, and each said truly that it lacked it.
That validator was then away for 70 heights, and the 21 liars stopped signing, so the chain needed it.

One liar at a time claimed the height, and gave a false answer after 0.8 s. With every link up, no height was made in 300 s. It takes no twin and no exact timing. By arithmetic it takes about 11 liars, since each then rests for 10 s, or two that drop their links.

## The cause
A peer claims a height when it has executed the next, and serves it only once it is certified. "Not held" was taken to mean pruned, for as long as that height was wanted.
Such a peer was asked again only when no request was under way and no other peer could be asked, and liars chose whether that was so. A later checkpoint would have ended it, but the stopped chain made none.

## The fix
Those words count for 10 s. After that the peer is among those who are asked, twice as many each time, until the height comes.

## The test
`lacking::a_peer_that_once_lacked_a_height_is_asked_for_it_again` in `crates/validator/tests` fails without the fix.
