# `genesis confirm` does not show that a genesis names protocol 9

**State:** mended
**Cost:** none

## How it showed
An independent check changed each value of a genesis in turn, as a hostile assembler could, in the part `ceremony` of `check/rest.py`. Members were shown 104 of the 105 changes.
With `protocol_version = 9` in place of 10, `confirm` differed only in the chain id, which tells a member nothing. It still said "Protocol: the default parameters". That breaks P52.

`setup` accepts that genesis too. The validator then refuses to start, with `migration_needed`, and a chain with no height [cannot be migrated](../../../docs/operators/recovering.md).
So the members lose a ceremony, and no money.

## The cause
The version became a value of the genesis with protocol 10, since the old chains' files must still be read. The summary was not given a line for it.

## The mend
`confirm` gives the version in JSON. In words, it says so if that is one whose chains this program cannot found.

## The test
`test_north_is_shown_that_the_genesis_names_an_old_protocol`, in `check/attacks/test_ceremony.py`.
