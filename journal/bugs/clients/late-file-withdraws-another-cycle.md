# A wrong file with a past cut-off withdrew the cycle that had its id

**State:** mended
**Cost:** a journal that has been given a cut-off is of version 5

## How it showed

An independent test of the clients found it by reading. One machine had half paid an id. Another sent a different cycle under it, with a cut-off that had passed. It was told `id_reused`, but the rest of the first cycle had been withdrawn for good.

## The cause

A late cycle ended its id whoever had begun it. The journal also kept a cut-off for the id and not for the cycle, so the right file then inherited the wrong one's.

## The fix

The withdrawal for a cut-off fails as `id_reused` if the leaf shows another cycle. It is signed under the digest in that same leaf, so the ledger refuses it if another begins meanwhile. The journal keeps each cut-off with its cycle's digest. It first went by what had been signed, and an independent test showed that an outage leaves nothing signed. Another showed that a cut-off of `402024df`, which names no cycle, passed to any file once its own was forgotten. It now stays with the forgotten one.

## The test

`another_cycle_with_a_past_cut_off_leaves_a_half_paid_one_alone` and the test after it, in `crates/node/tests/api/paying_once.rs`.
`an_earlier_releases_cut_off_stays_with_a_cycle_that_was_forgotten` in `crates/client/src/journal/tests.rs`.
