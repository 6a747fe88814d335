# A large ordered cycle took minutes to repeat without its journal

**State:** mended
**Cost:** one read of the venue's leaf, and a lookup for each batch that is paid

## How it showed

When order became the default, repeating a paid cycle of a million without its journal took 99 s, where an unordered one had taken 7. Finishing one that was a quarter paid took 27 s.

## The cause

A validator copies only about four other batches' receipts into the reply to one submission, and one more for each 16 batches in it. It calls the rest `pending`.
An ordered part has hundreds of batches, so it was sent dozens of times, with pauses that grew to 2 s. The small parts of an unordered cycle had hidden that.

## The fix

At the first `superseded`, the venue stops sending, reads its leaf, and looks up the batches whose nonces are used. It sends only the rest. Smaller parts would have mended the pauses, but would still upload all that is paid.

## The test

`a_large_cycle_that_is_repeated_without_its_journal_is_not_sent_over_and_over` in `crates/node/tests/api/order.rs` counts the batches that leave.
