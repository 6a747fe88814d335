# A liar's report can bloat a plan without bound

**State:** open
**Cost:** none

## How it showed

It was noted when plans came to carry their reports. In a test, a liar adds 16 MiB of junk to its report as parcels, and signs it. The `--give-up` plan carries it all, in hex. Every signer loads the plan and returns a copy, so enough junk exhausts memory or disks, and holds a recovery up.

## The cause

A reporter signs the digests of all its vertices and parcels, and a signer needs their bytes to check that signature. So `Testimony` carries them all, whether or not they are valid or cited. Nothing limits their size.

## What is left

No fix has been tried. A limit on size must not refuse an honest report, whose heights during a net are bounded only by the checkpoint period.

Refusing what is invalid or uncited was weighed, and would not do. An honest folder holds parcels that only others' vertices cite, and a liar can sign any number of valid twins. A report's landmarks, and spare pieces of its state, have no bound either. A whole fix must bound those, have a reporter sign one digest of its graph so that a plan can leave a large one out, and prune the twins that no rebuilt height needs. Until then, operators can leave the report out as absent.

## The test

`a_plan_does_not_grow_by_whatever_a_liar_reports`, in `crates/hand-over/tests/hand_over/rebuilding.rs`, is expected to fail.
