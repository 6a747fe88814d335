# Health is tried and witnessed

**State:** in force
**Area:** operations
**Decision:** `status` takes a proof of twins from any one validator, and attendance from the median of at least `f + 1`. A gateway tries its disk, its HSM and its key's standing. Each paging alert reads a gauge that holds a whole span of time.
**Cost:** A validator that returns from a long absence counts as ill for up to half a minute more. A gateway makes one signature and one synced write of 64 KiB every ten seconds, or every second while it is probed.

## The problem
An independent test froze two of seven validators for three quarters of the time, and had another convicted. `status` said "7 of 7 are
healthy" both times, since it asked each only for its own `/health`, and waited ten seconds for the answer. A gateway with its HSM
down or its disk full passed `/health`. At Prometheus's default interval `changes(...[1m])` saw one sample, and so paged for every
healthy validator, while eight kills in five minutes paged nobody.

## What peers say
| Option | Why not |
| --- | --- |
| Merge `accused` and `suspect` from `/v1/status` | They are the ordering rules' own, lapse in seconds, and change with those rules. A venue of a private chain may not read that route, and `operator_listen` moves it. |
| The leaders' reputation, which is in the committed order | It would need no merging, but a validator that never leads has no record, and a stall commits nothing. |
| Bytes heard from each peer | A validator whose disk is frozen goes on sending. |
| **The share of rounds in which a peer has a vertex** | Chosen. One that wakes skips to the newest round, so a freeze of any length shows. A distant one is only late, so the newest 12 rounds are left out. |

It is worked out from the status that the watchdog takes once a second, so the protocol's code has no part in it. In a stall no
round ends, and those who have not proposed in the open one count as absent. An observer that hears `f` or fewer counts nothing,
or one honest validator that was cut off would join `f` liars in a smear.

Taking the `f + 1`-th lowest word stops a smear by liars alone, but one honest validator with one bad link then tips it. The median
of all `3f` others needs half as many again, and `f` liars cannot shield an absent validator from it either. With few answers
it falls back to the `f + 1`-th.

## The gateway
| Option | Why not |
| --- | --- |
| Fail while the last payment failed | The balancer then sends no payment, so it never recovers. And the first customer is the probe. |
| Read the disk's free space | It misses quotas, a read-only remount and a frozen disk. |
| Write a file beside the journal | The journal may be a link or a mounted file, in a folder that cannot be written. |
| **Write beyond the journal's end, sync, and truncate** | Chosen. Bytes beyond the head's length never count. |

A disk with room for 64 KiB and none for a larger cycle still passes. That request fails with 500, and is logged.
A hold passes with a warning and has its own alert: `PUT /reopenings` must get through the balancer.

## Testing the alerts
Three restarts at the default interval take over four minutes. So `check/guards/test_health.py` scrapes real validators through
real faults, and has `promtool` judge the scrapes as if they were a minute apart. A running Prometheus is used for the frozen disk.

Two runs were made by hand at the real default intervals. Eight kills in five minutes fired `CrashLoop`, and nothing paged for the three
healthy validators. `fsfreeze` on one validator's ext4 stopped its ordering thread after 11 s, `/metrics` went on answering, and
`DiskFrozen` alone paged, between 72 and 98 s.
