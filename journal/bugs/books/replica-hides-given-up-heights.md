# Behind a pooler that reads from a replica, books could keep given-up payments

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients suspected such a pooler. Queries were already safe, but the indexer was not. With a view in place of the replica, it crossed a hand-over that gave up a payment, and left the books open.

## The cause

It judged a hand-over by reads outside its transaction. A replica that was behind showed books that ended below the base.

## The fix

The indexer reads the books' rows only inside transactions that hold the writer's lock.

## The test

`postgresql_books_are_not_taken_across_a_hand_over_on_a_replicas_word`, in `crates/books`.
