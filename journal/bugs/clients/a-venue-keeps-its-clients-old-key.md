# A `Venue` connected with its client's earlier key

**State:** mended
**Cost:** such a pair is refused when it is opened, also where validators are set to take batches from anyone

## How it showed

An independent test of the clients opened a `Venue` with a new key on the program's `Client`. Every cycle failed with `bad_credential`, which blamed the new key. A client with a read key, or with another venue's, gave `not_permitted`.

## The cause

A client keeps its first identity, and `Sender::new` did not look.

## The fix

It refuses the pair as `wrong_key`, and says to make a new client. A test chain still lets venues share one whose key counts. Replacing the identity was rejected: the client's other users would suddenly read and pay as someone else.

## The test

`test_what_a_decree_will_bring_in_is_not_final_and_is_then_found` in `check/guards/test_classes.py`.
