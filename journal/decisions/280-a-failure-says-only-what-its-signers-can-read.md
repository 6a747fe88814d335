# A failure says only what its signers can read

**State:** in force
**Area:** ledger
**Decision:** On a private chain a transaction is first tried as if all that is hidden went well. Any failure there is its outcome, and any other is `declined`.
**Cost:** `declined` names no account, so a venue must ask its counterparties. A net that meets a hidden funder or freeze unwinds twice, which was not timed.

## The problem
A payment that is sure to fail costs nothing, and no keeper sees it. Its failure showed [a funder's balance](../bugs/ledger/mandate-shows-funder.md) and [any account's freeze](../bugs/api/lesser-leaks.md).

## The options
| Option | Attack |
| --- | --- |
| Report the signer's own short accounts first | Doom the payment with a huge debit of a second mandated account. The list then shows whether the first was covered. |
| Also give no amounts for others' accounts | The names still show it. And a holder can read that balance anyway. |
| One code for every account that cannot be credited | The prober knows that the account exists. And beside a known frozen payee, the code or the name shows whether the rest would have passed. |
| Always name every account that needed a draw | It leaks nothing, but calls a solvent member short, and a clearing house acts on that. |
| **One failure with no account, after all others** | Chosen. |

A `sweep` of nothing was a free probe too, so it now succeeds whatever a hidden payee refuses.

An account is hidden only if no signer may debit it. So a clearing house with mandates on the funders keeps its lists of shortfalls.

## Nets
The order of taking out is a second channel: trades that settle only together show whether a doomed one went before them. So a net first unwinds for readable reasons. That stops a probe which an empty account dooms. One that a known hidden reason dooms [still worked](../bugs/ledger/a-net-shows-a-freeze.md), until nets [fell back by kinds](351-a-declined-net-falls-back-by-kinds.md).
