# A draw spends its actor's room on the funder

**State:** in force
**Area:** ledger
**Decision:** From protocol 13, when a mandate's holder overdraws an account, the draw also comes off that holder's meter on the funder, down to 0. The meter does not limit the draw.
**Cost:** Room that the keeper has set is spent too, so a holder that both draws on a funder and debits it has less. The parallel executor keeps one more list for each run.

## The problem

[A holder raised its own cap:](../bugs/ledger/a-cap-rises-with-no-payment.md) it paid into a funder, and drew the money back through another account.

## The options

| Option | Verdict |
| --- | --- |
| A credit restores only what its own transaction leaves | Built first. Two transactions got round it. |
| The draw must fit the holder's room | Members give a clearing house a cap of 0 on their funders, so that nets can draw. Every such draw would fail. |
| A credit to a funder restores nothing | No account knows that it is a funder, and honest repayments would stop counting. |
| Spend only room that credits gave | It needs a second number for each meter, which clients of `1e0b66df` could not read. |
| Room may go below 0 | The same, and a house with a cap of 0 would build up a debt that no keeper expects. |
| **Every draw spends room, down to 0** | Chosen. It replaces the first rule, and is shorter. |

A holder can still draw first, with no room to lose, and pay in afterwards. That money does stay, and the holder had the right to keep it. So its room never exceeds what the keeper gave and what it has since paid in and left there.

## A wrong guess

A net first spent room only at its end, after repaying. We reasoned that whatever a trade took with unearned room, the holder could have drawn anyway. An independent test showed otherwise: the debit made the funder draw on its own funder, which the holder had no way to reach. So room is spent as soon as a draw is made, and a draw that is repaid spends it too.

## The executor

Every other movement follows from a transaction's outcome, which is how a wrong guess is taken back. This one depends on the room, and no outcome can gain a field while old clients verify receipts. So `rules::spent_rooms` gives it apart, and a run keeps it beside the guess. It asks first whether the room covers the draw, and for the exact room only if not. A cap of 0 then reads a constant, and a large one a bound, so neither spoils guesses.
