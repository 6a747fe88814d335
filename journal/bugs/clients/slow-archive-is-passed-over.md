# `used_before` was said though an archive had the receipt, if it was slow or busy

**State:** mended
**Cost:** a read of a pruned height takes up to 5 s longer if some validator is down, busy or silent

## How it showed

An independent check attacked [the earlier fix](archive-answers-too-late.md), with one archive and three validators that had pruned. Nothing was paid twice.
But the venue was told `used_before`, which is final, and so sent to look in its books for a receipt that it could have had.

| The archive | Where |
| --- | --- |
| took 1.2 s over a lookup or a height | Rust |
| took over 2 s | Python |
| said `retry_later` once or twice | Both |
| gave the receipt of a cycle's first batch, and the second then took over 5 s to commit | Rust |

## The cause

That fix waited only for a submission, and only for a request that was still open. Reads gave up as soon as `n − f` had said `not_held`.
And Rust counted those refusals for a whole part of a cycle, so they still stood after the batch that they were about had been answered.

## The fix

In both languages, once `n − f` have said `not_held`, the rest have 5 s, in which one that refuses for another reason is asked again. Rust counts the refusals for each batch, as Python did.

An archive that takes longer is still passed over, since a liar could otherwise keep a venue waiting for ever. Repeating the id asks it again.

## The test

In `crates/node/tests/api/paying_once.rs`: `a_slow_archive_is_waited_for_by_a_lookup_and_for_another_signings_batch`, `an_archive_that_is_busy_for_a_moment_is_asked_again`
and `an_archives_receipt_is_not_thrown_away_because_the_rest_of_its_cycle_is_slow`. In `sdk/python/tests/test_ids.py`: `test_the_one_archive_is_not_passed_over_though_it_is`. Each fails without the fix.
