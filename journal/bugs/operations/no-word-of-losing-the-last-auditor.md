# Nothing told a council that it was leaving a private chain with no auditor

**State:** mended
**Cost:** None.

## How it showed
A review of the first mends drafted `{"auditors": 0}`. Its review spoke of replacing the auditors "with these 0".

## The cause
Only the ceremony knew that a private chain needs one.

## The fix
The review of a decree or a plan says what is lost. It is not refused, since a stolen auditor's key must be ended at once, even with no other at hand.

## The test
`test_a_decree_that_leaves_a_private_chain_no_auditor_says_so`, in `check/guards/test_rights.py`.
