# What a line's number names

**State:** in force
**Area:** clients
**Decision:** A cycle's lines are its transactions, unless it is all nets, when they are its trades. Whoever cannot see which gives no number, or answers `unknown`.
**Cost:** A trade in a mixed cycle has no number. Nor, in events and books, has one of a cycle that committed in parts at several heights. A lookup of a trade reads each net of its cycle.

## The problem
Plain lines were numbered by their nonces, and trades by the trades before them. In a cycle with both, [one number named two payments](../bugs/clients/one-number-named-two-payments.md).

## Options
| Option | Why not |
| --- | --- |
| Count every trade and transaction | An event sees one height, so it cannot know whether an earlier batch was a net. Every plain line beyond the first batch would lose its number, and stored numbers would change. |
| Always the file's line, with `trade` beside it | With `--net` the file's lines are the trades, and the chain cannot tell that from a file of `net` lines: the digest is the same. The usual netted cycle would lose its numbers. |
| Take a full net for a slice of `--net` | How full a slice is depends on the next trade, and a user may write a full net. It is a guess. |
| Refuse mixed cycles | Documents allow them, and some have committed. |
| **Count trades only in a cycle of nets alone** | Chosen. Its last batch uses up the id, so a run of nets from the first nonce to that batch proves it. |

Slices commit in one height, so a plain `--net` keeps every number. The books do not store which batch ends a cycle, so they note the nets that have no number, in rows of `withheld_accounts` that an earlier release ignores. The first fix made a table for that when it was needed. An independent test showed that this stops an indexer which may not create tables.

## What stays unknown
If a cycle's first nets have committed and the rest is open or withdrawn, nothing on the chain says whether the rest was nets. Line 2 is then a paid trade or an unpaid line. The first design answered for the trade, as before, which is the bug again.
