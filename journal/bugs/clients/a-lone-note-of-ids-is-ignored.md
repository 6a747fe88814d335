# `reopen` ignores an id that at most a third of the validators remember

**State:** open
**Cost:** A venue must reopen far above every id that it has sent.

## How it showed
An independent review refused this part of [a limit](a-low-n-that-nobody-remembers.md). With from one to `f` honest notes left, `reopen` has the higher id in hand and drops it without a word. With a lost journal, a line can then be paid twice.

## The cause
Nothing proves a note, so those could be liars', and [to prove one](../../decisions/650-validators-note-the-highest-ids.md) would cost every height.

## What is left to try
Refuse an N below any single note, unless the venue names that validator in a flag, and print the highest note in `reopen --show`. A liar would then cost one flag. That has not been attempted.

## The test
`a_venue_does_not_reopen_unawares_below_an_id_that_one_validator_remembers`, in `crates/cli/tests/cli/following/repeats.rs`, is expected to fail.
