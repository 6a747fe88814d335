# A restart holds every venue, and only a receipt repeats a payment

**State:** partly superseded by [360](360-a-pledge-that-ends-in-a-restart-is-disputed.md) and [361](361-a-venue-allows-each-repeat.md)
**Area:** operations
**Decision:** A restart or a successor ends all read keys and holds every venue, until it reopens with an id N above all that it has sent. Below N a client signs only what it has a lost receipt for, and changes no right.
**Cost:** Each venue runs one command. A cycle that was in flight is settled from the venue's books. While any venue is held, every batch is decoded once more before it runs.

## The problem
Nobody knows what lost heights held. [A revoked mandate paid again](../bugs/ledger/a-restart-revives-a-mandate.md), [a new journal paid a failed line twice](../bugs/clients/repeat-without-the-lost-receipt.md), and [a revoked key read](../bugs/api/give-up-revives-a-read-key.md). [The earlier design](195-a-give-up-begins-a-history.md) guessed from reports and journals whether anything was lost, and each round found another case.

## The choice
`{"reopen": {}}` is a transaction, and its own id is N. So it cannot be repeated, and the ledger needs no new argument to check. Corrections are earlier batches of the same id. The client sends the last batch only if none of them failed.

The hold has two halves. The council's state says whose accounts are held, since counterparties need to know, and an order lifts that. The venue's leaf says whether it has named N, which only the venue can do.

No plan has a new field. Whether a hand-over is a restart follows from `gives_up` and the hand-overs before it, so a drafter cannot leave it out.

## Options, and attacks on them
| Option | Why not |
| --- | --- |
| A debit of a held account fails as `suspended`. | A repeat that comes before the counterparty's `reopen` fails for good, and nearly all would. So the batch is dropped, and waits. Only a debit whose funder or right is as new as its own height still fails. |
| The client looks for held accounts before it signs. | That is a read for each page of accounts, misses funders, and does nothing for those who sign by hand. |
| A pledgee may debit through the hold. | The loan is repaid in a kept height and the release is lost, so the pledgee has both. |
| A pledge's clock stops, and later goes on. | The defaulter chooses the moment, so a pledge with an hour left ends at four in the morning. |
| Every pledge lasts a day after the hold. | A venue that reopens in a minute has its collateral locked for a day. The pledgee gets as long as it waited instead, up to a day. |
| Pledges stand still from the base. | That revives one which lapsed in the lost heights, after which its keeper had spent. They stand still from the first new height. |
| Pledges also wait for a held pledgee. | It could extend them for ever, by not reopening. |
| `reopen` repeats the journal's lost releases and revocations. | If the repayment was lost too, a release gives the collateral away. And two machines would sign different cycles under N. It lists them instead. |
| Any lost receipt allows a repeat. | Between two restarts an id is withdrawn, and its lines are sent under another. Both are lost, and both receipts would pay. Only the last ended history counts, and [no side of a known fork](../bugs/clients/a-forks-repeat-pays-twice.md). |
| A repeat pays the batches that have receipts, and refuses the rest. | The venue must go to its books anyway, and they would change under it. It is all or nothing. |
| Every withdrawn id below N is `before_restart`. | An answer that was final before any restart is still true, and needs no read. |

## What is left
A lost id above N counts as new. Only the venue knows its ids, and `reopen` refuses an N that the ledger or its journal refutes.

A lost release leaves the pledge in force, and only the pledgee or the council can end it. The keeper sees it before it reopens, and loses nothing while it waits.

An export of a chain on which no nonce was ever used is not known for a successor's.

## Wrong guesses
I meant to delete the journal's memory of lost withdrawals. A new key lifts bars too, so it stays. So does the doubt about account numbers after an unknown fork, which no hold replaces.

## The tests
`crates/ledger/tests/ledger/holds.rs` has the ledger's rules. `crates/cli/tests/cli/following/restarts.rs` runs 24 seeds through two restarts. It fails in 14 seeds if any old id may be signed, in 16 if rights are not struck out, and in 4 if failed lines are not. It misses a receipt of an older history, which `repeats.rs` tests by itself. `check/migration/test_repeats.py` uses real processes, and the Go check's `hand-overs` schedule reopens against its own ledger.
