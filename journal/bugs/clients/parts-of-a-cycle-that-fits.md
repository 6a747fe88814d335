# On protocol 13, `--in-parts` failed trades of a cycle that fits one net

**State:** mended. A client of `1e0b66df` keeps it on a raised chain
**Cost:** A cycle that is too large for one net still goes in parts of at most 8,192 trades, which on 13 never join

## How it showed
An independent test of the upgrade sent 9,000 trades that net to nothing, with `--net --in-parts`. None failed on 12, and 1,616 after the raise.

## The cause
With the flag a client signed no slices, even if they would fit. Protocol 12 hid that, since it joined the chained nets of one height.

## The fix
The flag counts only for a cycle that is too large. That is one function, which the commands, the gateway and both libraries pass through.

A larger cycle could go as several whole nets of 64 slices, which would fail fewer trades. That was not built: validators keep only 20 MiB of one venue's nets waiting, so it needs a test of its own under load.

## The test
`a_cycle_that_fits_one_net_is_one_though_it_may_go_in_parts`, among the tests of the commands. Four tests had used the flag to get an earlier release's signing of a small cycle. They now sign the same batches as separate nets.
