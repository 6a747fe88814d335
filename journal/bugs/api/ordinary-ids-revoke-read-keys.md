# Some ordinary ids revoked read keys

**State:** mended
**Cost:** a revocation needs protocol 11

## How it showed
A review of the changed promises found it. `402024df` said that any id below 2^44 will do. [Revocation](read-key-for-good.md) then gave a meaning to those from 8 × 2^40 to 9 × 2^40.
A cycle or a closed range there could end a read key, and a revocation used up an id.

## The cause
Ids own all 2^64 nonces, so whatever uses a nonce takes some id.

## The fix
A revoking id is now above 2^48, and is [barred](../../decisions/200-a-key-can-bar-what-it-cannot-commit.md) by a batch that never commits. The command is the same.

## The test
`test_no_id_below_the_limit_revokes_a_read_key_and_no_revocation_uses_one`, in `check/guards/test_stolen_keys.py`.
