# `books verify` passed books in the wrong asset, or with 100 times the money

**State:** mended
**Cost:** It reads the whole log again. For 300,000 payments in SQLite that took 2.0 s of CPU and 409 MB, against 0.9 s and 285 MB to index them, and 0.2 s with `--from` the last height. Each ran once, on a busy machine.

## How it showed

An independent test of the books changed one cell of a copy: an account's asset, or an asset's name or decimals. It verified, and showed 10,000.00 USD as 1000000 JPY.

## The cause

Only the numbers of smallest units were compared.

## The fix

Each account's asset is compared with its proof, and each asset's name and decimals with the council's state. The report says what it has not verified.

## The past

At first only that was done, and the promise was narrowed. An independent review noted that nothing made this a limit.

`verify` now makes each height into rows with the indexer's own code, and compares 131,072 at a time. A whole period at once took 943 MB. It begins from the books' own balances, so it needs no opening file: if every later row follows from the log and the last balances are proved, the first were true.

To index into a scratch database and compare the two was rejected. It needs the opening file and the disk space, cannot begin at a pruned validator's first height, and books from views differ from those from whole heights. So only what both kinds have is compared, which leaves out the bodies and the failures of other venues' transactions. Heights that nobody holds are named in the report, and do not fail it, since it passed on pruned chains before.

## The tests

`books_that_show_money_in_another_asset_or_unit_do_not_verify` in `crates/cli/tests/cli/venue/answers.rs`.
`test_books_whose_past_was_altered_do_not_verify`, in `check/guards/test_the_past.py`, alters the books in 13 ways.
