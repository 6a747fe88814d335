# One venue could keep standbys from ever carrying another's batch

**State:** gone, with [the rests](../../decisions/320-standbys-wait-for-a-busy-committee.md) and their test
**Cost:** none

## How it showed
In a script of one standby's queue, on a chain with 4 MiB under way. An honest venue's batch was not carried in 1,000 rounds. It was not played on a whole chain.

1. A liar sits on the batch. While that liar is up, the venue sends the batch to others only as standbys.
2. A hostile venue that has had less carried hands the standby a batch with the shortest hold, which is due when its [rest](H13-overload-collapses.md) ends.
3. That batch goes first, and uses up the uplink. A liar copies it, so the next rest begins before the next parcel.

## The cause
The fix for H13 promised one parcel between two rests, and not what is in it. Fair queueing did not help, since one batch in 16 rounds is too little for the hostile venue to lose its place.

## The fix
No rest holds back a batch that came 32 rounds ago or more.

## The test
`one_venues_needless_copies_do_not_keep_a_standby_from_anothers_batch`, beside the queue. The simulator's overloads of 30 s, at 7 and 13 validators, commit exactly what they did before. Real processes were not run again.

Rounds are slow in an overload, so few batches wait for 32 of them in 30 s. An independent check therefore ran the seven for 150 s, offered 120,000 tx/s, with two seeds. In the last 15 s they committed 47,000 and 40,000 with this fix,
and 35,000 and 49,000 without. Copies for each were 0.15 and 0.18, against 0.15 and 0.15.
