# Sound books failed `books verify` after the validators' clocks were put right

**State:** mended
**Cost:** In an epoch that has ended, a leap that the books land where no setback did is named in `not_verified`, and fails nothing. The hand-over may have dropped that setback.

## How it showed
An independent test of the mends began a chain with clocks 25 s fast, and corrected them. Untouched books passed at first, and failed as `books_differ` once the verifier's clock had passed the first timestamp. So they did after an outage that a setback followed.

## The cause
`verify` worked out the booking times again. But where a leap lands depends on when the indexer asks.

## The fix
At a leap it takes the books' own landing, if that is the leap's time or a later setback's, and derives the other times from it. The setback may lie beyond the books' end, so it then asks the validators. `--from` may lie inside a leap.

## The tests
`books_verify_although_an_indexer_would_now_land_their_leap_elsewhere` and `books_verify_with_an_early_landing_only_if_a_setback_has_that_time`, in `crates/cli/tests/cli/following/books.rs`.
