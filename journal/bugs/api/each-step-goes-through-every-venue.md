# Several steps went through every venue, or every result

**State:** mended
**Cost:** memory: 32 bytes for each result of a height that a request has looked at

## How it showed
By reading, after [the API's debts](an-auction-leaves-the-api-in-debt.md) had shown the kind. Each is harmless with 60 venues, and quadratic in an auction of thousands. None was timed before its fix.

| Step | Went through | Now |
| --- | --- | --- |
| A waiting request's look at a new height | Every result and every drop of the height | Indexes that the height's requests share |
| Calling eight steps of busy venues | A sort of all waiting parties | An ordered map |
| Noting a worker's job, and passing its place on | Every member, and all who wait | A rank that does not change as it fades |
| The rate limiter's verdict on a batch | Every venue, three times | Running sums. It goes through the venues only if a bound cannot decide. |
| Queueing a proved read | Every venue that has one | A map |
| A member's first call from an address | Every member's addresses | A count for each address |

## The test
`a_waiting_request_does_no_work_for_the_results_of_other_venues`, in `crates/api/src/waiting.rs`, counts weight. The others give the same answers as before, and have no test of their work.

## What still grows
- Each parcel that is packed looks at every line of the queue, and each height wakes every waiting request. Both are linear.
- A private height's tree has [a leaf for every venue](every-venue-has-a-leaf-in-each-cached-height.md).
- Every client asks every validator for a signature each 5 s, however idle it is.
