# Three offline answers about an ended epoch were wrong

**State:** mended
**Cost:** `Receipt::verify` and `HeightRecord::verify` return a `Placement`.

## How it showed
An independent test found them.

- Python's `Record.verify` and Rust's `Receipt::verify` passed a header that nothing joined to its epoch's base, with no mark.
- After a `--give-up`, a true receipt stayed `anchored: false` although `--ancestry-from` had proved its height.
- `history export --until height:H@E` succeeded for a height that was given up.

## The cause
Only a saved receipt carried [the mark](../../decisions/225-marking-what-no-path-joins.md). Proved ancestry counted only where no anchor was
required, although it is the same hashes. And only `index` judged its `--until`.

## The fix
`Chain::placement_of` gives the mark to all three verifiers, and ancestry counts wherever an anchor does. The export fails as `given_up`.

## The tests
The last three of `crates/cli/tests/cli/following/ancestry.rs`, and `test_a_record_of_an_ended_epoch_is_marked…` in Python.
