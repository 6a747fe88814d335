# Lapsed copies of a slow parcel filled the link, so no copy came in time

**State:** mended
**Cost:** after parcels have been lost for minutes, a carrier's next can wait for up to 4,096 rounds, and not 1,544

## How it showed
An independent test of the core let each of four validators take full-size packets at only 16 kB/s. A batch of 76 kB, which needs 5 s, was unpaid after 300 s.

## The cause
[The first fix](slow-parcels-lapse.md) searched for the lead that suits a fixed delay. But each lapse queued another copy behind the stale ones, so the delay grew with the search. And a parcel that came too early was dropped, so a lead had to be right to within 40 rounds.

## The fix
A link drops a lapsed parcel that it has not begun to send. A validator keeps an early parcel of a carrier whose last came late, within the same bound as its other unchecked ones. Any lead that is long enough then works, so far leads double.

Keeping every early parcel was tried first. It broke the rule that nothing is taken unasked from far ahead.

## The test
`a_batch_is_ordered_through_a_link_that_its_copies_fill`, in `crates/validator/tests/validator/slow_parcels.rs`, now takes 26 s of the 200 in which it had failed. The transport has `a_withdrawn_message_arrives_only_if_it_had_begun`.
