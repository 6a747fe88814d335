# On a private chain with coded parcels, a venue can time which ids another has used

**State:** gone, with [the code that had it](../../decisions/230-one-core.md)
**Cost:** none yet

## How it showed
In an independent attack, `/v1/answers` took 12 ms for another venue's used id and 2 ms for an unused one, on a busy machine. All 40 guesses were right.

## The cause
The route searches the store for any venue's nonces, and only then hides what the caller may not see.

## A possible fix
Refusing another venue's nonces is not enough, since a cosigner awaits its batch under the drafter's. The cosigner must first name the batch by its own number, and accept a receipt that supersedes that number.

## The test
`privacy::a_venue_may_not_await_another_venues_answers`, in the command line's crate, is expected to fail. It demands the refusal, and measures no time.
