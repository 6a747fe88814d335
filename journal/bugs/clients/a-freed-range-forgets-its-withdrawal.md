# Too low a `--free-from` reopens a range that the venue had ended itself

**State:** mended
**Cost:** a thief's ids stay used

## How it showed

It was found in mending [a freed id that was paid again](free-from-repays.md). A venue ends a range with `withdraw
--through`, and later frees that range. A cycle under one of those ids was then paid, unless the journal had begun it.
A `--give-up` of that withdrawal did the same. Nothing that was paid is paid again.

## The cause

A thief uses up a venue's ids with the very same batch, signed by the same key, and `--free-from` exists to undo that.
The journal did not record its own ranges.

## The first fixes

The journal records each range that it ends, and withdraws any of those ids again before it could be paid.

That left a venue with no journal, or an old one, and every successor chain. The venue's range and a thief's give the same chain and the same command, so one
of the two must need a word from the venue. `--stolen-after HEIGHT` disowns only the ranges that one key ended after a height.

Keeping every range ended by default was built, and undone. `--free-from` is promised to give ids back whatever the thief did with them. A venue that followed that manual rightly had
each cycle `superseded`, and each id that it tried ended for good.

The height is the client's option, and not in the new key's contribution, so that a venue which leaves it out needs no second hand-over.

So a range now has three verdicts: the venue's, a thief's, or unknown. The last is refused as `freed_range`, which pays nothing and ends nothing. With no option, a range is unknown if the journal has a payment of its own that was freed, which proves that `--free-from` was too low.
A height of another key's time used to make every range the venue's, so `--stolen-after 0` after a routine change of key ended the freed ids for good. That is now unknown too.

A wider refusal was built, passed its tests, and was set aside. It refused every export, and every journal whose own signing had not committed before the range. That left only a backup from before the range. But a venue that had followed the manual, and then begun a new journal, was refused too.

## What those left

A journal with neither the range nor a freed payment of its own, and an export. Take one history in which the venue ends the ids 2 to 9 and frees from 2 by mistake, and another in which a thief ends them and the venue frees from 2 as the manual says. A withdrawal has nothing random in it, so the chain, that journal and the command are the same bytes in both. The second must be paid, and so the first is.

## The fix

Protocol 12 frees no id, and uses up those that were freed.

## The test

`check/migration/test_freed_ids.py`.
