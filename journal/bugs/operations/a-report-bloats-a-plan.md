# A liar's report can bloat a plan without bound

**State:** mended
**Cost:** Every signer of a `--give-up` needs the reports themselves.

## How it showed

It was noted when plans came to carry their reports. In a test, a liar adds 16 MiB of junk to its report as parcels, and signs it. The `--give-up` plan carries it all, in hex. Every signer loads the plan and returns a copy, so enough junk exhausts memory or disks, and holds a recovery up.

## The cause

A reporter signs the digests of all its vertices and parcels, and a signer needs their bytes to check that signature. So `Testimony` carries them all, whether or not they are valid or cited. Nothing limits their size.

## The fix

A reporter signs one digest of its graph, and the plan carries only that statement. Signers judge by the graphs in the reports that they were sent. The drafter takes only landmarks at the heights where a folder would put them, and refuses a state with spare pieces. Of the twins in one slot it keeps two, and any more only if the rebuilt heights need them.

A liar's old state can still make a plan carry the true heights since. A damaged folder's report looks the same, and may hold the only copy of those.

Refusing what is invalid or uncited was weighed, and would not do. An honest folder holds parcels that only others' vertices cite, and a liar can sign any number of valid twins.

## The test

`a_plan_does_not_grow_by_whatever_a_liar_reports` and the two after it, in `crates/hand-over/tests/hand_over/rebuilding.rs`.
