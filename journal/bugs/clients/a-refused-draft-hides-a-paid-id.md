# A refused draft did not say that its id was paid

**State:** mended
**Cost:** Refusing a draft reads the chain, for at most five seconds in a library.

## How it showed
In a review of the refusals. A repeat of `cosign sign` or `cosign settle` with a wrong or damaged draft failed as `bad_draft`, even if the
trade had been paid. A caller might have drafted it again under a new id.

## The cause
Only the refusals of a cycle asked whether their id was used.

## The fix
A draft's refusals ask too, but for the three that already say what the id was used for.

## The test
`two_journals_do_not_both_get_the_receipt_of_one_draft`, in `crates/node/tests/node/api/paying_once.rs`.
