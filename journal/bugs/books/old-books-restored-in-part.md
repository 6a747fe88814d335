# Books of version 2 were believed after a partial restore

**State:** mended
**Cost:** Old books whose accounts all opened at zero have one period read at each opening, until they are upgraded.

## How it showed

An independent test found it by reading. Old books that lacked the rows of `accounts` or `brought_forward` gave wrong balances, and the upgrade then marked them whole.

## The cause

Only version 3 notes where each table ends. The upgrade noted whatever it found.

## The fix

`pg_restore` loads a table whole or not at all. So old books are damaged if a table is empty while the others show that it cannot be. The first fix overlooked `trades`, as a second test showed. A reader looks for nets in the last 100,000 rows, and the upgrade in all.

A third test read that `hand_overs`, `asset_kinds` and `given_up` were unchecked too. The last header now vouches for the first, and decrees for the second. The upgrade also checks the kinds in the genesis, which a reader does not have. Books without `given_up` are just what a backup from before their closing is, and `index` closes them again.

Lost opening balances go unseen if no account that had one moved in the first period with entries. `books verify` finds those.

## The test

`books_of_version_2_that_lack_one_tables_rows_are_damaged` fails without the fix, in both databases. So do `books_of_version_2_that_lack_their_hand_overs_are_damaged` and `books_of_version_2_that_lack_their_assets_kinds_are_not_upgraded`.
