# Two stray quotes in a directory paid one member's money to another

**State:** mended
**Cost:** a cell of several lines is refused if two of its lines could each be a whole row

## How it showed

An independent test of the clients typed ditto marks in a column of notes. A payment to the second row's name went to the first row's account.

## The cause

[The fix for a stray quote](stray-quote-hides-rows.md) came to accept any quoted cell that closes where a cell can end. Two ditto marks make just such a cell, so the file is valid CSV, with one row fewer.

## The fix

A row is also refused if two of its lines each have a cell for every column, and a number under `account`. That first refused the address "12, rue de la Paix, Paris" too. So a line with a space after each comma counts as prose, if commas part the cells, and its cell does not lie between two that are read. A looser form of that exception spliced rows again, as another independent test showed.

## The test

`stray_quotes_never_drop_a_row_in_silence_or_join_two`, in `crates/cli/src/venue/directory/tests.rs`, since [a later fix](a-bad-row-stops-every-cycle.md) replaced this one.
