# Lost councillors' keys end every later recovery

**State:** limit. What is left of it is among [the limits](../../../docs/known-issues.md#limits)
**Cost:** none

## How it showed

A review of the design noted it. Without the council's threshold there is no hand-over, and so no upgrade, and no restart after lost disks.

## The cause

Every verifier demands the council's signatures on a hand-over.

## Why no fix exists

1. A council that has lost its keys sends what one that refuses sends: nothing. So any hand-over that verifiers take in the first case, they take in the second.
2. It is promised that every hand-over needs the council's threshold. So they may take none.
3. No narrower exception holds either. A restart after lost disks gives heights up, and no verifier can see what those held. Validators could so drop any decree, such as one that suspends their accomplice.
4. A waiting time only moves the question. The council would have to object on the chain, which is halted, or run by the validators that it objects to.

An independent review found those steps sound. Only a second authority that the genesis had named could stand in, and backups of the councillors' keys are just that. The way on is a successor chain, founded from exported accounts, which works from a stalled chain. Folders that were sealed before the loss was noticed must have their seals removed by hand, so the manual has the council sign first.

## The test

`all_validators_can_restart_a_chain_whose_council_has_lost_its_keys` in `crates/hand-over/tests/hand_over/members.rs`. It is expected to fail.
