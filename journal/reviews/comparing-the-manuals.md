# Comparing the old manual with the new

An independent review, by a model that wrote none of either, read each page at `0df050ca` beside its rewrite at `0bca82d6`. It then
read the 626 rows of the writers' lists, [for users](the-promises-of-the-users-pages.md) and [for the design](the-promises-of-the-design-pages.md),
and [the promises at `402024df`](the-promises-at-402024df.md). A script listed every name in code type that the old pages had and the new
ones lack. The references were compared by a diff of words. `docs/performance.md` had not changed.

No promise of safety was lost. All that is listed below is mended, unless it is under [What is left](#what-is-left).

## Promises that were weaker or gone: 15

| Promise | The rewrite | Now in |
| --- | --- | --- |
| A batch that reaches an honest validator whose queue can take it is ordered. | Only one that it "accepts" | `promises.md` |
| What one caller holds or asks for takes nothing from another's share. | Only that nobody "can take" a share | The same |
| Receipts verify from the genesis alone. | No "alone" | The same |
| Waits do not spiral. | Gone | The same |
| A repeat with no journal gets the same receipts. | Only in the protocol's page | The same |
| A lot falls to an honest validator whomever an attacker corrupts. | Gone | `protocol.md` |
| A vertex usually fits one packet. Old vertices are collected. (Two) | Only in the journal | The same |
| `cosign review` shows a net's trades and no position. | Gone | `trading.md` |
| After freed ids, those below the reopening pay nothing more. | Gone | `after-an-upgrade.md` |
| `status` verifies the proof against a liar. | Gone | `members.md` |
| The last log line is `error[code]: …`. Each alert names its section. (Two) | Gone | `running.md` |
| A plan makes empty heights again, so that their numbers are not reused. | Gone | `upgrading.md` |
| A councillor's `sign` demands each suspension that it has signed. | Gone | `restarting.md` |

The first three were weakened in just the same way by the rewrite before (W1, W13 and W7), and had been restored once already.

## False sentences: 8

The rewrite made four:

- A restored data folder "can make the validator sign conflicting proposals". A restored folder is noticed. The warning against
  disk images, which are not, had left that page.
- An old image "counts until 32 rounds after it equivocates". That lost its "otherwise".
- The gateway keeps 16,384 connections. That lost "if its limit on open files allows".
- A read-only gateway answers every `GET` but `/cycles`. It answers none under that path.

Four were in the old pages too:

- "Adjacent `net` lines of a file are separate transactions again." They commit separately, but in an ordered cycle the ledger
  joins them if they land in one height. Two opposite nets of 50.00, between accounts that held 10.00, both settled. With `--unordered`
  both failed. That is what [the ledger's rules](../../docs/reference/ledger.md) say, so only the documents changed.
- The page on time, and the formats, said that every hand-over raises `setbacks`. By `Chain::first_time` only an offline one does. A
  verifier that followed the formats would have refused the first header after a decree's change of epoch. (Two)
- `strangers_may_read` "never" shows a private chain's trades. It does on a test chain, as the page on privacy says.

## Other losses

| Kind | Count | The worst |
| --- | ---: | --- |
| Steps and warnings | 21 | After a restart, pay a lost `sweep`'s amount once: the rewrite said to send the line again. `--unordered` is only for independent lines. Sign with `--allow-renewal` after an upgrade. |
| Reasons | 14 | Nine limits had lost the reason why no program can mend them, which `CONTRIBUTING.md` demands. "Drained" was used and never explained. |
| Fixed names | 9 | Six workloads, `seesaw`, `cordon` and `/events?after=CURSOR` |
| Other names | 5 | `--timeout`, `an_archive`, `not_an_archive`, `venue_window_mb` and *twins* |
| Riddles | 18 | "No class means unpaid" reads as its opposite. It now says that no error proves a cycle unpaid. |

Eleven rows of the lists named a page that did not hold all of the row: U10, U31, U46, U50, U134, U334, U346, D3, D29, D175 and D176.
Eight rows send the reader to `--help` or `/openapi.json`, and each of those does hold its fact.

## The changelog

Every row of the old tables of breaks is still there. The newest release's prose had become a table, with steps that nobody had run.

A chain of `0f4186d4`, with four validators and a council, was paid on, indexed, and upgraded by the steps as written. These then
behaved as their rows say: `migration_needed`, the JSON error, the council's two signatures and its note, repeats and old receipts,
the books' version and CSV, `nonce --save`, `Accept`, `If-Match`, the ceiling, `pledge_lapsed`, `id_in_use`, `frozen`, a directory's asset,
`suspend`, an `asset` order, an empty decree, `--open`, `TIDEWATER_LOG` and `decided`. The Rust and Python names were looked up in the code.
The rows on restarts, freed ids, Btrfs, HSMs and the lab were only read against the ledger's rules and the old text, and not run.

| Fault | Count | Which |
| --- | ---: | --- |
| A break was missing. | 5 | `PeerConvicted` outlasts a restart. `with_leader` names both primaries. From protocol 10: ditto marks, a decree's position, and the journal's growth. |
| A step was wrong or incomplete. | 6 | `--no-council` also needs an auditor. Books of version 4 shut out old programs. An earlier suspension must be made again. `Keepers::extend` takes no arguments. Two rows on `renew` disagreed. |
| A row was no break. | 1 | `tidewater_trades_total` did not exist in `0f4186d4`. |
| The program differed. | 1 | The gateway answered a suspended key's payment with 409, and not 403. [Another check](the-promises-to-venues-in-protocol-12.md) had found that. |

## The books' example

It had lost three checks. On an open chain, `answers_come_as_tables_json_and_csv` makes the draw from a funder, and compares the first two
rows of `balances --csv`. No test compared a statement with a proof at one height. All three are back in the page, which CI runs on a
private chain.

## What is left

- **The manual is still far over its 35,000 words.** It had 72,000 by `wc -w`, and the rewrite 57,600. Fifteen repeated facts were cut, but
  the losses cost more, and it now has 58,200, or 47,900 without examples and markup. The references are 18,400, and the changelog 4,700. The rest is nearly all
  promises and steps, so the target needs fewer features, or references that are not counted.
- "Where two pages differ, the stronger promise stands" stays withdrawn, as the users' list announces.
- The promises call a restart that undoes receipts a bug, while the known issues list it as a limit. The old pages did the same.
