# The Go verifier followed hand-overs that the product refuses

**State:** mended
**Cost:** none

## How it showed
A review of the two verifiers found it. Of 19 plans that each break one rule, and that a quorum and the council had signed, the Go one followed 17. So its judge would not have noticed if validators had made such a hand-over.

## The cause
It lacked the rules on names, distinct keys, parameters, previews, tokens, and venues that do not exist.

## The fix
`check/wire/plans.go` has them. An online hand-over must also keep its previews, suspend nobody, and have good parameters.

## The test
`TestAPlanThatBreaksARuleIsNotFollowedWhoeverSignsIt`, in `check/wire/epochs_test.go`.
