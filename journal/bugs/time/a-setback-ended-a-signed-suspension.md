# A correction of the clocks ended every suspension that was signed in advance

**State:** mended
**Cost:** Earlier programs refuse the file of a decree that suspends.

## How it showed
An independent test of the operator's tools put the validators' clocks right by ten seconds. The review still promised a century, but the suspension failed as `decree_expired`, and the thief paid on.

## The cause
A deadline names the count of setbacks, and any further one passes it.

## The fix
By default a decree that suspends has a deadline that no count reaches, and its review says that it never expires. The review of any other says that a setback ends it.

## The test
`test_a_suspension_that_is_signed_in_advance_outlasts_a_setback`, in `check/guards/test_rights.py`. It checks the deadline, and sets no clock back.
