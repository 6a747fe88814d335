# Too low a `--free-from` reopens a range that the venue had ended itself

**State:** partly mended
**Cost:** a journal that has ended a range is of version 5; after a thief's range, an export and a new journal each need one option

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
each cycle `superseded`, and each id that it tried ended for good.

The height is the client's option, and not in the new key's contribution, so that a venue which leaves it out needs no second hand-over.

So a range now has three verdicts: the venue's, a thief's, or unknown. The last is refused as `freed_range`, which pays nothing and ends nothing. With no option, a range is a thief's only if the journal looks as it does after the manual's steps: its own signing committed before the range, and none of its payments was freed. An export has no journal, and always asks.
A height of another key's time used to make every range the venue's, so `--stolen-after 0` after a routine change of key ended the freed ids for good. That is now unknown too.

## What is left

A backup or a standby's journal that is older than the venue's range, when `--free-from` was too low for the range but above all that this journal paid. The chain, the journal and the command are then the very same as when a thief ended the range and the venue followed the manual. No program can pay the one and refuse the other. Refusing both would break the promise that `--free-from` gives ids back whatever the thief did with them, for venues that made no mistake.

## The test

In `crates/cli/tests/venue/freed_ids.rs`: `a_journal_keeps_its_own_range_ended…`, `an_id_of_a_range_that_the_venue_ended_itself…`, `a_thiefs_range_is_given_back_to_the_kept_journal…`,
`only_a_range_that_the_stolen_key_ended…` and `a_successor_is_given_the_freed_ids…`. `a_backup_from_before_the_venues_own_range…` is expected to fail.
