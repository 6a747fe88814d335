# Pings acknowledge an upload

**State:** in force
**Area:** clients
**Decision:** While the uplink may be thin, an HTTP/2 ping follows each long frame of a body. A part that fills the uplink goes to one validator at a time, and is copied only when the answers stop or it is late.
**Cost:** On 2 Mbit/s or less, a large part leaves a dark carrier after 1 to 4 s, where a late health check used to replace it at once. A liar that reads slowly holds one for twice its time, or up to 9 s before the uplink is measured, where it held any but a net for 2 s.

## The problem
A client could not tell a slow upload from one that had stopped. So it [copied parts that were still leaving](../bugs/clients/thin-uplink-carries-many-copies.md), and [waited 9 s for a silent validator](../bugs/clients/busy-uplink-hides-a-silent-carrier.md) whenever other cycles kept its sockets busy.

## The options
- **What each socket takes.** A whole part fits in the kernel and a router, so its last seconds look like silence.
- **The kernel's count of acknowledged bytes.** It needs Linux, and a proxy or a paused validator's kernel acknowledges what nobody has read.
- **HTTP/2's window updates.** A whole request fits the window, so none comes in time.
- **Pings.** Every HTTP/2 server answers them in order, through any tunnel, so validators need no change. The library offers none, so they are added beneath it. This was chosen, and the first three were only argued.

Pings end once a client has uploaded 10 MB and its uplink is wide. They cannot wait until it is known to be thin, because the first burst is the backlog that later uploads queue behind.

The guess from idle sockets, its rest of five minutes and its suspect are gone.

## Wrong guesses
- **One second of silence is enough.** It was through a relay, but not with real TCP behind a full queue, where a lost packet costs the queue's 2.2 s. A whole net took 32 to 39 s. With a second for each connection that awaits answers, up to four, it takes 27 to 28 s.
- **Twice the measured time is generous.** Small cycles overstated the pace, and took two thirds of the link. Each copy was late, and made the last one later, until validators refused them all after their 10 s. Now a quick small part is no measurement, and an upload is allowed for what has passed it.

## Figures
Four validators on a loaded machine. The first three rows send 1 MB by real TCP at 0.55 Mbit/s, behind a queue of 150 kB. The rest are the tests in `crates/node/tests/node/api/uplink.rs`.

| | Before | After |
| --- | --- | --- |
| `--unordered` | 93 s, 6.4 times the bytes (one run) | 23 to 26 s, 1.6 to 1.7 times |
| `--net --in-parts` | 71 s, 4.9 times (one run) | 27 to 28 s, 1.7 to 1.8 times |
| `--net` | 27 to 41 s | 27 to 28 s |
| A net beside a silent carrier | 4.4 to 4.9 s | 3.7 s (one run) |
| Its copy leaves, beside small cycles | after 8.7 to 8.9 s | after 1.0 s |
| That net beside a heavy load | unpaid after 60 s | 6.1 to 6.3 s |
| A censored cycle of 106 kB | 4.8 to 5.3 s | 4.8 s (one run) |

An ordered cycle of 5.6 MB took 1.9 to 2.0 s at 1 Gbit/s before and after, in five alternate runs. At 20 Mbit/s it took 6.0 to 7.3 s before, and 5.8 to 6.2 s after. Most of the waste that is left is a new client's first second, in which it takes its uplink to be wide.
