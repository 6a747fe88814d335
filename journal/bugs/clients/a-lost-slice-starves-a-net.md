# On a slow uplink, one lost slice kept a net from committing

**State:** mended
**Cost:** One more round trip before a slice is uploaded again over a thin uplink.

## How it showed
An independent test cut a link of 1 Mbit/s for 35 s during a net of 40 slices. It was still unpaid after 12 uploads.

## The cause
The client could not tell which slices the validators lacked, so it copied all of them in no order. The net was let go before the right one came.

## The fix
`/v1/answers` says `gathered` of a slice that waits, and the client asks before each copy. A liar that says so falsely only wastes its own turn, since the next recipient is asked afresh. On a private chain a venue may ask of its own batches, whose timing shows nothing of another's. The same test then took 146 s and 1.3 uploads, in one run.

At first, a slice whose copy was lost too waited about 12 s for the next. The ledger could let the net go meanwhile, and the test below came to fail in five runs of five. A request that finds a recent copy now asks again when that has had its 4 s.

## The test
`only_the_lost_slice_of_a_net_is_uploaded_again`, in `crates/node/tests/node/api/uplink.rs`.
