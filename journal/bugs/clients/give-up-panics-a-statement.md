# A give-up between two reads panicked a statement

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients found it by reading.

## The cause

A statement reads who keeps each account after it has read the height. A give-up in between takes away the accounts that the height opened.

## The fix

It fails as `given_up`.

## The test

`a_statement_fails_if_its_height_is_given_up_while_it_reads_the_accounts` in `crates/cli/tests/following`.
