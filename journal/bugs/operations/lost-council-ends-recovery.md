# Lost councillors' keys end every later recovery

**State:** open
**Cost:** none

## How it showed

A review of the design noted it. Without the council's threshold there is no hand-over, and so no upgrade, and no restart after lost disks.

## The cause

Every verifier demands the council's signatures on a hand-over.

## Why it is open

No verifier can tell a council that has lost its keys from one that refuses. To let the validators go on alone would let them undo receipts and decrees against its will, which the manual promises that they cannot. The way on is a successor chain, founded from exported accounts.

## The test

`all_validators_can_restart_a_chain_whose_council_has_lost_its_keys` in `crates/hand-over/tests/hand_over/members.rs`. It is expected to fail.
