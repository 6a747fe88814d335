# Liars that served one height at a time kept an archive behind for ever

**State:** mended
**Cost:** none

## How it showed
An attack on [the fix for archives](B9-archive-never-catches-up.md), which caused it. In a test of one archive among 150, the 49 peers that it asked first served distant heights in full,
and the near ones singly, after 900 ms. It gained 271 heights in two minutes, in which the chain makes over 1,000. A hundred honest peers held everything.

## The cause
An archive asks first those whose last answer had any true height. It has 16 requests under way, so the liars alone could take them all, and nobody else was asked.

## The fix
A peer keeps that place only with a full answer: all that was asked, or half a slice. The last such peer keeps it anyway, since an honest answer is short too if a large height comes next.

## The test
`an_archive_is_not_kept_to_liars_that_serve_it_one_height_at_a_time`, beside `catch_up`, is the case above.
