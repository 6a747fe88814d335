# Suspending a defaulter locked its pledgee out until the pledge had lapsed

**State:** mended
**Cost:** protocol 12. Files of orders must state the choice

## How it showed
In an independent test the pledgee's debit failed as `suspended`. By the time that the council had named an administrator, the pledge had run out.

## The fix
The order says whether pledgees keep their rights. See [the decision](../../decisions/241-a-suspension-says-what-becomes-of-pledgees.md).

## The test
`a_suspension_says_whether_pledgees_can_take_their_collateral` in `crates/ledger/tests/ledger/council.rs`, and `a_plan_repeats_a_lost_suspension_with_its_choice…` in `crates/hand-over/tests/hand_over/suspensions.rs`.
