# Signers who split between two plans have no safe way on

**State:** open
**Cost:** none

## How it showed

A review of the design noted it. If two of four sign each of two plans, neither has a quorum, and no folder starts.

## The cause

A validator signs one plan, and signing has one round.

## Why it is open

No rule can release a signer safely after one round. A plan with `f + 1` honest signatures may have been completed in secret by `f` liars, who also signed the other. In an even split that holds for both plans, and nobody can tell which two lie. A fix needs a round of promises before any signature, as in PBFT, which is one more step for every operator in every hand-over. That was not built.

Removing the seals by hand risks a rival hand-over, which is reported as a fork.

## The test

`signers_who_split_between_two_plans_can_still_agree_on_one` in `crates/hand-over/tests/hand_over/signing.rs`. It is expected to fail.
