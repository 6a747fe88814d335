# A crowd's batches share parcels

**State:** in force
**Area:** mempool
**Decision:** Between two of its vertices a carrier sends at most two parcels that are under half full, or one if its next vertex is already half full of acknowledgements. While its own parcel finds no room in a vertex, its holds start again, for a crowd's first 16 rounds.
**Cost:** A third small batch at one carrier in one round waits for the next round. Liars can make that the second.

## The problem
A carrier has one parcel for each round, and may use seven past ones for a burst. It spent them on whatever came first. [In a national auction](../measurements/where-a-national-auction-waits.md) that was 917 parcels of a few small batches each, where a vertex [acknowledges 93](332-two-full-vertices-fit-a-share.md).
So the number of venues did matter, but in the graph and not in the API.

## The options
The simulator's machines are quick and all alike, and its small venues send within a millisecond. So it took 3.0 s over the national auction, with or without this. [A patch](../set-aside/a-simulator-like-the-cluster.patch) makes it like the real run: execution takes 0.9 to 1.9 µs by the machine, small venues
arrive over 150 ms, cycles begin anywhere among an id's nonces, and a vertex of 64 validators has as little room as one of 150. We call that *uneven*.

```sh
MOST=40 REAL=1 UN=1 LEAN=1 tidewater-lab measure auction --validators 64 --venues 900 --rate 200000 --seconds 6 --fault-at-s 1 \
  --uplink-mbit 500 --ordering-slowdown 3 --venue-uplink-mbit 400 --tuning window_weight=157286400 --seeds 1
```

Times are in ms. Every row already has [fronts that follow each cycle](711-a-gap-is-filled-first.md).

| | Uneven: burst | Small venues' p99 | Copies | `standard` at 31: p99 on two seeds |
| --- | ---: | ---: | ---: | --- |
| As it was | 5,786 | 2,160 | 0.31 | 777; 783 |
| Two light parcels, or one | 5,233 | 1,439 | 0.16 | 777; 779 |
| **The same, and holds start again** | 5,257 | 1,566 | 0.08 | Not run apart |
| As it was, on seed 0 | 5,859 | 1,980 | 0.31 | |
| Always one, and holds start again, on seed 0 | 5,120 | 1,475 | 0.10 | 807; 842, without the holds |

- **Always one** costs a healthy chain 30 to 60 ms at p99, since one cycle in a hundred meets another at some carrier.
- **Always two** was no better than before at 150 quick validators, where 0.12 was copied against 0.10. A region's parcels reach its other carriers in 2 ms, so the count of those that wait tells of a crowd in time.
- **More acknowledgements in a vertex** would enlarge what liars can make everyone fetch, and was not tried again.

With all of this, `standard` at 150 gave the same figures to the millisecond on two seeds: 760 and 759.

## Liars
Acknowledgements go to carriers in turn, so `f` liars cannot keep an honest carrier's first parcel out of a vertex. They can keep out a second one, which starts that carrier's holds again once. They can also keep vertices half full, which is the row "always one".
At first holds started again for as long as a crowd lasted. An independent reading found that a censored batch would then wait 64 rounds, and the table is of that version.
A hostile venue pays 32 KiB of its limit for each parcel that it causes.

## A test that it outdated
`a_backlog_of_acknowledgements_drains_although_every_carrier_stays_busy` made its backlog with light parcels, which no longer spend a burst. It then failed, since it takes a slot's age for the wait, and an unspent burst keeps that at 8.
Full parcels made no backlog there either, as the limiter held them. So the test now lifts `light_parcels`, and keeps its load and its limit.
