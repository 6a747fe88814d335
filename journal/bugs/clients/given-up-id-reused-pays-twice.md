# After a `--give-up`, a cycle that had got `id_reused` was paid beside its remainder

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients' fixes had a standby get `id_reused`, and send what `paid` left under a new id. Both
ids were given up, the standby repeated them, and a fee was paid twice.

## The cause

Once the other cycle's receipt was given up, any cycle could take the id.

## The fix

A journal that has seen which cycle had the id lets only that one begin it again.

## The test

`every_given_up_id_is_unfinished_again_and_resuming_repeats_a_withdrawal` in `crates/cli/tests/following`.
