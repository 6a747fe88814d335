# A mandate's holder raised its own cap with no payment

**State:** mended in protocol 13
**Cost:** a draw now spends room that the keeper has set. On a chain with meters, each draw looks for one more

## How it showed
An independent test of the ledger gave a clearing house a mandate on an empty account, and a cap of 0 on that account's funder. The house paid the funder from the account, which drew the money straight back. Its room became 10^15, and it later took 1,000,000.

## The cause
A credit moved the actor's meter. A draw moved only the meter of the short account's keeper.

## The fix
[A draw spends its actor's room on the funder too.](../../decisions/627-a-draw-spends-its-actors-room.md) A first fix looked only within one transaction, so the holder could pay its own money in and draw it back in the next.

## The test
The scene `room_comes_back_only_by_money_that_stays`, in `crates/ledger/tests/ledger/protocol_13.rs`, holds on 13 and fails on 12. `draws_that_spend_their_actors_room_agree…` holds the parallel executor to the reference.
