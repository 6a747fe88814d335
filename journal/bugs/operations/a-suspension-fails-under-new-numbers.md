# A signed suspension failed once its signers had other numbers

**State:** mended
**Cost:** `council submit` asks for hand-overs before it sends a suspension.

## How it showed
An independent test of the operator's and the council's tools had councillors 1 and 2 sign a suspension in advance. Councillor 0 retired, so they became 0 and 1. The suspension was `not_approved`, and the stolen key paid on.

## The cause
A signature names its councillor by number, and the ledger looks that up in the present council.

## The fix
`council submit` numbers the signatures again by their keys, and drops those of councillors who have left. The digest does not cover them. An id that already has the decree under earlier numbers is repeated with those.

## The test
`test_a_suspension_passes_once_its_signers_have_other_numbers` in `check/guards/test_rights.py`.
