# A venue allows each repeat

**State:** in force
**Area:** operations
**Decision:** After a restart, a lost id that moves money is `repeat_not_allowed` until the venue allows that id. It is then repeated by its lost receipts, as before.
**Cost:** One more step for each lost id. A program can no longer recover from a restart with nobody looking.

## The problem
[A fork's repeat paid twice](../bugs/clients/a-forks-repeat-pays-twice.md), and [a repeated loan lacked its pledge](../bugs/clients/a-repeated-loan-lacks-its-pledge.md).
Both have one cause. A lost receipt shows that a payment was owed in the lost history, and we took it to be owed in the new one. Every
documented program repeats an id after an error, so that guess was made with nobody looking.

## Options, and attacks on them
None of the others was built.

| Option | Why not |
| --- | --- |
| Prove that the lost header descends from the base. | The path needs lost headers. The peaks of its tree, saved with each receipt, prove a prefix that may end well below the base. |
| Chain each venue's batches by a hash, in its leaf and its receipts. | It would prove a repeat free of forks, but only to a journal with every lost receipt, so never with two gateways. It adds a hash to every batch, and does nothing for the loan. |
| Refuse if the kept log has an equal line under another id. | Fees are equal, and a line that is sent again may be edited. |
| Let a cycle name the pledge that it relies on. | Today's programs name none, and a payment may rely on anything. A co-signed trade does this already: its repeat is refused if it has a pledge. |
| Delete repeats, and send everything from the books. | It deletes the most code. But the id is what stops two gateways from both paying, and the receipts keep a failed line from being paid beside its retry. |
| One consent for all ids, in `reopen`. | A lender must wait for some pledges and not for others, and the borrower may make those again only later. |

## The choices within it
- **The code is new.** A program that meets `before_restart` withdraws the id and sends by its books, which would be the same guess.
- **The consent is in memory, and names the history.** The journal's format stays as released, and a second restart asks again. Once a repeat is
  signed, the journal shows that, and a plain call finishes it.
- **A repeat that moves no money needs none.** Its changes of rights are struck out in any case.

## What is left
A venue can allow a repeat that it should not have. The chain has what it needs to know better: in the test, `withdraw` of the other id says that it was paid.

## The tests
`crates/cli/tests/cli/following/repeats.rs` runs the two histories that look alike. In `restarts.rs`, no line of an earlier history may be paid unless every signer has allowed it since the latest restart.
