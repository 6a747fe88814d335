# A second journal paid a lost id again unasked, after too low an N

**State:** mended
**Cost:** One pass over the journal's index for each restart, and 16 more bytes of memory for each answered id.

## How it showed
An independent test of suspected losses settled id 20 with one journal, lost it in a restart, and reopened at 10 with another. The first journal held the lost receipt, and a plain repeat paid it again.

## The cause
Whether an id was old was judged by N alone, before the journal was looked at.

## The fix
A receipt from before the restart, for an id from N up, proves N too low. That journal then treats every id up to its highest such one as old, since the ids between may be lost ones of a third machine.

A batch that was only signed proves nothing. A client that has yet to hear of the restart signs new ids for the old history too.

## The test
`a_journal_that_proves_n_too_low_repeats_nothing_unasked` in `crates/cli/tests/cli/following/repeats.rs`.
