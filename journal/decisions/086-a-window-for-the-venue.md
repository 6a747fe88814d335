# A window for the venue

**State:** in force
**Area:** clients
**Decision:** A client limits what it is uploading by its uplink's measured speed, and what is unanswered by how promptly answers come. Small cycles have a lane of their own.
**Cost:** A new process spends a second finding out that its uplink is thin. Its first unordered cycle of over 4 MiB takes more than one commit.

## The problem
[A thin uplink stopped a large cycle](../bugs/clients/a-thin-uplink-stopped-a-cycle.md). And one payment waited 2.4 to 3.7 s behind its venue's million while a validator was dark, against 0.35 s alone.

All figures here are rough: single runs, on a machine with a load of 40 to 180. Uplinks were limited with `tc`, in front of 7 validators.

## Two limits, and not one
The design had one window, opened by answers. But an answer takes a commit, so a window that starts small enough for 10 Mbit/s needs six commits to reach a million. That was not built.
A validator begins its reply as soon as it has read the request, so that measures the uplink within a round trip.

The first limit is large, so that a fast link pays nothing. A part that nobody has read after a second is taken back, and cut to a sixteenth.
A liar can reply before it has read anything. So a part is also taken back once more of its requests have timed out than have been read. No test has such a liar on a thin uplink.

| Uplink and cycle | Before | Window, starting at 5 MiB | And `TCP_NOTSENT_LOWAT` | Starting at 10 MiB (chosen) |
| --- | ---: | ---: | ---: | ---: |
| 2 Mbit/s, 25,000 | | 13.9 s | 8.1 to 9.0 s | 8.8 s |
| 10 Mbit/s, 25,000 | 2.9 s | 4.3 s | 2.6 to 2.8 s | 2.8 s |
| 10 Mbit/s, 500,000 | Never | 21 s | 18 s | 21 s |
| 10 Mbit/s, a million | Never | | 31 to 33 s | 31 s, and 1.1 copies |
| 30 Mbit/s, a million with long references | Never | | 24 s | 25 s |
| 100 Mbit/s, a million | | 15.6 s | 15.7 s, and 5 copies | 8.7 s, and 1.4 copies |

Without that socket option, a part that was taken back still left from the kernel's buffer. One copy of a million takes 17.6 s at 10 Mbit/s. The rest is the wait for each part's commit.

On loopback, `submit` took these milliseconds, old and new in turn, three times each:

| Cycle | Unordered, before | After | Ordered, before | After |
| ---: | ---: | ---: | ---: | ---: |
| 25,000 | 248 to 276 | 240 to 274 | 207 to 246 | 205 to 249 |
| 100,000 | 379 to 419 | 334 to 414 | 384 to 470 | **546 to 646** |
| A million | 1,982 to 2,807 | 2,061 to 2,438 | 3,659 to 4,361 | 3,738 to 4,051 |

I did not find why the ordered 100,000 is slower. Its standbys now hold for longer, and may have been helping its carrier.

BBR is from earlier work, where it took cycle p99 from 2.4 s to 1.2 s at 400,000 transactions a second on 16 machines. It was already this machine's default, so it gains nothing above.

## Letting a small cycle pass
A lane in the client did nothing by itself: the payment still took 2.6 to 3.3 s. The million had already left, and the payment waited behind it in the validators' queue for that venue.

| Limit on what is unanswered | The payment | The million, unordered |
| --- | ---: | ---: |
| None | 2.6 to 3.3 s | 5.1 s |
| 2 MiB | 0.6 to 1.0 s | 7.7 s |
| 4 MiB | 0.9 to 1.2 s | 4.9 s |
| 4 MiB, raised by prompt answers (chosen) | 0.7 to 1.2 s | 4.6 to 6.1 s |

A fixed limit would cost a busy chain's largest venue extra commits for ever, since validators allow a venue more as the load grows. That case was not run.

## After a stall
Three of 7 validators were paused for 60 s, while one venue settled 20 small cycles a second. The longest wait was 64.5 s before, and 65.9 s after, with a fifth fewer batches sent and no broken connection.
So the Rust client had always recovered, and the design's limit of 64 parts was left out. The venue that did not recover was the Python package, which is now this client.

## Wrong guesses
I thought that a small cycle waited in the client, and that a cancelled request stopped using the uplink.
