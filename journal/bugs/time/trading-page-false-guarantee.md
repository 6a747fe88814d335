# The trading page said that a stall ends open drafts

**State:** mended
**Cost:** none

## How it showed
A review of the documents found that `docs/venues/trading.md` had validators refuse all open drafts after a stall. A venue that believed it would treat as dead a trade that could still settle.

## The cause
That rule went with [a time that heals](../../decisions/097-a-time-that-heals.md), and the page was rewritten from its older text.

## The fix
The page says what the changelog and the design do: a draft that came in time stays open through a stall, and one that came late never settles.

## The test
`a_draft_outlasts_stalls_boots_absences_and_suspensions_beside_a_liar` and `a_draft_that_is_first_sent_late_does_not_settle_after_a_minority_was_paused` hold the two halves.
