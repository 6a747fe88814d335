# D2: One or two venues made everyone wait for seconds, by amendments that changed nothing

**State:** mended
**Cost:** protocol: amendments in random order weigh 1,046 and not 22, so 1,024 of them fill a parcel; sorted by account they weigh as before

## How it showed
In each round a venue sent `restrict … none` for one of its accounts in each page, within the rate limit. With 20 million accounts, an honest
venue's median wait went from 0.28 s to 3.5 s, and with two such venues to 11 s.

## The cause
An amendment weighed 22, which stands for 0.3 µs. But its page of 1,024 profiles is hashed again, in 10 to 60 µs on one thread. Every bound on
execution's backlog is in weight.

## The fix
A batch weighs 1,024 more each time that its amendments turn to another page, up to a parcel's weight. Skipping amendments that change nothing
would not do, since a venue can as well switch a restriction on and off. The first attack now gives a median of 0.39 s.

The second was run again on a real validator, with 20 million accounts, rounds of 110 ms and two hostile venues for 60 s. The median went from 0.29 s to 0.41 s, and the longest wait was 0.85 s.
Its genesis had to name the `open_quota` of 1,000,000, which [is no longer the default](../api/D3-quota-memory.md).

## The test
`amendments_weigh_about_as_much_as_the_pages_that_they_have_hashed_again`, in `crates/validator/src/data/parcels/tests.rs`.

## What is left
The weight is that of an ordinary page. One whose profiles all differ costs about four times as much, and one full of meters seven times. Two
venues with such pages kept execution 60% busy. A page with [many meters on each account](../../reviews/attacking-the-fixes-against-exhaustion.md#what-honest-users-pay) costs more still, within the quota. A higher weight would not fit a full batch into a parcel.
