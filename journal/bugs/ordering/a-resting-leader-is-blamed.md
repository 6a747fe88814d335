# On the next core, a resting leader is blamed for silence

**State:** mended
**Cost:** an idle leader sends each peer 12 pings a second

## How it showed
In [an independent attack](../../reviews/padding-the-next-cores-proofs.md) on an idle chain of 64 validators, an honest leader in Stockholm, Ireland or California fell in 5 of 24 runs of 20 s.

## The cause
A leader pings only while it is awake, and each follower times its silence while that follower is awake. A payload that is too old to be cited wakes only those to whom liars show it.

## The fix
A leader pings whether it is awake or not, so two conditions went, and with them a waking follower's extra wait.
[The decision](../../decisions/128-mending-the-third-attack.md) has the runs.

## The test
`rest::a_resting_leader_stays_though_liars_keep_a_few_awake`, in the ordering crate.
