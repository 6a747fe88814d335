# Two resumptions within one call could end a paid id as `used_before`

**State:** mended
**Cost:** none

## How it showed
By reading. It was never seen.

## The cause
A private chain gives a suspended key no receipt of another signing, as if that were pruned. The client believed a refusal between two sights of its key unsuspended, but the council could suspend and resume it between them.

## The fix
The two sights must also have the same latest decree and hand-over. Otherwise it asks again.

## The test
`no_number_of_suspensions_makes_a_receipt_pass_for_pruned`, in `crates/client`, scripts the answers. One resumption is raced on a real chain, in `check/guards/test_privacy.py`.
