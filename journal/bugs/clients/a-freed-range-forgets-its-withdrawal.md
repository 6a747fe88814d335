# Too low a `--free-from` reopens a range that the venue had ended itself

**State:** partly mended
**Cost:** a journal that has ended a range is of version 5

## How it showed

It was found in mending [a freed id that was paid again](free-from-repays.md). A venue ends a range with `withdraw
--through`, and later frees that range. A cycle under one of those ids was then paid, unless the journal had begun it.
A `--give-up` of that withdrawal did the same. Nothing that was paid is paid again.

## The cause

A thief uses up a venue's ids with the very same batch, signed by the same key, and `--free-from` exists to undo that.
The journal did not record its own ranges.

## The fix

The journal records each range that it ends, and withdraws any of those ids again before it could be paid.

That left a venue with no journal, or an old one, and every successor chain. The venue's range and a thief's give the same chain and the same command, so one
of the two must need a word from the venue. `--stolen-after HEIGHT` disowns only the ranges that one key ended after a height.

Keeping every range ended by default was built, and undone. `--free-from` is promised to give ids back whatever the thief did with them. A venue that followed that manual rightly had
each cycle `superseded`, and each id that it tried ended for good. The bug that is left takes too low a `--free-from`, against the manual, and also a missing journal.

The height is the client's option, and not in the new key's contribution, so that a venue which leaves it out needs no second hand-over.
Trusting a journal that is older than the range and does not list it was weighed, since the manual's steps would then need no option. But a backup or a standby's journal looks the same.

## The test

In `crates/cli/tests/venue/freed_ids.rs`: `a_journal_keeps_its_own_range_ended…`, `an_id_of_a_range_that_the_venue_ended_itself_stays_ended_without_its_journal`
and `only_a_range_that_the_stolen_key_ended_after_the_named_height_is_given_back`. The second is expected to fail.
