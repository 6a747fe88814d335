# A rival hand-over halted no validator

**State:** mended
**Cost:** none

## How it showed

An independent check took images of every machine, migrated, paid, put the images back and migrated again. The venue with the receipt said `forked`, but the validators went on, and a standby withdrew the paid id.

## The cause

Signatures cover the epoch's digest, so the receipt was false to those validators, and was no witness. The client then showed its hand-over, and they only refused it.

## The fix

A validator that is shown a truly signed rival of its epoch's offline hand-over keeps it, and stops until another hand-over. The same validators signed both, so neither liars nor retired keys can cause this.

## The tests

`test_old_copies_that_are_migrated_again_stop_at_a_receipt_of_the_first_migration` in `check/migration`.

## What is left

Only a client that ran across the restore shows its hand-over. One that starts later follows the rival first, and fails with `forked` as it opens its journal.
Validators [now pass the rival on](images-migrate.md). A cursor has its epoch's number and not its digest, so a reader alone notices nothing.
