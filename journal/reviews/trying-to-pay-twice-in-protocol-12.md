# Trying to pay twice in protocol 12

An independent test spent an hour trying to pay twice, revive a right, cost a pledgee its collateral, or get a false final answer. It read the code for
leads, and ran each on real processes: chains of four validators, one of seven, and the programs of releases 9, 10 and 11. It began on `52164265`,
and went on with `4fb87772`, which had the first mends.

**Verdict: plain repeats after a restart held, and their edges did not.** Twenty-one scripts each showed a fault. Three paid twice.

## What broke

*Rerun* means that the script passed on a later build. *Not rerun* means that a mend landed which this test never ran.

| Fault | What was seen | At the hour's end |
| --- | --- | --- |
| A lost id was called unused | A refused repeat said "nothing was sent, and the id is unused". The line went under a new id, and another journal repeated the old one. **Paid twice.** | Rerun |
| [An id that protocol 10 had freed](../bugs/ledger/the-last-freed-ids-are-forgotten.md), above 5 × 10^12 | It was unused after the upgrade. **Paid twice,** and `withdraw` said that a paid id never was. | Rerun. Above 1.7 × 10^13 it is a limit. |
| [A fork's repeat](../bugs/clients/a-forks-repeat-pays-twice.md) | The lost side had sent a line again, and the kept side paid the first id. **Paid twice.** | Rerun. An unseen fork is a limit. |
| [No restart behind a decree's epoch](../bugs/operations/no-restart-behind-a-decrees-epoch.md) | No plan was allowed. Without `epochs.json` one was: a replaced key worked, and a venue's journal halted every validator. | Rerun, both ways |
| [A pending `rekey` was dropped](../bugs/operations/a-hand-over-drops-a-pending-rekey.md) | No hand-over said so. The council resumed the venue, and the thief paid. | Not rerun |
| [A suspended venue pledged to itself](../bugs/ledger/a-suspended-venue-pledges-its-way-out.md) | With a new key and `keep`, it emptied its accounts. | Not rerun |
| [A held funder](../bugs/ledger/a-held-funder-costs-a-pledgee.md) | A defaulter named one, and its pledgee waited until the pledge lapsed. | Rerun |
| [A replaced issuer](../bugs/operations/a-restart-revives-a-replaced-issuer.md) | The decree was lost. It reopened, and issued. | Rerun |
| [An unseen fork](../bugs/operations/an-unseen-fork-lifts-a-signed-suspension.md) | It used a serial again, so a councillor dropped a suspension that it had signed. | Not rerun |
| [A second restart hid a revocation](../bugs/clients/a-second-restart-hides-a-revocation.md) | `undone` was empty, as after the upgrade of a chain that had given up. The mandate paid. | Rerun |
| [A repeated `sweep`](../bugs/clients/a-repeated-sweep-pays-more.md) | Its receipt showed 100, and it moved 1,000. | Rerun |
| [A successor's assets](../bugs/operations/a-successor-swaps-currencies.md) | Listed in another order, they made 999.99 USD into 99,999 JPY. | Not rerun |
| [A directory in pence](../bugs/clients/a-directory-in-pence-pays-pounds.md) | `GBp` passed for `GBP`. | Not rerun |
| [A lost trade](../bugs/clients/repeating-a-lost-trade-cancels-it.md) | The cosigner's repeat withdrew it. | Rerun |
| [A lowered ceiling](../bugs/ledger/a-restart-lowers-the-ceiling.md) | No id would reopen the venue. | Rerun |
| [A high id that the upgrade lost](../bugs/clients/a-lost-high-id-stops-a-reopening.md) | The same. | Not rerun |
| [A lost `reopen`](../bugs/ledger/a-lost-reopen-revives-a-pledge.md) | A pledge that had lapsed paid its pledgee. | A limit |
| A lost hold | A second restart lost the whole epoch of a hold. A pledge lapsed, though its keeper had never reopened. | A limit |
| A loan without its pledge | A lender's repeat lent again, while the lost pledge stayed lost. A pledge also lapses while its *pledgee* is held. | The manual now warns the lender. |
| An old grant stayed in `undone` | This came with a mend. A grant that had since been made again and revoked was listed at the next restart. | Not rerun |
| A struck `sweep` lost its amount | So did this. It was said to have failed, and the repeat overwrote its saved receipt. | Not rerun |

Smaller: `reopen --show` said "on hold" after `lift_hold`. A refused draft was a 400 though its id was paid. The second id of a lost `grant_capped`
stayed unfinished after `resume`.

## What held

- **Nine random runs, with 53 restarts.** Two gateways sent plain cycles, nets in slices and co-signed trades, and raced withdrawals. Journals were lost
  and rolled back. Some runs began on protocol 10 or 11, some were private, and most changed epochs online. Two killed the validators under load, and
  lost two or three disks each time. Each line paid an account of its own. None was paid twice, and each repeat that said `ok` had paid. Five runs
  audited from height 1. The others were private, or had lost their archives.
- **The council's pick.** Seven validators signed two plans, and a councillor signed both at once, and again through a link to its key. Only one plan was completed.
- **Lapsed pledges,** after clocks an hour fast were corrected across an upgrade, a restart or a lost disk.
- **Read keys.** Revoking, replacing and suspending each ended an open stream. None came back after `resume`, a migration or a restart, or on a successor.
- **Refusals of a paid cycle,** in about 35 forms through the commands, the gateway and Python, said `id_in_use`.
- **Directories** with a wrong asset, in postings, nets, sweeps and mandates, on an open and a private chain.
- **A restart behind a change of validator,** an admission and a listed asset, once that was allowed. So did a restart straight from protocol 9.
- **Old programs and old batches.** Release 11 could not pay on protocol 12, and a batch signed by hand neither committed nor renewed after a restart.
- **Lost receipts, cursors and books** all said `given_up`.

## Where the manual misled

- "A hold costs a pledgee nothing" is so only of the keeper's hold.
- "Has lost receipts: new receipts" is not so of a cycle whose cut-off has passed. Its repeat withdraws it, and says to repeat it with the journal that has those receipts.
- A base "may lie in an earlier epoch" was not so of an epoch that a decree began.
- Only `formats.md` said that a hand-over drops a pending decree.
- A lost trade needs `--allow-renewal`, which was not said.

## What was not tried

Lying validators, partitions, pruned history, damaged journals, HSMs, generated clients, the Rust library directly, chains that split under release 11,
and ids that protocol 11 freed. The forks used a test chain's copied folders in place of disk images. Each random run was a few minutes long.
