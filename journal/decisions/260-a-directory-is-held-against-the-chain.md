# A directory is held against the chain, row by row

**State:** in force
**Area:** clients
**Decision:** A row's `asset` must be the chain's name or a security's ISIN. A bad row spoils only the names that it may concern.
**Cost:** Other labels, such as `cash`, are refused. A command that uses an ISIN may read once more before it signs.

## The problem
[A line in USD paid EUR](../bugs/clients/directory-pays-the-wrong-currency.md), and [one bad row stopped every cycle](../bugs/clients/a-bad-row-stops-every-cycle.md).

## The options for `asset`
| Option | Verdict |
| --- | --- |
| Only the chain's name | The simplest, but the manual gives an ISIN to a bond that the chain calls `GILT-2030`, and statements need it. |
| Any label that is no other asset's name | `GBP` or `Dollars` on a euro account would still pay euros. |
| The chain's name, or an ISIN for what is no currency | Chosen. |

The chain cannot vouch for an ISIN that it does not know. So the rows must agree: one ISIN for one asset, among all accounts that are proved anyway, and each ISIN's first and last. If they disagree, all of that ISIN's names are refused. A majority would keep more names working, but would pay the wrong bond when most rows are wrong.

An account's asset never changes within an epoch, so the gateway keeps what it has proved. Before, it asked again for every cycle. A private chain proves only a venue's own accounts. The two accounts of a `sweep` or a `funder` must hold one asset, so another's name is held against the own account beside it.

## The options for a bad row
| Option | Verdict |
| --- | --- |
| Keep the last good file | A name that was removed would go on being paid, and a restart would change the answers. |
| Skip the row | Without `M1,EUR`, the bare `M1` becomes unique, and pays dollars. |
| Spoil the names that it may concern | Chosen. If its columns are unknown, each of its cells is spoilt as an id. |

The same rule replaces the guesses about prose in quoted notes. A line in quotes that could be a row spoils its cells, which costs a real address nothing.

## What it does not catch
A directory that swaps two ISINs in every row, if the chain names neither bond by its ISIN. `books statement` holds its one row against the chain, and not against other rows.

Of 61 ways of saving one directory, 37 read alike and the others were refused with their cause. None was misread. Title rows above the heading are among the refused.
