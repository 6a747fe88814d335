# A new client could not follow about 200 hand-overs

**State:** mended
**Cost:** a long binary list of hand-overs comes in pages

## How it showed

A review of changing the members calculated it, for 150 validators.

## The cause

One answer held them all, and a client reads at most 4 MiB.

## The fix

A binary list ends at 1 MiB, and a confirmation's at 64 KiB. The client takes the rest from one validator. With
`--trust`, a copy of the chain checks each page until the trusted one comes.

## The test

`a_new_client_follows_more_hand_overs_than_one_answer_holds`, in `crates/cli/tests/following`.
