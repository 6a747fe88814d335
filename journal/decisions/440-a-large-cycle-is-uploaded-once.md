# A large cycle is uploaded once

**State:** in force
**Area:** clients
**Decision:** The standbys of a cycle of over 1 MiB are watchers: they get only the batches' names, and say when nobody is carrying one. While many venues burst and a standby has a queue itself, it waits up to 16 rounds, unless the cycle is small.
**Cost:** An auction among `f` censors takes about 6% longer. A watcher wakes the ordering thread a few times for each part. A lying watcher can ask for its copy, which it used to get anyway. While a large cycle leaves, its venue notices a dark validator up to 1 s later.

## The problem
[On 150 machines](../measurements/where-the-time-goes.md) a cycle of 600,000 took 5.6 s, where the simulator gave 1.8, and an auction 8.5. The simulator's venues had no limit, and its disks took 2 ms over anything.
With these options it shows the same faults. We call that *thin* below.

```sh
tidewater-lab measure giant auction --validators 31 --seconds 4 --fault-at-s 2 \
  --uplink-mbit 300 --venue-uplink-mbit 170 --disk-mb-per-s 40 --execution-slowdown 2
```

The 170 Mbit/s is what the real venue managed: five copies of 13.8 MB in 3.3 s. The disk's speed is a guess from the time for which syncs were awaited.
Each validator sends and receives the same bytes whatever the committee's size, so 31 will do.

## What each change gains
Thin, seed 0, in ms. Each row adds to the one above. For the first two the simulated log was made to wait for a sync, as the node's did.

| | `giant` | Longest beside it | `auction` | Longest beside it | The auction's copies |
| --- | ---: | ---: | ---: | ---: | ---: |
| As it was | 4,669 | 2,802 | 6,151 | 2,933 | 0.12 |
| Watchers | 2,697 | 1,241 | 5,377 | 4,025 | 0.11 |
| Parcels are written as they come | 2,532 | 1,053 | 4,578 | 2,855 | 0.40 |
| Standbys wait in a crowd | | | 3,954 | 2,692 | 0.03 |
| [Chains are carried in order](441-a-chain-is-carried-in-its-order.md) | 2,521 | 1,083 | 4,073 | 1,853 | 0.01 |

**Parcels were written during the sync.** The ordering thread kept records until a vertex needed them, to wake the log once in a round. So each sync began by writing all of that round's parcels.
They now go to the log's thread once there are 256 KiB. Rounds' p99 in the auction fell from 283 ms to 178. A disk that is slower than the network still holds vertices up: only a second file would end that.

## Who notices a censor
| Option | Verdict |
| --- | --- |
| The venue sends a copy when a part has no answer | An ordered part has none until all before it have run, and the venue cannot tell a busy chain from a censor. |
| The carrier says that it has carried | A liar says so too. |
| **A standby watches by name, by the rules of one that has the bytes** | Chosen. It knows of acknowledgements, stalls, lag and its own queue. The request holds the watch, so the validator keeps nothing. |

`giant+censor` at 31 with no limits, on seeds 0 to 2:

| | Burst, ms |
| --- | --- |
| Five copies | 2,836; 2,767; 2,916 |
| Watchers next to the carrier, each given time to be sent the part before the next | 4,170; 4,114; 4,885 |
| Watchers near the venue, with the usual holds, which restart while the venue's batches flow, for 8 rounds | 3,021; 3,376; 3,215 |
| For 4 rounds | 2,759; 2,947; 2,996 |
| No restart. A healthy cycle then had 3 to 7% copied. | 2,541; 2,961; 2,675 |
| **No restart, and one more step for the first** | 2,767 on seed 0 |

A part takes five round trips to reach a far validator on a cold connection. Five copies pay for that side by side, and watchers one after another, so the first two must be near.

## Copies in an auction
With the venue's uplink no longer in the way, copies rose to 0.40. They were of middling cycles, whose carriers were queueing while their standbys were not. Thin, `auction`:

| A standby waits | Copies | Burst, ms |
| --- | ---: | ---: |
| 8 rounds, if the venue has 256 KiB under way | 0.33 | 4,694 |
| 16 rounds, the same | 0.15 | 4,431 |
| 10 rounds, if it holds 24 KiB of the venue's | 0.20 | 4,469 |
| **16 rounds, the same** | 0.01 | 3,918 |

A crowd is venues that together have 8 MiB more under way than their recent pace explains, and each counts for 2 MiB at most. A plain total would be simpler, but one flood, or any heavy steady load, would then lengthen every censored wait.

On seed 0 that also took `auction+censor` from 3,836 to 3,434, and I took the wait to be free. Fresh seeds showed otherwise. So a standby waits only while it has lately had to hold a batch back itself.
The censors' runs have no limits, and seeds 20 to 22. The thin one has seed 20.

| | `auction+censor`: burst, ms | Small venues' p99 | Thin `auction`: burst | Copies |
| --- | --- | --- | ---: | ---: |
| Five copies | 3,059; 3,308; 4,213 | 1,978; 1,308; 1,965 | | |
| 16 rounds in any crowd | 4,122; 3,686; 5,451 | 1,892; 1,817; 2,478 | 3,929 | 0.01 |
| Only within 2 rounds of its own queue | 3,625; 3,409; 3,835 | 1,756; 1,380; 1,882 | 4,574 | 0.24 |
| **Within 5** | 3,747; 3,541; 3,925 | 1,765; 1,692; 2,051 | 3,991 | 0.04 |

**So a censored batch in an auction still waits a little longer than it did.** A standby does not know who the carrier is, and so cannot tell a queue from a censor. Naming the carrier to it is untried.
`giant+censor` on seed 20 took 2,951, where it had taken 2,782.

## On real processes
Ten validators on `internet`, on a very busy machine, with `venue_uplink_mbit = 170`: `giant` took 4,858 ms before and 3,142 with watchers, in one run each. That was before the mend of health checks below, which has only its unit test.

**With all 150 on one machine nothing is gained.** These are `generate auction w --validators 150 --network internet --seconds 18 --seed 9111`, by turns on 32 cores, before the last row above:

| | p99, s | The burst, s | Copies | The cores' wait for their host, s |
| --- | --- | --- | --- | --- |
| `a1618bbc` | 26.5; 27.8; 19.0 | 35.5; 36.5; 26.4 | 0.01; 0.01; 0.04 | 124; 82; 5 |
| With this | 24.2; 21.9; 24.5 | 34.0; 32.1; 31.6 | 0.00; 0.02; 0.13 | 58; 23; 1 |

The target is 15 s. About 28 cores were busy, at 2.4 to 3.1 µs for each transaction in each validator, and 150 times 2.7 million of those is over 30 s of the machine. Only less CPU for a transaction can close that.

## Wrong guesses
- **The simulator showed no copies, and ten real validators still had 0.34.** Health checks queued behind the venue's own upload, so carriers seemed down and were replaced. The window was also far too wide, since a small part that one near validator reads counts as five.
- **I expected to need the carriers to measure their uplinks.** A carrier that believes in 1 Gbit/s and has 300 Mbit/s was quicker in the simulator, at 3,595 against 4,045, since it leaves no 30% unused. But the simulator's links always let a vertex pass.

## Bytes
Every validator receives and writes every transaction. A `settle` of `standard` has 3.17 postings, and its amounts take 6.5 bytes, of which 3.2 repeat an earlier one with the sign changed. Accounts need about 3 bytes each.
So a format that left those out would take about 15 bytes where we use 18.7. zlib at its quickest saves only 15%. Venues sign these bytes, so that needs a new format of batch, and was not built.
