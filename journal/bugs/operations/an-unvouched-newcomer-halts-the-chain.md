# Seating a newcomer that could not vote halted the chain

**State:** mended
**Cost:** a decree waits for an unvouched newcomer even while all others are up, and for a quorum of those who stay to sign vertices

## How it showed
It was listed as a limit, and an independent test showed it. With one of four down, a decree replaced another with a newcomer whose key was made elsewhere and not vouched for. The running chain stopped.

## The cause
Validators said `ready` once a quorum of the new committee claimed a recent height. A validator that has forgotten what it signed follows the chain, but needs `2f + 1` answers before it votes.

## The fix
A validator that has no seat and has forgotten claims no height, so it is not counted. That needs no new message, and validators of the earlier release heed it too. Saying so by the round in `Progress` would have needed both sides to be upgraded. Its `/health` says what to do.

Those who stay had the same fault. An independent test of the core shrank seven to four just as two lost disks returned, and the chain halted for good. They now count only with a vertex in the last 64 rounds, and a proposal on their present link: the rounds alone would count a disk that was lost seconds ago. And a validator that had been cleared, but had not yet sent a vertex, entered the next epoch as one that had forgotten. The answers that cleared it came from peers that had not signed the hand-over, so it cannot have signed in that epoch, and it now goes on at once.

A key that loses its disk while it has no seat can now never be seated. The simulator's spares do that, and its check that no decree stays pending then failed in 6 fresh seeds of 240.
That check is unchanged. Its council now does what a real one must: once the faults are over, it replaces a decree whose newcomer says that it is unvouched.

A note cannot be withdrawn, so a newcomer that dies just after it was counted is one of the `f`.

## The test
`a_newcomer_that_cannot_vote_holds_back_its_decree_and_not_the_chain`, `a_decree_waits_until_a_quorum_of_those_who_stay_sign_vertices` and `a_lost_disk_that_is_cleared_just_as_its_epoch_ends_votes_at_once_in_the_next`, in `crates/validator/tests/validator/turnover`.
