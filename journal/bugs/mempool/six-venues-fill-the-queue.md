# Six hostile venues fill every queue, and shut out all the others

**State:** mended
**Cost:** memory: each venue can pass the queue's size by 256 KiB and one batch

## How it showed
An independent check ran four real validators of the default chain on `internet`, with mutual TLS and no liar.
Six venues handed each validator 16, 8, 4, 2, 1 and 1 batches, in that order, and did so again every 8 s.
Each batch had 1,024 amendments on alternating pages, so 5 kB weighed 1 MiB. It had a hold of 10 s and a deadline before that, so it was never carried.
That took 22 kB a second to each validator.

A seventh venue then got `retry_later` for 1,111 of 1,153 submissions. Its `tidewater submit` of one payment had taken 0.4 s. It now took 9.6 s, and the next had no receipt after 50 s.
`/health` answered 200 when it was asked. The machine was busy, so the times are rough.

## The cause
`Queue::submit` refuses a venue whose line weighs as much as is still free. So each of the six takes half of what is left, and the last takes the rest. With nothing free, even an empty line is refused.
The API's pools had [the same fault](D7-full-pool.md), and now assure each member a part. The queue did not.

## The fix
Each venue is assured 1/128 of the queue, however full it is.

## The test
`a_payment_is_taken_though_six_other_venues_have_filled_the_queue`, in `crates/validator/src/data/mempool/queue/tests.rs`, failed before it.
