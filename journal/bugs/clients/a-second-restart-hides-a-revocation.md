# A second restart hid a lost revocation

**State:** mended
**Cost:** after a restart, `reopen` reads the whole journal

## How it showed
An independent test lost a revocation and restarted again. `reopen --show` listed nothing as undone, so the venue reopened with the mandate, which paid.

## The cause
The list used the rule for paying, by which only unfinished ids of the last ended history count.

## The fix
It has every lost change of rights in the journal.

## The test
`a_lost_revocation_stays_listed_after_its_repeat_and_a_second_restart`, in `crates/cli/tests/cli/following/repeats.rs`.
