# Liars and a hostile venue kept an honest carrier in debt, so that a batch there was never ordered

**State:** mended
**Cost:** speed: a liar in debt can have 64 KiB of waste read in a round, where its budget is 6 kB, if a batch in that parcel stays unordered for 12 rounds. A hostile venue could always give it more.

## How it showed
In a script with default settings and `f` liars. A hostile venue handed one honest carrier large batches, and four liars first showed each to `f` other honest validators. To those, the carrier's parcel was a fifth copy, and so waste.
The liars acknowledged it, so it was ordered, and charged however deep the debt already was. They acknowledged no parcel with an honest venue's batch, which then had too few holders.

| An honest venue's batch of 84 kB at that carrier | Validators | It waited |
| --- | --- | --- |
| After 5 s of that | 64 | 34 s |
| While it went on | 16 | Over 120 s, when the run ended |
| With the fix, after 5 s of that | 64 | 1.6 s |

A small batch waited too, if the liars kept showing copies of it, or if it shared a parcel with the hostile venue's. A venue that tries other carriers gets past one such. Nobody has tried to indebt them all.

## The cause
A validator left a debtor's parcel unread unless it was light and held no waste. But a carrier cannot know what liars have shown its peers, and to those peers it looks just like a liar that copies.

## The fix
A parcel that has been left unread for three eighths of `collection_depth` is read all the same, if one of its batches is alive and in no ordered parcel. Each carrier has 64 KiB of weight a round read in this way.

The debt itself stays. A cap on it would not end an attack that goes on, and liars that take turns with their creditors would multiply their budgets.

## The test
The three tests in `crates/validator/tests/validator/indebting.rs` fail without the fix.
