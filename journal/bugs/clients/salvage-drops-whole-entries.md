# One flipped bit cost a journal every later receipt

**State:** mended
**Cost:** a finished cycle's batches are stored twice, so a journal grows up to twice as fast. A damaged journal is read into memory

## How it showed

An independent test of the clients flipped a bit in the second of 21 ids. The copy had 3 of 42 whole entries. By reading, an older copy of the same name also passed for the new one.

## The cause

Only the bytes before the flaw were copied, to a file named after their number.

## The fix

Two earlier fixes copied whole entries beyond the flaw, but left out later signings, cut-offs, and every receipt of a cycle whose signing had the flaw. An independent test also read that a journal with a damaged head was copied under the caller's name, whoever had written it. That was real. A later one got `journal_version` for a flipped bit, and no copy after a first sector of ones.

Now [nothing that is whole is left out](../../decisions/210-what-a-damaged-journal-keeps.md), one changed byte is put right, and each batch is stored again with its receipt. A journal whose head is destroyed is copied only if its entries prove to be the caller's.

## The test

`crates/cli/tests/following/damage.rs`. The first six fail without the fix. `test_one_changed_byte_of_an_old_journal_is_put_right` damages what the first release wrote.
