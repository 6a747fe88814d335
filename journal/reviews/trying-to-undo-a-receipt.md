# Trying to undo a receipt

An independent check read the hand-overs and the new time, and tried them for **50 minutes**, from `e077c671` to `3f1f50e0` and one mend after it.
The aim was an hour. It ran real validators on loopback, four unless a row says otherwise, on chains that `a7e4c72` had made.

**Outside the stated limits, no receipt was undone, no id was paid twice, and no draft settled late.** But clients gave three wrong answers, and the check
mended those itself, so nobody else has attacked the mends.

## Found

| Fault | State |
| --- | --- |
| [A statement's cursor skipped payments](../bugs/clients/a-cursor-missed-a-late-hand-over.md). | Mended |
| [By a slow clock, `submit` called a given-up id paid](../bugs/clients/a-receipt-vouched-for-its-own-epoch.md). | Mended |
| So did a gateway, for ten seconds after a restart. `f38d9e47` missed one that starts in the outage. | Mended by "Count a first connection as a restart if a dial had failed" |
| The guide called a given-up id free. Its batch was posted again, and committed. | The guide is mended. |
| [A lost base ends the chain](../bugs/disks/a-lost-base-ends-the-chain.md). | **Open** |
| [A first read fails as if pruned](../bugs/clients/given-up-seems-pruned.md). | **Open** |
| [A migration by root looked like a failed disk](../bugs/operations/a-migration-by-root-looked-like-a-failed-disk.md). | Mended |
| [A restore before the migration panicked](../bugs/operations/a-restore-before-the-migration-panicked.md). | Mended |
| The systemd unit let no validator save `epochs.json`. | Changed, with no test, and not run under systemd |

## Trials

| Trial | Result |
| --- | --- |
| The guide's steps, on a chain with TLS, an accounts file, a read key, retired settings, an archive and pruning. It had cycles of each kind, a trade, a mandate and withdrawals. | Ids, receipts, balances, statements, books and exports were the same afterwards, with old journals and new ones, and again under mutual TLS. An old empty cycle is now refused, as the changelog says. |
| SIGTERM and SIGKILL amid four cycles of 20,000 | Refused as `not_drained`. After a drain, three were finished once, and one was withdrawn. |
| `localnet` of 1, 4 and 7, stopped eight times | Refused in the six that stopped just after a receipt. Nothing was lost. |
| Steps out of order or twice, two plans, copies and hard links of sealed folders, a lost `epochs.json`, every folder moved | Refused, or went on with every receipt |
| `migrate all` killed 32 times, with SQLite, PostgreSQL and an export above the base | All went on. |
| A fork by three old images, keeping each side in turn | A venue's witness halted it. Journals, books and exports refused the lost side. Its saved receipt passes as not anchored. |
| Three disks lost, and all four with an export left | The chain went on from the base. |
| Two gateways through hand-overs of both kinds | Each event came once, or the cursor failed with `given_up`, but for the faults above. |
| Twelve drafts among pauses, kills, wrong clocks and a hand-over, twice | Only the one under four slow clocks settled late, which is a stated limit. |
| Random kills, wipes, clocks and hand-overs, with the venue never stopped: seeds 1 and 2, seven minutes each | 60 hand-overs were made, 21 with one absent, and 27 refused. Each of 1,127 ids was paid once, and is once in the events, the statement and the books. |
| The same, seed 3 | **It failed before its final comparison:** an old id was `used_before`, and the statement failed with `not_held`. The run had wiped its two archives in turn, ten seconds apart, before either had fetched all history again. A wiped archive passes `/health` before it has. |

Images were made by giving every file one time of birth.

## Not tried

Lying validators, partitions, power cuts, a council, the next core, Python, and large folders.
By reading, a gateway that hears only old validators may give a newer cursor its own epoch, and so repeat events.
