# `paid` said that a barred id may yet commit

**State:** mended
**Cost:** one more `state`

## How it showed

It was noted while bars were being mended. A suspended venue withdraws an id, and is told that nothing more that its key signs under it can be paid. `paid` still gives the `state` as `unfinished`, and says that what has been signed "MAY YET COMMIT". No money moves, but `paid --cycle` lists no lines to send again.

## The cause

`paid` judges an id by its used nonces, and a bar uses none. The gateway's read of a cycle makes the same call.

## The fix

`paid` takes the bar from the same leaf as the used nonces, so its list of batches is complete. `withdrawn` would say too much, since a new key lifts a bar. The command and the gateway give the `state` as `barred`, and both libraries have a field for it.
There is still no `unpaid`: with a new key and another journal, those lines could yet be paid under the id.

## The test

`test_paid_does_not_say_that_a_barred_id_may_yet_commit`, in `check/guards/test_bars.py`.
