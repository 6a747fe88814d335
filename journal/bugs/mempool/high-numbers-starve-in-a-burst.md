# In a burst of many venues, those with high numbers got nothing ordered

**State:** mended
**Cost:** availability: beside hundreds of long lines, a batch that only forcing can move waits its turn among them, and not just 64 rounds

## How it showed
In an independent test of the limits, 600 honest venues each sent 1.5 MB to four validators at once. Venue 600 paid a line a second, and none of those committed for 25 to 27 s, while the chain made 500 heights. For 15 s no venue above 490 had anything carried. As venue 0 it waited up to 13 s.

## The cause
A line whose oldest batch has waited 64 rounds has that batch forced. Forced batches went first, and ties went by the venue's number. That was limited for each venue, and not for all together. So with hundreds of long lines they filled every parcel, the fair order was never reached, and the low numbers were forced again before the high ones had had a turn.

## The fix
Forced batches go in the order in which they began to wait, and every tie goes by arrival. They may be a quarter of what the carrier has under way, and one is always allowed. A bound on each parcel would not do, since a full carrier's parcel often holds one batch. A batch for which that leaves no room takes its fair turn, and its hold does not start again.

A first try also allowed a quarter of what execution has room for. That is far more than a carrier's window or uplink takes, and in the test the small venue still waited 173 rounds.

A forced batch also keeps to its sort's turn now. Otherwise one would have begun every parcel, and kept out batches of any other sort.

## The second fix
Among equal venues the fair order was still a lottery once their past had faded, which takes about 2.6 s. In the test, where a turn comes every 150 rounds, each venue had 3 to 6.

A line now keeps its lead over the line that has had the least, of those that had to wait. That does not fade, and counts in the fair order and among forced batches. It is at most 256 KiB, so that one line which is held back for long does not put all the others behind each newcomer.

That made the crowd even, but the small venue then waited 6 rounds, and not 4. It went first in its parcel, and so paid that light parcel's least charge, which made it seem nearly as large as the rest. In a parcel that is full and light, the venue with the heaviest batch now goes first.

This is each carrier's own order. Where the rate limiter draws lots, a venue can still lose its turn to one that has had one. It then goes first at the next draw.

## The test
`in_a_burst_of_hundreds_of_venues_no_venues_number_decides_its_turn`, in `crates/validator/src/data/mempool/queue/tests.rs`, counts rounds and turns. The old code makes its small venue wait 63 rounds.

It demands that no venue of the crowd is ever two turns ahead of another, and that the small one waits 2 rounds at most. The first fix met neither, with a wait of 4 and turns of 3 to 6. For a time the test allowed 5 rounds and half the mean.

After the first fix, the first case was run again twice, on a busy machine. The small venue's lines went on committing in both. It waited up to 16.8 s while all the run's processes had one share of the scheduler, and up to 2.4 s when each had its own.
