# `books verify` hung on a pruned chain while one validator was down

**State:** mended
**Cost:** Each step of the search asks every validator. If pruning overtakes it, it passes over a few heights that are still held, and counts them among those not verified.

## How it showed
An independent test of the mends stopped one of four validators that kept 1 MB. `verify` gave no answer in 60 s, where the last release took 0.3 s. Reading the log again had brought this.

## The cause
It bisected for the first height that is held with ordinary reads, of which each refusal waits 5 s for a possible archive. By the end that height was pruned too, and it began again.

## The fix
The log's own refusal has already waited for an archive, so the search gives the rest 250 ms once a quorum lacks a height. Each time that pruning overtakes it, it begins twice as far above the edge.

## The test
`verify_overtakes_pruning_although_a_validator_is_down`, in `crates/cli/tests/cli/following/books.rs`.

With one down, the first case now answers in 7 to 13 s. With one paused it took 12 to 24 s, which is longer than that chain kept a height, so two runs of three compared no past row, and said so.
