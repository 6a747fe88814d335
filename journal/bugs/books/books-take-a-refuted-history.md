# `index` and `audit` take a history that their `--epochs` refutes

**State:** mended
**Cost:** An audit or an index that stops below a base reads on in its history, until a height is proved or refuted.

## How it showed

It was found by an independent test of the books. After an unnoticed fork and a plain hand-over, an epochs file made `verify` call a lost receipt `forked`. Offline, with that file and an export of the lost side, `audit --history` passed with `anchored: true`. `index --history` filled new books, whose statement showed the lost payment with no mark.

## The cause

Only a saved receipt was held against the proved digests. Every other verifier asked `Chain::place`, which looked at no height below the base.

## The fix

`Chain::leads_on` is [the one rule](../../decisions/225-marking-what-no-path-joins.md), and `Chain::place` applies it. A history is read with the same check as a saved receipt, by `audit`, `export-accounts`, `index`, `history export` and `history restore`. Books are held against it whenever they are opened, and not only as they cross a hand-over.

Two small faults of the books went with it:

- Those on a lost side were closed as `given_up`, although no hand-over admitted a loss. They now say `forked` until one does, as `verify` and `paid` do. No validator of the lost side can open them again.
- `index --until height:H@E` passed for a given-up height. It now fails as a query of that height does.

## The tests

`crates/cli/tests/following/ancestry.rs`, from `new_books_refuse_a_history_that_their_epochs_file_refutes` on.
