# A retired key changes how a height is proved, and never how a validator may catch up

**State:** in force
**Area:** catching-up
**Decision:** Every validator may take heights or a checkpoint, whoever has left. In a long stall it asks its own log and every peer for what it lacks, whatever they claim.
**Cost:** At most one more request to each peer in every 4 s of a stall. A validator that replays an epoch with a retired key also fetches its headers.

## The problem

Heights of an epoch with a retired key must be joined to the hand-over by their headers. To save that walk, two exceptions had been added:
all but archives had to take a checkpoint, and archives could not. Each removed one of the two ways forward, and
[each](../bugs/catching-up/a-sleeper-waits-for-a-checkpoint-that-nobody-has.md) [halted](../bugs/catching-up/an-archive-never-passes-pruned-heights-after-an-unseat.md) a chain whose disks were intact.

## The options

- **An exception to each exception,** such as heights after a download has been doubted. Not built. The walk costs less than the replay that
  follows it, so the usual comparison of replay and restore already prefers a checkpoint when the way is long.
- **Neither exception.** Taken. It deletes the list of retirements.
- **Asking every peer in every stall, whatever it claims.** [Refused before](../bugs/disks/scattered-damage-halts.md), since it would spend the budgets for history:
  about 450 requests a second among 150, by calculation. Once for each peer in 4 s is 37. A peer that has what it does not claim goes on being asked.
- **Only the own log for headers.** Not enough if that lacks one. Only peers is not enough either, if the own log is a header's one holder.

## The property

`crates/validator/tests/validator/turnover` plays decrees, reused numbers, sleepers, lost disks, archives, pruning, skipped checkpoints and damaged logs
from a seed. After each step every running validator must propose again. Its disks and links are models, and it has no liars.

## Wrong guesses

The first test of the sleeper passed without the fix, because the newcomer in it wrote the checkpoint that the others skipped.

Three seeds kept an empty disk or a newcomer away while the chain ran on and every validator skipped every checkpoint. The search for an earlier one begins again
whenever a newer is named, every 1.6 s there. That [was mended later](../bugs/catching-up/skipped-checkpoints-starve-a-return.md), and the property now has seeds for it.
