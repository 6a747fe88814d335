# A10: The books showed an asset named `USD ` as `USD`

**State:** mended
**Cost:** a name that is not one plain word is now in quotes in CSV and in camt.053 too

## How it showed
With assets `USD` and `USD ` in the genesis, `books balances` and `books reference` printed both as `USD`. The guide says that every command
puts such a name in quotes.

## The cause
Those two commands, and the account's name in camt.053, used the bare name.

## The fix
They use `Asset::shown_name`, in tables and in CSV, where a spreadsheet would hide the space. JSON keeps the exact name, in JSON's own quotes.
The operator's page had the same fault, which an attack on this fix found. It is now given the names in that form.

## The test
`no_table_or_csv_shows_one_asset_as_another`, in `crates/cli/tests/books.rs`, and `the_page_does_not_show_one_asset_as_another`, in `crates/api/src/page/mod.rs`.

## What is left
A plain word can resemble another, as `U5D` does. No rule about names can mend that: whoever assembles the genesis could as well call the
worthless asset `USD` and the real one `USD2`. What an asset is worth is agreed off the chain. `genesis confirm` lists each with its number and supply.
