# A net that was half paid out of order could not be finished

**State:** mended
**Cost:** none

## How it showed

An independent test of the fixes killed an `--unordered --in-parts` net midway, and repeated it without the flag. It got no answer.

## The cause

The journal had no receipt, so the client signed it again as one whole net, which a paid part made impossible.

## The fix

It is signed again as a whole only if the chain shows that none of it is paid. By reading, a new journal still needs `--in-parts` for such a net, which has not been tried.

## The test

`test_a_net_whose_second_part_was_paid_first_is_finished_without_the_flag` in `check/guards`.
