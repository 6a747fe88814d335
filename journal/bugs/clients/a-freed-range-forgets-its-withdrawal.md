# Too low a `--free-from` reopens a range that the venue had ended itself

**State:** open
**Cost:** none yet

## How it showed

It was found in mending [a freed id that was paid again](free-from-repays.md). A venue ends a range with `withdraw
--through`, and later frees that range. A cycle under one of those ids is then paid, unless the journal had begun it.
Nothing that was paid is paid again.

## The cause

A thief uses up a venue's ids with the very same batch, signed by the same key. The two histories are equal, and
`--free-from` exists to undo one of them.

## What was tried

Keeping every range closed would leave a robbed venue with no ids. A withdrawal of one id does stay, whoever signed
it, since that costs the venue only that id.

## The test

`an_id_of_a_range_that_the_venue_ended_itself_stays_ended_without_its_journal` in `crates/cli/tests/venue`, which is
expected to fail.
