# Liars and a bad network can leave a height in no honest log, and an archive then never catches up

**State:** open
**Cost:** none yet

## How it showed
In a script with four real validators, by [an independent check](an-hour-at-halting-it.md). Nobody pruned, and the genesis had a checkpoint every 32 heights and `extra_acks_percent = 0`.
For some seconds only one honest validator had a height's parcel, and only the liar had the signatures to certify it. A second honest validator passed that height by the liar's checkpoint. The first was cut off meanwhile, and came back to a later checkpoint.
The third, an archive, got no large message until then. The liar left.

The archive stayed at height 10, and the chain, which needed it, stopped at 189. No receipt was contradicted, but no honest validator could serve those of the heights that were passed.

## The cause
A certificate shows that one honest validator has *computed* a height. It logs the height only once it has the certificate itself, and a checkpoint makes it drop what it has not logged. An archive takes no checkpoint.

## Why it is not mended
No fix was built. The first validator could look for a certificate among its peers before it takes a checkpoint. But it cannot tell a slow honest holder from none, so a limit on that wait leaves this bug, and a wait without one is another halt.
An archive that took checkpoints by itself would end the halt, and liars could then put gaps in it.

Start the archive with `archive = false`, and it takes a checkpoint. In the script the chain then went on. The heights stay lost, unless a liar or an export has them.

## The test
`pruned::an_archive_gets_a_height_that_the_rest_have_passed_by_checkpoints` in `crates/validator/tests` is expected to fail.
