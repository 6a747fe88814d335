# The libraries' `withdraw` repeated a withdrawal that retired keys had forged

**State:** mended
**Cost:** With no quorum in reach, a call that meets a withdrawal asks all validators once more, and the id stays unfinished. If keys then retire and its height is pruned before it is repeated, a true withdrawal stays marked, and the libraries' `withdraw` says `used_before`.

## How it showed

By a review of [the mend that lets `withdraw` repeat its answer](a-withdrawn-id-became-used-before.md), and then against stand-in validators. A venue was cut off with holders of an old epoch's keys, who certified its withdrawal. The chain had paid the id, unseated a validator, and pruned those heights. Back on the chain, `withdraw` returned an empty list, which means that nothing was paid.

## The cause

The journal's word counts for a receipt that can no longer be anchored, if the chain shows its nonces used. Only the plain `withdraw` kept a doubted one out. The marked one, `paid`, and a cycle that had missed its cut-off all wrote it.

## The fix

The one function that finishes an id does so on a withdrawal only once a quorum has confirmed the epoch, and the header has any anchor that it needs. Otherwise the journal keeps the receipts as it does those of a partly paid id. The three answers that have no place for a mark, which are `withdraw`, `unpaid` and `too_late`, make the same check for an id that is not finished. At first `withdraw` skipped it for an id that was partly paid, as an independent review found.

To leave the receipt out was the first idea. But the journal would then forget that the venue had withdrawn, and a `resume` could pay the cycle. No format changes, so what an earlier program has written is still believed.

## The tests

`a_withdrawal_that_retired_keys_forged_never_becomes_the_journals_word` and the two after it, in `crates/cli/tests/cli/following/leases.rs`.
