# Over a narrow link, one liar or a second archive kept a height from a venue at every try

**State:** mended
**Cost:** `used_before` takes up to 6 s longer (now 24 s) if one validator gives the receipt and others stall over its height

## How it showed

An independent check attacked [two](copies-of-a-height-crowd-each-other.md) [fixes](../clients/slow-archive-is-passed-over.md) together. It repeated a paid id with no journal, on real validators,
over a link on which one copy of that height took 3 to 4 s. Nothing was paid twice, but no repeat helped.

| The validators | The venue |
| --- | --- |
| Five of seven have pruned the height, and the two farthest are archives | was told `used_before`, by the command and by Python |
| All four have it, and the nearest passes its health checks but never sends it | had no answer in 60 s, in Python |

## The cause

Copies that are fetched at once share the link, and each runs out of time. The cure is to ask one validator alone.
Neither library did so once `n − f` had said `not_held`, and Rust asked even a lone archive for a new copy every half second. Otherwise Python did, but always of the nearest.

## The fix

Before it calls a height pruned, a client asks one of those that ran out of time again, alone. That one is drawn by lot, and so is the first of each of Python's later rounds.

Only one is tried, since liars that stall could otherwise hold up `used_before` for minutes. So beside such liars it can take some repeats to reach an archive.

## The test

`an_archives_height_is_fetched_alone_if_its_copies_have_crowded_each_other` in `crates/node/tests/api/paying_once.rs`, and
`test_some_honest_validator_gets_a_narrow_link_to_itself_though_the_nearest` in `sdk/python/tests/test_ids.py`. Each fails without the fix. Both real cases now give the receipt in 11 to 15 s.
