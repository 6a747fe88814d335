# P13: More than f lost disks stop the chain, and the override could contradict receipts

**State:** mended, but for a limit that no rule can mend
**Cost:** none beyond that of A4

## How it showed
The documents admit both. A test showed that the override was worse than it had to be: three wiped validators of four, with `trust_forgotten_peers`,
began another chain beside an honest fourth that had its disk and was slower to link.

## The cause
Under the override the wiped validators counted each other's answers, which were a quorum, and signed from round 1 before the fourth had answered.

## The fix
Under the override too, a validator [waits for peers that are slow to answer](A4-late-proof-ignored.md), and signs only above the latest vertex of its own that they show it.
So it cannot sign before it has caught up with them. Making it wait for each peer's own latest vertex as well was tried: no test needed it, and it let one liar block the override.
The override [also stalled](the-override-stalls.md), which is mended. And it now [never signs below a certificate that it has seen](time-ends-the-wait-for-the-only-disk.md), unless its operator says so.

## The test
`the_override_catches_up_with_the_only_disk_that_is_left` in `crates/validator/tests/validator/backups.rs`.

## What is left
The chain still waits for its operators, and their override can still contradict a receipt. No rule can mend that. Of four validators, A and B lose
their disks, C was cut off a while ago, and D says that it has nothing later than C. Either D is honest and the chain stopped when C did, or D lies, and
committed a payment with A and B. The honest three see the same in both runs. Going on contradicts the receipt in the second, and waiting stops the first.
Only the operators and the venues, who hold the receipts, can tell which it is.

The same holds for [one lost disk while `f` others stay silent](B6-lost-parcel-halts.md#what-is-left).

A disk that is away from before the override is set looks like one that is lost too. The operators can name its height in `wait_for_height`.
Waiting for every peer unless they name one would mend nothing: beside one dead validator they would have to, and they know no more than they did when they set the override.

## Since then
The override is gone, and [the offline hand-over](../../decisions/104-the-offline-hand-over.md) takes its place. The chain still needs its operators, but a receipt that they give up is refused everywhere, and is never contradicted in silence.
`the_chain_waits_for_a_hand_over_after_more_than_f_disks_are_lost` shows the wait, and `crates/hand-over/tests/hand_over/giving_up.rs` the way out.
