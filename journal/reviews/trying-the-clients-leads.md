# Trying the leads for the clients and the books

Independent tests left leads that they had no time for: [these](testing-the-fixes-of-protocol-11.md), [these](testing-the-second-fixes.md), and some at `402024df`. Each that could mean a loss or a wrong answer, and had no page, is here. "Real" means that a new test failed before the fix.

## Real

| Lead | Page |
| --- | --- |
| A salvage writes the caller's name on another's journal | [Mended](../bugs/clients/salvage-drops-whole-entries.md) |
| Another file with a past cut-off withdraws a half-paid cycle | [Mended](../bugs/clients/late-file-withdraws-another-cycle.md) |
| `withdraw --through` is killed after its commit | [Mended](../bugs/clients/pruned-withdrawal-is-forgotten.md) |
| `cosign review --key` with a fast clock | [Mended](../bugs/clients/fast-clock-cannot-review.md) |
| A child that is forked during an HSM's hang | [Mended](../bugs/clients/lost-login-ends-the-hsm.md). Its test showed [another bug](../bugs/clients/python-signs-with-a-blank.md). |
| A stuck Python call never loses patience | [Mended](../bugs/clients/stuck-call-keeps-its-patience.md) |
| A cycle with an expired batch keeps no receipt | [Mended](../bugs/clients/half-paid-receipts-are-not-kept.md) |
| `paid --cycle` with equal trades | [Mended](../bugs/clients/unpaid-miscounts-equal-trades.md) |
| A stray batch unties a net | [Mended](../bugs/clients/stray-batch-unties-a-begun-net.md) |
| `index --history` is anchored with no quorum | [Mended](../bugs/books/history-said-anchored-unasked.md) |
| `--until height:H@E` | [Mended](../bugs/books/until-ignores-the-epoch.md) |
| The books answer after `forked` | [Mended](../bugs/books/forked-books-go-on-answering.md) |
| A pooler that also reads from a replica | [Mended](../bugs/books/replica-hides-given-up-heights.md). It was real for the indexer, and not for queries. |
| Three unchecked tables of version 2 | [Mended](../bugs/books/old-books-restored-in-part.md). It was real for two. |
| `statement` has no `line` | [Mended](../bugs/books/statement-lines-look-alike.md) |
| `/events` says `more: false` early | [Mended](../bugs/books/events-end-early.md) |

## Mended before, by reading the code and its tests

- `--receipts` keeps a freed id's earlier receipt beside the new one, and refuses another chain's file.
- An oversized net is 400 at the gateway. `submit` no longer calls a cycle with expired batches finished, and the message of `too_late` says to send only the other lines. `settled` has a net's reference.
- A hand-over clears the cache of freed ranges. A replaced journal is read again before its cut-off is.
- `:memory:` and `file:books.db` are plain names. A Unix socket needs no TLS. The upgrade grants readers the new tables.

## No wrong answer, by reading

- **`--to height:H` names a millisecond that a later height may share.** The closing balance did hold within that millisecond, and no other would be right: the statement's own lines have it too. Giving each height its own would change booking times that must never change. Statements join exactly by height, and have different `MsgId`s. The manual now says not to go on from a height by its time.
- **`withdraw` may lose every race to a large ordered cycle.** It then lists all that was paid, and fails.
- **At 4,095 gaps an id cannot be withdrawn.** The answer is `too_many_runs`, which does not call the id ended. A range that joins a used id can still be withdrawn.
- **A `min_height` from before a `--give-up`** delays reads, and misstates none.
- **`run: new` for an id that another journal withdrew** is what this journal shows. Its batches are `superseded`.

## Not tried

A hand-over in the last minute of a leap of the chain's time. An unordered cycle that is [uploaded five to eight times over](../bugs/clients/thin-uplink-carries-many-copies.md) at 0.55 Mbit/s, which only delays it.

## The books' scripts

The 20 scripts that first showed the books' bugs were run again after these fixes. The one for backups was given the manual's new command. All exit with 0.
