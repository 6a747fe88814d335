# Balances and trades were written for any user of the machine to read

**State:** mended
**Cost:** a backup of exported history must run as the user who exports it

## How it showed
A review saw that `export-accounts` wrote every balance with mode 0644. Going through each file that an operator's command writes found four more:

| File | Holds | Was |
| --- | --- | --- |
| `export-accounts` | Every balance | 0644 |
| `genesis confirm --list` | One venue's balances | 0644 |
| `history export` | Every trade | 0644, in folders of 0755 |
| `setup`'s copy of the opening accounts | Every opening balance | The mode of the original |
| A data folder's log and checkpoints, from `node`, `setup` or `history restore` | Every trade and balance | 0644 |

The last two were safe only if `keygen` had made the validator's folder, and not in a mount point that was there already.

## The cause
They took the umask's mode. Only keys and journals asked for their own.

## The fix
All are created with mode 0600, and new folders for them with 0700. A draft that an interrupted run left is removed first, since opening it again
would keep its mode, or follow it if it were a link. Files that exist are not changed.

The genesis is left to the umask, though its ranges hold opening balances. Every member has it, and it is often written by one user and read by the
service's, which 0600 would stop at its next start. Real balances belong in the file of accounts.

## The test
`files_with_balances_trades_or_keys_are_private_and_are_read_back`, in `crates/cli/tests/written_files.rs`, runs each command under a umask of 022. It failed before.
