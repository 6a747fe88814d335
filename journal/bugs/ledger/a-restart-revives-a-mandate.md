# A restart revived a revoked mandate

**State:** mended
**Cost:** after a restart, nobody can debit a venue until it has run `reopen`

## How it showed
An independent test revoked a mandate, restored all four folders from before that, and restarted with `--give-up`. The former holder debited 100. A second test had two gateways repeat a lost grant and its revocation in the wrong order, with the same result.

## The cause
The revocation was lost with its height, and the chain went on at once. A repeat signed lines that change rights again, in whatever order the machines came back.

## The fix
[A restart holds every venue](../../decisions/250-a-restart-holds-every-venue.md) until it has reviewed its rights, and a repeat strikes out every line that changes one.

## The test
`test_a_revocation_that_no_disk_remembers_lets_nobody_debit` in `check/migration/test_repeats.py`, `crates/ledger/tests/ledger/holds.rs`, and `two_machines_that_repeat_a_grant_after_its_revocation_change_no_right`.
