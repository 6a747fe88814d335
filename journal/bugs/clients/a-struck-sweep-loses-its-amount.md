# Nothing showed what a lost sweep had moved

**State:** mended
**Cost:** One more list in a venue's rights.

## How it showed
In an independent test a sweep had moved 600 in lost heights. Its repeat was struck out, said that it might have failed, and replaced the saved
receipt. So the venue could not follow the manual, and pay that amount.

## The cause
The words for a struck line were older than the rule for sweeps, and only the journal still had the amount.

## The fix
`reopen --show` and the libraries' rights list each lost sweep with its amount, and the words name every reason.

## The test
`test_lost_grants_and_sweeps_are_listed_until_a_reopening_is_kept`, in `check/migration/test_repeats.py`.
