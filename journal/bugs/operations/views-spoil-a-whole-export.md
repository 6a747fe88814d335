# A venue's key appended its views to a whole export

**State:** mended
**Cost:** A venue that exports its own views of a chain that was once open passes `--views`.

## How it showed
An independent test of the operators' tools exported an open chain with a read key, and a decree made the chain private. The export went on with one venue's views, and exited with 0. The folder could then be neither audited nor continued with the auditor's key. One run with the wrong key did the same on a private chain.

## The cause
The writer refused whole heights after views, but not views after whole heights.

## The fix
It refuses any change of kind, within one run too, after saving what it has. `--views` allows the one from whole heights to views. For a folder that is spoilt already, the refusal names the first file to remove. No file holds both kinds, since a new run or a new epoch begins a new file.

## The test
`test_an_export_turns_to_one_venues_views_only_if_asked` in `check/guards/test_survivors.py`.
