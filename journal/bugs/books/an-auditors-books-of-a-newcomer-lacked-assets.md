# An auditor's books of an admitted venue lacked the earlier assets, or gave a wrong currency

**State:** mended
**Cost:** A run of `index` that begins before the admission reads whole heights until it ends or the epoch does. Not timed. Books that are already past the admission must be made again.

## How it showed
An independent test ran `index --venue` with an auditor's key. Each statement in an asset that was listed before the admission failed as `other_books`, whose advice did not help. An asset of the genesis that had become a security was still `USD` in a camt.053.

## The cause
An auditor [takes no proof of the assets](late-books-lack-an-earlier-kind.md), since it can read whole heights. But it asked for the venue's views, which are empty until then.

## The fix
It asks for whole heights if its books have yet to reach the admission.

## The test
`test_an_admitted_payee_proves_a_payment_by_its_export_and_guesses_no_currency` in `check/guards/test_newcomers.py`.
