# A failover behind a pooler gave wrong balances and statements

**State:** mended
**Cost:** Three more statements for each answer.

## How it showed

An independent test of the clients promoted a replica that lacked the last commit, while `books` ran. The answer named the new height, lacked its payment, and exited with 0.

## The cause

Each of a reader's statements was a transaction of its own, so the pooler could send them to different servers.

## The fix

Each answer is read in one snapshot, which must still have the height at which the books were opened.

## The test

`open_books_give_no_answer_from_a_replica_that_is_behind`, in both databases.
