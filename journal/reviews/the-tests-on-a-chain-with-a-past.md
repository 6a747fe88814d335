# The existing tests, on a chain with a past

Of 70 bugs that independent tests found in `1e0b66df`, 44 needed a private chain, a decree or hundreds of callers. So the existing suites were run on [a chain with a past](../../docs/testing.md#a-chain-with-a-past), and each failure was read.
