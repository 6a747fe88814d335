# A net that was half paid out of order could not be finished

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes killed an `--unordered --in-parts` net midway, and repeated it without the flag. It got no answer.

## The cause

The journal had no receipt, so the client signed it again as one whole net, which a paid part made impossible.

## The fix

It is signed again as a whole only if the chain shows that none of it is paid.

That was not enough. A second test found the same wait with a new journal, with an ordered repeat, and after any whole signing. So a call that waits for a
whole net now reads the leaf every 3 s, and unties the slices once one has been paid ahead of an earlier one.

That first took any used nonce for a paid part, so a stray batch had half a net paid. The leaf must now show this cycle's digest, and a stray batch is `stranded`.

## The test

`test_a_net_whose_second_part_was_paid_first_is_finished_without_the_flag` in `check/guards`.
