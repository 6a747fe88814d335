# One flipped bit cost a journal every later receipt

**State:** partly mended
**Cost:** a damaged journal is read into memory

## How it showed

An independent test of the clients flipped a bit in the second of 21 ids. The copy had 3 of 42 whole entries. By reading, an older copy of the same name also passed for the new one.

## The cause

Only the bytes before the flaw were copied, to a file named after their number.

## The fix

Every whole receipt after the flaw is copied too, even if the head fails its checksum, and the name has the copy's checksum. Later signings are left out: the lost entry may be their cut-off.

A test of that fix found ended ranges and refusals dropped, and no copy after a wiped head. Those are mended. A receipt whose own batch is damaged is still left
out, since nothing then says what it paid.

## The test

`the_copy_of_a_damaged_journal_has_the_receipts_beyond_the_flaw` in `crates/cli/tests/following`.
`a_whole_receipt_is_saved_though_its_batch_is_damaged` is expected to fail.
