# On the next core, liars' requests could fill an uplink

**State:** mended
**Cost:** none

## How it showed
The behaviour `drain` asks each honest validator for 48 recent vertices, 160 times a second. In the simulator, with uplinks scaled to the committee:

| Validators | Uplink, as at 150 | Cycle p99 with `abstain` | With `drain` | What the mean honest validator sent |
| ---: | ---: | ---: | ---: | --- |
| 16 | 1 Gbit/s | 1,083 ms | 1,086 ms | 56 of its 107 Mbit/s, where it had sent 2 |
| 10 | 200 Mbit/s | 1,008 ms | 2,192 ms | It queued 34 Mbit/s for an uplink of 14 |

The second row is `tidewater-lab measure abstain drain --preview core --validators 10 --scaled --uplink-mbit 200 --seconds 8 --fault-at-s 2 --rate 1000`.

## The cause
The core served each peer 2 MiB in every `T`, which is 11 Mbit/s, whatever the committee and the uplink. So 49 liars can take 550 Mbit/s.
An answer under 16 KiB travels in the control lane, ahead of parcels. The released core divides one allowance, `serving`, among its peers, which leaves those liars 88 Mbit/s.

## The fix
The host gives the core each peer's share of `serving`, which at 150 is a sixth of the old rate. Honest validators fetch most under `hide` and `lead-starve`.
Their simulated figures did not change at all with it: both at 31 validators, and `hide` at 150 for 6 s. The sweep now draws `drain`.

The test is `liars_requests_leave_room_on_an_uplink_of_200_mbit`.

## The burst
Each budget still began with 2 MiB, which for all the liars is seconds of such an uplink, ahead of every parcel. A smaller burst would starve honest validators who
must fetch a hoarded history from two holders. So the burst stays, and a peer that is 64 KiB into it is answered in the lane of history.
The test is `the_first_burst_of_liars_requests_delays_no_parcel`.
