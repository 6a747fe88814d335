# One hostile counterparty could stop the example venue's whole day

**State:** mended
**Cost:** none

## How it showed

An independent check played the other side of a deal against `sdk/python/examples/venue.py`, which venues will copy.

- A buyer that withdrew, or handed over rubbish, ended the program before it settled any of its own cycles. After a withdrawal it did so at every later run too.
- A buyer could reorder the postings of a deal that was paid. A seller with no journal signed that, and ended with `id_reused`. Nothing was paid twice.
- A seller could put a link in the shared folder, under the name at which the buyer writes its draft, and so have any file of the buyer's overwritten.

## The cause

Any deal's error was the program's. Two `Settle`s are equal in Python whatever the order of their postings, but to the chain they are different trades. And the name could be guessed.

## The fix

A deal that does not settle is reported, the day goes on, and the program fails at its end. The seller compares the order too, and withdraws when it is handed anything but the deal.
A draft is first written under a random name.

## The test

`test_the_example_venue_settles_its_day_though_a_buyer` and `test_the_example_venue_follows_no_link_that_a_seller_leaves_in_the_tray` in `sdk/python/tests/test_cosigning.py`. Each case fails without the fix.
