# When validators lost their links, no balance could be read

**State:** mended
**Cost:** execution notes 16 bytes for each change of a balance, and what it overwrites, until the height is certified

## How it showed
An independent test of the core found it on real processes. With all packets between four validators dropped, `account`, `nonce` and `/v1/headers/latest` failed for as long as that lasted. Each had certified height 26, and executed 27.

## The cause
A read was of the last executed height, and waited for a certificate that could not come.

## The fix
Execution keeps [an undo log](../../decisions/156-reads-of-the-past-and-the-present.md) for each uncertified height. A read that has waited 1 s is made again at the last certified height, and its root is checked against that header.

## The test
`a_validator_that_is_cut_off_reads_its_last_certified_state`, in `crates/validator/tests/validator/reading.rs`. `an_earlier_state_is_read_with_its_root…`, in the ledger's model tests, has every kind of change.
