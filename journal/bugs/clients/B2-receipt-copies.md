# B2: One request of 900 kB killed a validator

**State:** mended
**Cost:** a batch whose answer would pass its caller's share of memory is answered `pending`, and must be sent again

## How it showed
A venue committed five `settle`s of 16,383 draws each, whose receipt is 330 kB. It then sent a `noop` with the same nonce 8,192 times in one request.
Each was `superseded`, with its own copy of that receipt. All four validators died at 2 GiB, one after another.

While mending it we found another way: 2,000 lookups of that receipt at once, in JSON, took a validator from 60 MB to 376.
An independent check found a third: 2,000 reads in JSON of a venue that has 4,000 runs of nonces took one from 43 MB to 336. An account's page of profiles was as free.

## The cause
A request's allowance for other batches' receipts counted outcomes, here 5, and not bytes. More widely, answers were charged to their caller only once they were all in a response.
Until then a batch's own receipt cost nothing, though it can be many times the batch, and so did the certificate of each height that was asked for.

## The fix
The allowance counts bytes. And past a request's first 16 KiB, every answer of any kind is charged to its caller's share of the memory for responses as it is made
(`crates/api/src/allowance.rs`). One that does not fit is `pending`, which the libraries send again. A large answer to a read is charged in the same way while it waits to be written in JSON, or gets `retry_later`. Those lookups then gave 142 MB, the reads of nonces 96, and the first case 67.

## The test
In `crates/node/tests/api/bounds.rs`: `small_batches_cannot_each_draw_a_copy_of_a_receipt_of_few_outcomes_and_many_draws` got 256 copies before the fix, and
`a_batchs_own_receipts_stop_at_its_callers_share_of_the_memory` got a response of 41 MB. `reads_of_many_runs_of_nonces_stop_at_their_callers_share_of_the_memory` is for the third way. For lookups, `large_answers_that_wait_to_be_written_stop_at_their_callers_share_of_the_memory` in `crates/api/src/extract.rs`.
