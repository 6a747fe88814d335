# D3: The default quota let nine venues take every validator past 2 GB

**State:** partly mended
**Cost:** protocol: a genesis that names no `open_quota` gives each venue 100,000 numbers, and not 1,000,000

## How it showed
Each of ten venues spent its quota on meters. A validator went from 236 MB to 2,364 MB in 39 s. Meters are never removed, so a restart does not help.

## The cause
A meter costs about 210 bytes, and an account with a profile of its own 175. Sixty default quotas came to 13 GB.

## The fix
The default quota is a tenth of what it was, so sixty come to 1.3 GB. [The guide](../docs/operations.md#sizes) gives the price of a larger one.
The same ten venues now take a validator to 527 MB. The lab's workloads keep the old default, since their outcomes depend on it.

## The test
`sixty_venues_that_spend_the_default_quota_on_meters_fit_a_validator`, in `crates/executor/tests/memory.rs`, counts at the allocator.

## What is left
No quota covers the accounts of the genesis. If their keepers give each of 20 million a different funder, that takes 3.5 GB, and one venue of
sixty can add 58 MB. `twenty_million_accounts_that_all_differ_fit_a_validator` shows it, and is expected to fail.

Each distinct profile is an allocation of its own, with a second for its encoding. By arithmetic, dropping the second would leave about 1.5 GB, which is still
too much, and make [a page 3 to 6 times as dear to hash](bug-D2-amendment-flood.md). The cure is to keep a page as its encoded bytes. That changes how
every transfer reads a profile, and has not been tried.
