# Independent tests of `da0e6278`, of protocol 13, and of the mends beside it

Each test was by someone who had not written the code, on the real programs as separate processes. They took 20 to 55 minutes each, on two to four cores of a shared machine. Each find repeated, and passed with its trigger left out. Its page under [the bugs](../bugs/) says whether it is mended.

## Three tests of `da0e6278`

| Part | Finds | The worst | What held |
| --- | ---: | --- | --- |
| The core | 7 | Two allowed liars halted a chain that had grown from 4 to 7. All seven needed a decree that changes the validators. | Nine recorded storms on 16 to 22 validators, with up to 6 liars, had 92 decrees, 74 epochs and 13,896 receipts. None lost a receipt, forked, paid twice, or left a validator away. The load was light. |
| The clients and connectors | 13 | A repeat and a cosigner signed void pledges. `accounts` omitted a funded account. | 3,403 ids and 216,925 lines through 37 epochs agreed with an auditor's books. |
| The operator's tools | 12 | Five ways in which a restart gave a right back, and two in which it could not take an export. | 54 restarts under light load paid no id twice, and undid no receipt. |

The test of the core held its record against the promises. It found 9 broken, all by directed tests, and did not try the full size, floods, images, offline hand-overs, versions, HSMs or deployment.

## Tests of the changes

| Changes | Finds | Of which the change had caused | What held |
| --- | ---: | ---: | --- |
| Protocol 13 and its upgrade | 8 | 5 | The rolling upgrade, going back, and old clients on a raised private chain. Apart from a late halt or freeze, no late debit was paid. |
| Recovery and the cold start | 5 | 3 | Too low an N was refused through every interface. Books of all four releases opened. |
| The clients, the books and the last rules | 5 | 2 | Netting in parts, caps under random nets, `accounts` through kills and decrees, and mixed committees. |
| The validator and its API | 4 | 3 | A storm that mixed both releases, validators 1.2 s apart, and slow or lossy client lines. |

## What a review of the proofs found

It accepted the limits of a mandate that measures a funder, a late halt, a pledgee's time beside unheard clocks, an even split of the last signers, and a stall whose end must grow with its length. It agreed that no bound on waits among liars is certain, but not that this explains today's tail, so that bug stays open.

It refused four limits, which are open bugs again: a heavy draft, the rest of a late debit's batch, too low an N that a few validators remember, and an uneven split. It also found nine tests that had become looser, and none vacuous. Two are still so:

- The lab's newcomer may take 60 s, where it had 3. Slow visits are counted, and no test demands that there are none.
- The seeds that are pinned for bounds no longer run on protocol 12.

## Leads that nobody has followed

- One storm on protocol 13 failed a judge that models 12. The first mismatches were 13's rules for nets and pledges, and not all were explained. The audit passed.
- A stolen read key may spoil the stamps of its venue's other read keys.
- A file with a `resume` and then nets still settles by its heights. The manual says to wait for the answer, but `submit` does not refuse it.
- A restart does not repeat a lost `void_pledges`. The hold still guards the accounts.
- A validator that has said `ready`, and goes back to the old program, still counts.
- After an offline hand-over on 13, the old client says `unanswered` or `foreign_journal`, which mislead.
- `latest_header` reports any failure of its fresh reads as a stall, even that of a replaced key.
- A folder with neither key nor data cannot report.
- `books verify --history` needs `--from` if the export begins above height 1.
- With softhsm2, 18 of 411 concurrent starts failed as `bad_key`. It may be that module's own race.
- Unseating the first validator can leave a default chain with one archive, and nothing says so.
- A newcomer takes batches while its start still waits. Seed 1300848 then waits 2 s, where 1.98 are allowed.

Three more have since been mended: [a note of a later epoch](../bugs/operations/a-note-of-a-later-epoch-was-passed-over.md), [early damage to an export](../bugs/operations/early-damage-kept-an-export-out.md), and [notes of ids near the ceiling](../bugs/clients/a-lone-note-of-ids-is-ignored.md).
