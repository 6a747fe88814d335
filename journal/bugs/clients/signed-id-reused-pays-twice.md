# A cycle that was told `id_reused` was paid after a give-up or a freeing

**State:** mended
**Cost:** such a cycle needs a new id, even if nothing else has taken its own

## How it showed

An independent test of the clients had a cycle time out, get `id_reused`, and go again under a new id. After a `--give-up`, both were paid. A test of the fixes
did the same with a thief's id that was then freed. It also found an id called `id_reused` for a thief's old use, while the venue's own cycle could still commit.

## The cause

[The earlier fix](given-up-id-reused-pays-twice.md) covered only a cycle that the journal had never signed, and needed the other cycle's receipt.

## The fix

The check comes before every sending, and also counts a signing that the journal had dropped as refused. After a freeing it refuses only if a later id has
an equal line, since ids are freed to be used. A signed cycle stays `id_in_use` unless the freed receipts are its own.

A test of that fix found three gaps, all mended: it left out trades, missed an id that was begun anew, and refused a cycle that was already under way.

## The test

`a_signed_cycle_that_lost_its_id_does_not_get_it_back_by_a_give_up` in `crates/cli/tests/following`, and
`a_cycle_that_a_thief_kept_out_gets_its_freed_id_unless_it_was_sent_again` in `crates/cli/tests/venue`.
