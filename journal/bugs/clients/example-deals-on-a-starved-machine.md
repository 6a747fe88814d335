# The example venues once withdrew from a deal in a test

**State:** no bug
**Cost:** none

## How it showed
`test_two_example_venues_settle_their_deals_once` failed once, at a low priority on 32 cores with a load of 270. Both sides withdrew, and nothing moved. Alone it takes 4 s.

## The cause
A draft lives for 10 s, and the example withdraws from a deal after 30 s. Both limits are there on purpose, since a signed draft is an option in the other side's hands.
On an idle machine a deal takes a quarter of a second. To miss them, something must be about fifty times slower, and that gives the very same failure:

| Stopped by `SIGSTOP` | Runs for | The test |
| --- | --- | --- |
| Each validator | 4% of the time, in gaps of 0.5 s | passes in 40 s |
| Each validator | 1.3%, in gaps of 1.5 s | both sides withdraw |
| Each venue | 2%, in gaps of 1 s | both sides withdraw |

We looked for a stall that needs no starvation, and found none by reading. Fifty runs at that priority and a load of 150 to 300 all passed, in 5 to 39 s.
The failing run's processes were not watched, so that it was starved is an inference.

## The fix
None. To withdraw is the right answer, and both sides gave it. Longer limits would only loosen the test, which is the one that trades under the default life of a draft.

## The test
That one, in `sdk/python/tests/test_cosigning.py`, unchanged.
