# `lift_hold` revives a mandate whose revocation a restart lost

**State:** mended in protocol 13. A chain of 12 has it until it is raised
**Cost:** protocol 13. A council that wants a dead venue's mandates paid must name an administrator

## How it showed
In an independent test of suspected losses, a venue revoked a mandate, and a restart lost that. The council lifted the venue's hold before it had reopened, and the old holder emptied the account. `council review` warns of this in capitals.

## The cause
A hold stops every debit, and `lift_hold` lets all go again. The council wants that for pledgees, for an administrator, and for the holders of an asset that the venue issues. Nothing that is left tells a live mandate from a revoked one.

## An attempt that failed
The tools could demand a suspension with every `lift_hold`, which needs no new protocol. We ran those decrees on a real chain. The mandate is stopped, but so is the venue's key, so it cannot reopen and revoke the mandate again. And the `resume` that lets it do so frees the mandate first: the old holder took the whole balance.

A new key can reopen while the accounts stay suspended. But to demand a `rekey` of every venue that was slow, and of no fault, was too much for a default.

## The fix
From 13 no mandate acts on an account until its keeper has reopened, whether or not the hold is lifted.

A released pledge would still return. To let pledgees act is what the order is for.

## The test
`test_no_mandate_whose_end_was_lost_acts_before_its_venue_has_reopened`, in `check/guards/test_rights.py`, is that attempt. It failed on 12, and passes on 13. So does the scene `a_lifted_hold_revives_no_mandate` in `crates/ledger/tests/ledger/protocol_13.rs`.
