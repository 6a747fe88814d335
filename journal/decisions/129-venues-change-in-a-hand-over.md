# A real chain changes its venues in an offline hand-over

**State:** in force
**Area:** operations
**Decision:** An offline hand-over that the council signs may admit, re-key and remove venues, and replace the council.
**Cost:** Every validator must stop. The validators themselves still cannot change on a real chain.

## The problem
[A change of epoch while the chain runs](121-changing-the-epoch-while-the-chain-runs.md) is built on the next core only, and that core did not pass its gate.
So a real chain could suspend a stolen key and never replace it, the thief could read for ever, and each lost councillor's key was lost for good. Writing the manual's table of what a real chain can change made that plain.

## The options
We weighed these on paper, and built the last.

| Option | Why not |
| --- | --- |
| Build the online change on the default core too | Its vertices carry no notes, so this changes the core that was to be left alone. |
| Let a decree pass and stay pending, and have the hand-over enact it | The ledger's rules would all apply. But signers of a hand-over have only a header, so the plan would need a proof of the state, and `--give-up` can undo the decree. |
| Let the plan's charter differ, under rules that need no state | |

No byte of a format changes, since a plan always held a whole charter. Both kinds of hand-over now go through `CouncilState::under`, which works out from the two charters who was admitted and who was re-keyed.

A decree may free ids only of a suspended venue, because the old key could pay them during the notice. A hand-over has no notice and cannot see the state, so it does not ask that. The review warns each signer instead, as a decree's does.
Validators stay fixed because a newcomer would need a folder at the base, and the default core has never run with gaps in its numbers.

## What it found
- `migrate review` did not show new auditors, so a drafter could have slipped in a key that reads everything. It does now.
- `audit` and `epochs` panicked on any key that the genesis lacks, since they started one runtime inside another. The preview's rehearsal had passed no key to them.
- An independent check edited plans by hand. A name of 12 MB, which no review showed, and 300 auditors, which no client could decode, each ended the chain. We had put those bounds in the drafter's command, and a drafter is not trusted. `Plan::check` has them now.
- On a migrated chain, `council draft` did not ask whether a hand-over had founded a council.

## Tests
CI runs [the rehearsal](../../docs/operators/members.md) on a real chain. The Go check's own ledger follows a hand-over that admits a venue, under load and faults. It does not re-key one.
Two tests had asserted that no hand-over changes a council or a venue. They now assert that none does without the present council.
