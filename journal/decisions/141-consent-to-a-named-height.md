# A signer consents to a named height

**State:** in force
**Area:** operations
**Decision:** Before it seals, a signer refuses any loss that another plan might avoid, until its operator names the height with `--discard-to`.
**Cost:** One more flag on the lost side of a fork, and where a receipt is known that only an absent validator may hold.

## The problem
One flag, chosen by the drafter, turned off every signer's checks. [A wrong height](../bugs/disks/give-up-signed-unwarned.md), an omitted report or [an old file](../bugs/operations/stale-give-up-plan-undoes-receipts.md) undid receipts that intact disks held.

## Options
They were weighed on paper.

| Consent is needed for | Verdict |
| --- | --- |
| Payments that follow from the base | Old images with a longer history would still take the one true disk's receipts unasked. |
| Every payment that the signer has heard of | When all have reported and none holds it, no plan can keep it. A flag that is always passed guards nothing. |
| **Payments that it holds, on either side, and those that it knows of while a validator is absent** | Each is a choice that could have been made otherwise. |

`migrate all --height` is consent too, since one operator names the height for every folder.
