# A batch can wait 2 s at a newcomer that may not yet sign

**State:** unconfirmed
**Cost:** none yet

## How it showed
In [a sweep of the simulator](../../measurements/the-raise-to-protocol-13.md), a batch waited 2 s, where 1.98 s is allowed.

```sh
tidewater-lab sim --validators 7 --seeds 1300848 --decrees-and-nets --epochs
```

## The cause
A newcomer had taken the batch as an epoch ended. In the next it signed nothing, while it waited its 2 s for one validator that gave false answers to its challenge.
The same wait in the epoch before had been cut short by that epoch's end. So a validator takes batches while it waits to start.

Nothing was tried. That seed now passes with other timing, so no test shows it.
