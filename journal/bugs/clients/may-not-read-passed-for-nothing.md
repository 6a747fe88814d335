# "You may not read" passed for "you have nothing"

**State:** mended
**Cost:** A private answer that shows none of the venue's accounts takes a proof of the council too. The first such answer after a decree is asked for twice, which is one more commit.

## How it showed

Two independent tests had the council change a reader's rights during its reads. `accounts` proved that a suspended venue had none. A statement of once-open heights left credits out, saved its cursor past them, and passed. An administrator was shown 5 of 60.

## The cause

The ledger certifies the same empty answer for both. The statement took each account that it was not shown for another venue's.

## The fix

The client believes such an answer only once the reader's right at that very height is proved: see [decision 561](../../decisions/561-proving-a-readers-rights.md). Otherwise it fails as `not_permitted`. Every read of a private chain's accounts passes that one check.

## The tests

`a_statement_takes_no_answer_from_a_time_when_its_reader_could_not_see_the_accounts` in `crates/cli/tests/cli/venue/answers.rs`, whose validators also repeat an old answer.
