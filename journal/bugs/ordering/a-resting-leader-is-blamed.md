# On the next core, a resting leader is blamed for silence

**State:** open
**Cost:** none yet

## How it showed
In [an independent attack](../../reviews/padding-the-next-cores-proofs.md) on an idle chain of 64 validators, an honest leader in Stockholm, Ireland or California fell in 5 of 24 runs of 20 s.

## The cause
A leader pings only while it is awake, and each follower times its silence while that follower is awake. A payload that is too old to be cited wakes only those to whom liars show it.

## A possible fix
Ping whenever rounds come faster than the idle beat.

## The test
`rest::a_resting_leader_stays_though_liars_keep_a_few_awake`, in the ordering crate, is expected to fail.
