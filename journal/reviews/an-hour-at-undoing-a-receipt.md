# An hour at undoing a receipt

After [a first try](trying-to-undo-a-receipt.md), another independent check tried to undo a receipt, pay a cycle twice, settle a draft late, or lose something that `a7e4c72` had stored.
It ran from **22:24 to 23:25 UTC** on 8 January 2027. The first 12 minutes went on reading, and interruptions took several more.
It used real validators on loopback with no preview, on a busy machine. The programs were those of `a63be926`, and then builds with the mends. It changed no code.

**No id was paid twice, unless `--free-from` had freed it, and all that it tried of `a7e4c72`'s opened whole. But it found faults beyond [the five limits](../designs/time.md#what-provably-remains).**

## What broke

Each mend was tried once, with the scene that had found its fault. The scripts are not in the repository.

| Scene | What happened | Since |
| --- | --- | --- |
| Image every machine, migrate, pay, put the images back, and migrate again. | The receipt was undone while its gateway was connected, and no validator halted. A standby withdrew that id as unpaid. | Validators stop as `forked`. |
| Three images of four, from before a receipt, are migrated. | The hand-over claimed to give up nothing. Journals and books noticed, but a statement's cursor went on in silence. | A stated limit |
| An id is tried in an outage, and repeated after its cut-off. Only one of the two tries names the cut-off, in either order. | It was paid late, with status 0. | `too_late` |
| `--give-up` undoes a withdrawal or a payment that this journal had answered but not signed. | The id was not listed as unfinished, and a cut-off from a repeated run was forgotten. | It is listed, and keeps its cut-off. |
| Validators' clocks are 50 s fast for 5 s. The indexer then stops. | `books statement --to now` left out a later payment, with no warning. | It warns. |
| The indexer's clock leaps a year with theirs, or `a7e4c72`'s time was stuck ahead. | Every later payment was booked a year ahead. | `books_ahead` |
| `f + 1` machines are paused while the rest are down, and a bare quorum returns. | With no liar and no slow majority, batches that were first sent 16 s late committed: cut-off cycles in 4 trials of 4, and drafts in 3. | The limit is reworded. |
| A second `--give-up` goes back into an earlier epoch. | A true receipt with an anchor to the first base was `false_receipt`. A cursor's error named the first base, and so hid an undone payment. | Both are mended. |
| Today's commands call a real chain that is not yet migrated. | They ask for a key, though they have a good one. | The changelog says when to upgrade. |
| A paid trade is drafted again after its drafter's key was replaced. | The cosigner gets `bad_draft`. Nothing is paid again. | Not tried again |

## What held

| Trial | Result |
| --- | --- |
| Two gateways and the command sent plain, netted, cut-off and co-signed ids, and withdrew some, for 16 minutes over three seeds. Meanwhile came kills, wipes, stalls, old folders and journals, clocks wrong by 3 s to a year, and 22 hand-overs, 11 with `--give-up`. | Of 1,397 ids, no line was paid twice or stamped past its cut-off. No draft that was held past its life settled. Only receipts above a given-up base were undone. Events, statement and books agreed. |
| 53 commands read a chain with every kind of `a7e4c72`'s transactions, by the old program and then the new. | Every old field was the same. Ids gave their old receipts, with and without journals. Open drafts of three signers were drafted again, and paid once. |
| `a7e4c72`'s Python journals and drafts, PostgreSQL books, a killed indexer and exporter, read keys, and exported accounts with used ids | All went on. |
| Migrating 2 million accounts, 65,536 assets, odd names, extreme parameters, pruned and damaged folders, two and five validators, and one that never ran | Balances and receipts stayed. A damaged folder was refused until the old program had mended it. |
| Images from between `sign` and `apply`, with a gateway connected | Nothing was certified above the base. |
| `f + 1` machines paused while the rest ran, or `f` while the rest were down, at four and at seven | Nothing settled late. With all four paused everything did, which is a stated limit. |
| Going back into protocol 9, and the return of a validator that held the lost base | Journals, books, exports and restores were right. |
| Replacing a venue's key by a hand-over | Each id was paid once. With `--free-from` below two paid cycles, both were paid again, as its review warns. |

## Not tried

Lying validators, partitions, power cuts, more than seven validators, folders over 100 MB, pledges under wrong clocks, HSMs, today's Python package, and any change to netting after `a63be926`.
Nor was the way on from a halt at rival hand-overs. Images were made by giving every file one time of birth, and pauses by holding back a stopped process's clocks.
