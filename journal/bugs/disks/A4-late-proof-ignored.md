# A4: Proof that a disk was old was ignored if it came after a quorum of answers

**State:** mended
**Cost:** availability: a start takes 2 s more while any peer is down or silent

## How it showed
Two validators on old disks, and one that was behind, answered each other's challenges first. The fourth had everything, and was 20 ms further away.
The three certified another height 1.

## The cause
A validator that was cleared to sign dropped later answers unread, and did not challenge a peer that linked later. And it was cleared by the quickest quorum,
so even a proof that was read would have raced the first commit.

## The fix
A proof is read whenever it comes, and every new link is challenged. Once enough peers have answered, a validator waits for all the rest, or for
`hear_all_within_ms`, which is 2 s: one redial and four round trips across the world. The time runs from the quorum's answers and not from the start, so it
also covers a machine whose network comes up late. Liars cannot lengthen it. If all answer, nothing is waited for.

## The test
`crates/validator/tests/validator/backups.rs`. Two tests have no wait, and show that a late proof is read. In a third the current validator links after 1.5 s
and is 150 ms further away, which loses the race without the wait.

## What is left
A peer that takes longer than that is as good as down. [A3](A3-old-backup-forks.md#what-is-left) shows that there must be such a bound.
