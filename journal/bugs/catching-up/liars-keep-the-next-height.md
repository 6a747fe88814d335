# Liars keep the request for the next height from the honest, which halts a chain that needs the asker

**State:** mended
**Cost:** speed: in scripts of its earlier forms, an archive on a thin link in a stalled chain took 23 s and not 12, and catching up from a lone holder up to 47% longer

## How it showed
In random scripts by [an independent check](../../reviews/attacking-the-catching-up.md), with real validators in memory. One came back about 100 to 200 heights behind, and the honest had pruned most of those. Its answers were lost for 8 s.
The `f` liars had stopped signing. They claimed the heights, and dropped their links every 840 ms. With every honest link up, no height was made in 300 s.

The same script halted 10, 13 and 16 validators. It did not halt 22, 31 or 64, but its timing was not fitted to them.

## The cause
A checkpoint so near is taken only once peers say that they lack the *next* height. That request went to a liar while the honest were resting, and to a liar again whenever its link was dropped.
The honest were asked for later ranges, lacked those, and so rested again. Once a second more peers are sought for the next height, but only after the later ranges have taken every idle one.

## The fix
Once more peers have been sought for the next height, they are sought before the later ranges are handed out. The wait begins anew only if somebody was found to ask, so an honest peer is asked as soon as it has rested.
A first form of this ended all seven halts of the random scripts within 18 s, but changed what is asked for after one late answer, which an existing test refused. Those scripts were not kept.

A second check got round that. Liars that dropped their links every 1,080 ms, in step with the honest peers' rests, were the only idle peers whenever more were sought. That halted 4, 7, 10, 16 and 22 validators.
So later ranges now wait once the next height has been asked for more times than there are peers. With that, 59 scripts of 4 to 31 validators all went on within 12 s. Nobody else has attacked this second part.

## The test
`pruned::the_honest_are_asked_for_the_next_height_although_they_lack_later_ones`, in `crates/validator/tests`, fails without the fix.
`pruned::the_honest_are_asked_for_the_next_height_although_liars_keep_in_step_with_their_rests` fails without its second part.
