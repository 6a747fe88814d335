# Hostile venues make an honest venue's reads take many times as long

**State:** partly mended
**Cost:** one more thread, which took 2 to 7 MB; the API can now take about 1.4 cores and not one, beside its workers; speed: forty venues that read as fast as they could got a third fewer answers on an overloaded machine

## How it showed
The aim is that no attack makes an honest venue's median wait over 1.5 times its usual one. Beside [hostile venues](venues-fill-the-api-thread.md), [handshakes](../../reviews/attacking-the-fixes-against-exhaustion.md),
[long heads](unread-refusals-fill-memory.md) or [silent dials](silent-dials-stall-open-connections.md), a read took 2 to 37 ms where it took 0.9. Every read was served. Payments take a hundred times as long, and so feel it less.

## The cause
- One thread served every connection, in the order in which they became ready. Hostile venues are held to 40% of it, but each may take 50 ms at once.
- While that thread had work of its own, it gave only one step in 31 to tasks that another thread had woken. So a read that execution had answered waited behind every other read.

## The fix
[A second thread](../../../crates/api/src/quota/quiet.rs) serves *quiet* parties: venues and readers that have lately taken under 2% of a thread, and no more than their part of the 40%. Strangers, handshakes and busy venues stay on the first.
A task moves between two of its steps, and its socket with it. Every limit is as it was. Tasks that another thread wakes now get every second step.

These are the medians of a venue that read 40 times a second on an open connection, where 0.5 ms is usual. There were two runs of 4 s, each on one real validator in the dev profile, with the old program beside the new, on 32 cores at a load of 85 to 120.

| Beside | Before, ms | After, ms |
| --- | ---: | ---: |
| Three venues that send frames which ask nothing, on 64 connections each | 12 and 15 | 0.5 and 0.5 |
| Three that send reads | 1.4 and 1.6 | 0.2 and 0.3 |
| Twelve that send such frames, and handshakes from 200 addresses | 18 and 34 | 0.5 and 0.4 |
| Eight that send requests of 400 headers | 1.6 and 2.1 | 0.5 and 0.3 |
| Silent dials from 6,000 addresses | 8.7 and 6.2 | 0.5 and 0.5 |
| Forty that send frames, slowly enough to be quiet | 0.7 and 0.6 | 0.7 and **1.2** |
| Forty that send 64 reads at a time | 199 and 302 | **10 and 13** |

Busy honest users were measured in the same way, three times, with no attack:

| | Before | After |
| --- | ---: | ---: |
| A cycle of 30,000 payments, ms | 137 to 143 | 134 to 149 |
| One venue reads the log, MB/s | 42 to 43 | 42 to 43 |
| One venue sends 64 reads at a time: a second | 4,450 to 4,520 | 4,290 to 4,490 |
| Eight do | 10,100 to 10,900 | 9,600 to 10,600 |
| Forty do, in the two runs above | 12,400 and 8,300 | 8,000 and 5,400 |

The lab's `pests` passed at 4 validators in seven such pairs of runs, with every core busy. Its p99 was 700 to 1,310 ms before and 670 to 1,240 after, and worse in four pairs. Each program met the aim for that figure once.
[An independent check](../../reviews/attacking-the-quiet-thread.md) saw no difference in five more pairs, and found one race, which is mended.

### Turns
Busy members now [take turns](../../decisions/285-busy-venues-take-turns.md) on the first thread, by party. In a benchmark of the server alone, a busy venue's p99 beside floods of empty frames fell from 21–94 ms to 3–8, and its
median beside forty readers from about 170 ms to 0.8. Those forty got a sixth fewer answers.

## The test
`a_busy_venues_read_does_not_wait_for_all_of_anothers_connections` waited for 100 of 100 without turns. The last three tests in `crates/api/src/quota/tests.rs` hold their order. For the second thread there is
`crates/api/src/server/quiet_tests.rs`, above all `a_quiet_venue_is_served_while_the_main_thread_is_taken`. The two tests in `crates/node/src/api_thread.rs` hold the node's part.

## What is left
- **A busy venue** still waits for the slice that is under way, since a step cannot be cut short. `a_busy_venues_read_takes_little_longer…`, in `crates/api/src/server/tests.rs`, is still expected to fail: its wait fell from 4.7 ms to 1.1, where 0.025 is usual. Strangers' steps take no turns, and delay it as before.
- **A new connection** begins on that thread too. Beside the handshakes a payment that dialled anew took 0.3 to 0.6 s for 0.13, before and after.
- **Dozens of hostile venues can each ask as little as an honest one,** and nothing tells them apart. They get 40% of the quiet thread, or all of it if the machine gives that thread less. That was so in the last row. With more of a core, its median was 0.5 ms.
- Execution and the workers are shared as before. So a venue that has just read much with its own key still waits [five times as long](small-users-starve-a-large-venue.md) for a large cycle, which was not run again.
