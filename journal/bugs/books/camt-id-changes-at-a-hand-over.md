# One camt.053 statement got a second `MsgId` when empty heights were dropped

**State:** mended
**Cost:** the books keep the times of up to 256 dropped heights for each hand-over

## How it showed

An independent test of the clients ran the same command before and after a hand-over. An importer that goes by the id would have booked every entry twice.

## The cause

The id was a hash of each end's height and time, and an end moves to the base when its height is dropped.

## The fix

From protocol 11 it is a hash of the moments that were asked for, their positions in the log, and the height, epoch and time of the last transaction. Those three were missing at first, so an independent test got one id for a given-up statement and for the true one. Ids that earlier releases gave out must stay, so spans that end before protocol 11 keep the old hash. For those, and for the closing time, the books remember the dropped heights' times. Books that never had those heights cannot know them.

## The test

`a_camt_statement_stays_the_same_when_its_last_empty_heights_are_dropped`, in `crates/cli/tests/following/books.rs`.
