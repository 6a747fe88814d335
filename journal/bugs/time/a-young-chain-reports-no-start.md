# A start at a chain's first heights was not reported, and an old draft settled

**State:** mended
**Cost:** what [a start costs](a-start-forgets-lost-time.md) it now costs at heights 0 and 1 too, for a validator that has signed before or may have

## How it showed
In memory, with four validators, after [an independent check](../../reviews/attacking-the-sure-part.md) had suspected it. A chain began with clocks that were 100 s fast, and stalled at once until right ones had reached its time.
A liar then had a draft of 60 s commit after 110, in three cases:

- The three honest machines started again, with logs that ended at height 1.
- The same at height 0. One of them had signed the first header, so the liar could hold its certificate.
- One of two witnesses lost its disk, and signed again before it had any height.

## The cause
A start was [reported as a possible loss of time](a-start-forgets-lost-time.md#the-fix) only if its first height did not follow height 0, and a lost disk only once the validator had a height.
That was to spare a chain's first start. But a validator is [a witness](cut-off-validators-take-an-old-draft.md#the-fix) as soon as it signs vertices, whatever heights it has.

## The fix
A start with no whole note is reported if the log has a vertex of the validator's own, and a lost disk always is. A chain's first start has neither.

## The test
The first three tests in `crates/validator/tests/validator/drafts/young.rs` fail without the fix. [An independent check](../../reviews/attacking-young-chains-and-pauses.md) attacked it.
