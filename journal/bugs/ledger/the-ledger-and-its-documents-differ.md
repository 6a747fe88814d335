# The ledger differed from its documents in five places

**State:** mended
**Cost:** none on protocol 12, whose outcomes stay as they were

## How it showed
A second implementation, written from the documents alone, agreed on a million transactions but for five cases.

## The cause
The documents were wrong or silent on four: a venue's own `list` adds nothing to `account_limit`, `private` may be set only to 1, an offline hand-over sets `cancelled_at` to 0, and any `reopen` is recorded in the leaf.

In the fifth the ledger is odd. While an issuer is held, a debit of a meter or a retired number drops its batch as `on_hold`, where it should fail as `unknown_account`. It fails so once the hold ends.

## The fix
The documents now state all five. Protocol 13 also changes the fifth.

## The test
The scene `a_debit_of_a_meter_meets_no_hold`, in `crates/ledger/tests/ledger/protocol_13.rs`.
