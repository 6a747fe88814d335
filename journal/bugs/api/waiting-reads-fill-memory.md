# Reads that waited for one height filled a validator's memory

**State:** mended
**Cost:** a party with about 32 MiB of large answers under way is told `retry_later` sooner

## How it showed

An independent test of the guards sent 140 reads of 64 pages, all with one `min_height`. One venue took a validator to 1.3 GB, and nine ended one that had 8 GiB.

## The cause

The reads woke together, and execution copied 3.5 MB for each. No pool counted a copy until it was encoded.

## The fix

Every read of the state goes through `Api::read_at_least`. That charges the copy to its party on the execution thread, before the next is made, and refuses with `retry_later` once the party has its share. Pages are refused before they are copied. A copy stays charged while it waits to be encoded.

## The test

`test_reads_that_wait_for_one_height_stay_within_their_pool` in `check/guards`.
