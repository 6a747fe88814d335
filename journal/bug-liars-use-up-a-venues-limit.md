# Liars that hold many of a venue's batches can use up its rate limit

**State:** partly mended
**Cost:** all carriers together may send one `venue_window_mb` of a venue's in 64 rounds although it is over its limit

## How it showed
In a script at 64 validators with default settings. Liars held 400 small batches of a venue. They showed an honest carrier ten in each round, one to a parcel, and again when those had lapsed. Nobody else saw them, so none was ordered.
That carrier then took one more batch of the venue's, and did not carry it in 200 rounds. By reading, they can do so at every honest validator at once, with different parcels for each.

## The cause
[The rate limiter](../docs/protocol.md#the-rate-limiter) counts a batch from when it is first seen in a parcel, and a parcel as at least 32 KiB. A lapse makes it unseen again.
So liars that hold a limit's worth of live batches keep the venue at its limit without ever delivering one. On an idle chain that is 8 MiB, or 256 batches. A venue hands most batches to some liar, so a backlog gives them that.

## The fix
[A batch that has waited for 64 rounds is forced](bug-a-standbys-wait-never-ends.md#the-fix), whatever the limiter says. So none stays out for ever.

## What is left
The venue then has one batch carried in 64 rounds by each honest validator that holds some, until the liars' batches are ordered or expire. Most of a busy venue's would expire first.

Not counting others' unordered parcels after a lapse would end that. It was not built: it loosens the limit in an overload, when honest parcels lapse, and lets one liar loosen it for a hostile venue. It needs measuring on real processes.

## The test
`hogging::liars_that_use_up_a_venues_limit_do_not_keep_its_batch_out_for_ever` in `crates/validator/tests` fails without the fix. `nor_do_they_slow_it_to_a_trickle` is expected to fail. Both have 31 validators.
