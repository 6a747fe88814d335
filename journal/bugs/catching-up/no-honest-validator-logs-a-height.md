# Liars and a bad network can leave a height in no honest log, and an archive then never catches up

**State:** mended
**Cost:** 64 more heights on disk, and new links

## How it showed
In a script with four real validators, by [an independent check](../../reviews/an-hour-at-halting-it.md). Nobody pruned, and the genesis had a checkpoint every 32 heights and `extra_acks_percent = 0`.
For some seconds only one honest validator had a height's parcel, and only the liar had the signatures to certify it. A second honest validator passed that height by the liar's checkpoint. The first was cut off meanwhile, and came back to a later checkpoint.
The third, an archive, got no large message until then. The liar left.

The archive stayed at height 10, and the chain, which needed it, stopped at 189. No receipt was contradicted, but no honest validator could serve those of the heights that were passed.

## The cause
A certificate shows that one honest validator has *computed* a height. It logs the height only once it has the certificate itself, and a checkpoint makes it drop what it has not logged. An archive takes no checkpoint.

## The attempt at the loss, which failed
A validator with heights that it had computed and not logged held back a checkpoint, and asked its peers for each of them. A later one's certificate certifies those before it. This was built, and not kept:

| It held back | The script above | The same, but it first hears only the liar for 60 s | `a_checkpoint_is_taken_whose_certificate_rests_on…` |
| --- | --- | --- | --- |
| For 30 s | Logged | **Lost** | Not run to its end |
| Without limit | Not run | Logged | **Fails** |

It cannot tell a slow honest holder of a certificate from none, and where peers have pruned there is none. A whole fix would keep uncertified heights on disk, past a checkpoint, until a certificate turns up. That needs a new kind of record, and was not built.

## The fix for the halt, which was undone
In `81707be` an archive took a checkpoint once `n − f` validators had been without its next height for 60 s, and left the gap to [mending](../../../docs/design/storage-and-links.md). That ended the halt in the script.
An independent check showed that it lost heights which an honest validator held. Of seven, four had pruned an archive's first 200 heights, and the one honest holder was away for 80 s:

| The holder prunes them | Heights that the archive got, with that fix | Without it |
| --- | --- | --- |
| 60 s after its return, and a liar serves one at a time | **98** | 200 |
| 2 s after, and the seventh is silent | **0** | 200 |
| 4 s or 10 s after, and the seventh is silent | 200 | 200 |

Mending is made for a little damage. It asks one peer a second, and stays with any that gives a height. By reading, it also moves on by 256 heights however few an answer held, and `/health` shows no gap.
So a rule for liars alone would not have been enough. Lost history is worse than a halt that an operator can see and end.

## The fix
No new record was needed. A validator signs a header only once its log is synced to 64 heights below it, and [takes a checkpoint only with a certificate 64 heights above that](../../decisions/085-witnesses-and-ripe-checkpoints.md). So the first honest validator to pass any height has logged it.
Heights that were lost before stay lost, unless an export or a liar has them.

## The test
In `crates/validator/tests/validator/pruned.rs`, `an_archive_gets_a_height_that_a_liar_would_have_the_rest_pass_by_checkpoints` (the halt) and `some_honest_log_has_a_height_that_a_liar_would_have_all_pass_by_checkpoints` (the loss).
`an_archive_gets_every_height_from_a_holder_that_was_away_and_then_prunes` is the table's first row. It passes, and fails with the fix that was undone.
