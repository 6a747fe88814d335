# A venue's own table `trades` spoiled its books

**State:** mended
**Cost:** In such books our table is called `tidewater_trades`.

## How it showed

An independent test of the books found it. After the migration every command failed, and renaming the table did not help.

## The cause

Any table of that name was taken as proof that the schema had been upgraded. Six other names had the same fault.

## The fix

The version says whether to upgrade, in one transaction, which also mends half-migrated books. A later table is known by its columns, and takes a prefix if its name is the user's. Renaming the user's table would send their own writes into ours, and refusing would stop their books at the upgrade.

At first anything called `tidewater_trades` was taken for ours, as an independent test of the fix found. It now counts only if the usual name is not ours.

## The tests

`a_users_own_tables_are_left_alone_whatever_their_names`, in `crates/books/tests/books/hand_overs.rs`, and `check/migration/test_books.py` on what both releases wrote.
