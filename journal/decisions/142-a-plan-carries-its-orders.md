# A plan carries its orders, and its signers check them as a decree

**State:** in force
**Area:** operations
**Decision:** A proposal holds its orders and signed contributions. The drafter, `review` and every signer derive the charter from them, by the code that checks a decree.
**Cost:** A charter cannot be edited by hand. A plan that changes one must be drafted and signed by the same release.

## The problem
A decree, a plan's verifiers and its drafter each had their own rules for members, and they differed in six ways. Five bugs came of that, such as [the drafter who freed ids](../bugs/operations/drafter-frees-ids.md).

## Options
They were weighed on paper.

| Option | Verdict |
| --- | --- |
| Add the missing rules to `Plan::check` | It stays a second copy, and hand-overs that the last release made could stop verifying. |
| Put the orders and a proof of the state into the signed plan | Every client would fetch and check them for ever, in a new format. |
| **Carry them beside the plan, for its signers** | A quorum has an honest signer, which has the state anyway. Verifiers keep only the rules without which they could not go on. |

The drafter's own copy is deleted. One rule of a decree does not apply: ids are freed only for a suspended venue. It guards the time until the new key begins, and a hand-over has none.

A suspension changes the ledger, so it alone is in the signed plan. A plan with none is encoded as before.
