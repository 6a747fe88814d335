# A declined net falls back by kinds

**State:** in force
**Area:** ledger
**Decision:** If anything hidden stops a net's remaining trades, it is netted again without every hidden payee, and then without every hidden funder. The rest settle one by one.
**Cost:** One short hidden funder makes every trade that needs a hidden funder settle gross. A mandate on the funder, capped at 0, avoids that. Such a net unwinds up to three times.

## The problem
[A net showed a freeze](../bugs/ledger/a-net-shows-a-freeze.md) by which of the sender's own trades went out. The property that we need: if freezing account `x` changes a net's outcome, then without the freeze that net pays `x`. Likewise for a funder and its account.

That is independence of irrelevant alternatives. Greedy unwinding lacks it, since taking a trade out relieves its payer, and so the order of taking out shows. Any fixed list of candidates has it, if the first that succeeds is committed whole: the first candidate on which two worlds differ pays `x`.

## The options
None but the last was built.

| Option | Why not |
| --- | --- |
| Take out one troubled trade at a time | The prober puts the trade in question first. |
| Use the true unwinding if it still pays every hidden account that it asked about | The frozen world passes that check where the other fails it. |
| Add the hidden accounts one by one, or by bisection | It is safe, but costs an unwinding for each, or two for each level and fault, at a sender's choice. |
| Keep the funds of removed trades reserved, so that unwinding is monotone | Its greatest fixed point is safe for payees. But a doomed debit of a million, and a real one of 1, then test a funder for a million. |
| Draw first, and show each draw that is repaid | Nearly all netting survives, but receipts, views and books need a new kind of line, and payees need another rule anyway. |
| A line of 0 in the keeper's view | The leak stays, with an alarm. |
| **Three candidates: as asked, without hidden payees, without anything hidden** | Chosen. The unwinding no longer reads anything hidden. |

A payment out to a hidden account brings the net no money, so putting those last loses no netting. That is why payees go first: a frozen payee, which anyone can cause, leaves the netting on funders whole.

## The wrong guess
The bug's page said that this "would undo a whole cycle's netting". It does so only for trades that need a hidden funder, and only when one has failed.
