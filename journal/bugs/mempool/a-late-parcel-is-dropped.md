# A fetched parcel that took over 4 s could be dropped

**State:** mended
**Cost:** none

## How it showed
[By reading](../../reviews/attacking-the-fetching.md#by-reading-only), and then in memory at 13 validators. A liar showed eight parcels to two honest validators, and had them ordered.
When an answer to a fetch took 3.9 s, everyone had executed them 4.5 s later. At 4 to 4.15 s that took over 7 s.
At seven longer delays, up to 8.3 s, it took no more than 0.7 s beyond the delay. No delay that was tried stopped the chain, though by reading one that was timed for each answer could.

## The cause
A request is given up on after 4 s, so that it can be made again. Until it had been, the answer counted as unasked for, and was not read.

## The fix
While a parcel is wanted, the validator remembers who was asked and has not answered, and reads one answer from each. Whom it asks, and when, is decided as before.

A parcel that is as slow on its first way, from its carrier, [is never ordered](slow-parcels-lapse.md). That is another bug.

## The test
`a_parcel_that_is_served_after_its_request_was_given_up_on_is_kept`, in `crates/validator/tests/validator/slow_parcels.rs`, fails without the fix.
A test in `crates/validator/src/data/parcels/fetch.rs` shows that a liar gets only one answer read for a request.
