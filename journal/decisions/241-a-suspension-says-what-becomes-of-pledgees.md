# A suspension says what becomes of the pledgees

**State:** in force
**Area:** ledger
**Decision:** `suspend` has `pledgees`, which is `keep` or `block`. The commands refuse an order without it.
**Cost:** Protocol 12: one tag, and one set in the council's state and in a plan.

## The problem
One order served two cases. [A defaulter's creditors](../bugs/ledger/suspension-defeats-a-pledge.md) need their collateral at once, and a thief's accomplice must get nothing.

## The options
| Option | Verdict |
| --- | --- |
| Pledgees always keep their rights | A thief pledges every account, and the suspension stops nothing. |
| Pledges stand still during a suspension | The creditor still waits for the council, while the collateral's price moves. |
| A default, either way | Each default loses money in the other case, and in an emergency nobody reads the manual. |
| A second order, as `administer` is | Every piece of code that repeats a lost suspension would have dropped it in silence. |
| **A field of the order** | The compiler finds each place that must carry it. |

## Attacks on the choice
- Old decrees must keep their bytes and their JSON. So the old tag and the bare number mean `block`, and only the commands demand the choice.
- A `--give-up` repeats a lost suspension. It keeps the pledgees' rights only if every report that shows the suspension does, and an order of the plan's own overrules that.
- In JSON, a proof of an old state could claim the new set, which its digest does not cover. `CouncilProof::verify` refuses that.
