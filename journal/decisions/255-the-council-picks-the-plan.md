# The council picks the plan

**State:** in force
**Area:** operations
**Decision:** Validators may sign any number of plans once the council has called for them. The council signs last, only a plan with a quorum, and only one. With no council each validator signs one plan.
**Cost:** Councillors sign twice, and keep notes beside their keys. With no council, a split has no tool.

## The problem
Validators signed one plan each, so they could [split](../bugs/operations/split-signers-stay-sealed.md). [The way out](165-a-split-ends-at-the-higher-plan.md) failed beside a lost validator, and let a liar [complete the plan that was left](../bugs/operations/left-plan-is-a-rival.md).

## The options
A verifier sees only signatures, which last for ever. So some party must sign once only, and it must know that its plan can be finished.

| Option | Verdict |
| --- | --- |
| A second round among the validators | It adds a step for 150 operators, and they can still split in it. |
| The council signs first and once, in the old order of steps | Its one choice may go to a plan that validators refuse. The epoch could then never end. |
| A fast path on validators' first signatures, so that old scripts run | To leave it, the council must know that it cannot complete. With `f` absent and `f` liars, `f + 1` who signed and `f` who refuse prove nothing either way. |
| The council signs only last | One step fewer. But validators would seal a running chain for a council that has lost its keys, which the old order prevented. |
| A call for the whole attempt, before the reports | It would name the attempt, but an old call replays as an old name does. It also adds a command. |
| **A call for each plan, and a last signature** | The call is the old command at its old place. It also finds a dropped suspension, or notes that cannot be written, before any seal. |

## Attacks on the design
- **A sealed folder reports again.** A new token would make it stale for its first plan, if that were picked. So it keeps its token. The seal lists every plan signed, since a folder that lacks the seal of a plan that it signed counts as an old image.
- **A folder that an earlier release sealed.** Its councillors signed first and kept no notes. Such a seal has no list, and binds to its one plan. No plan below protocol 12 is begun.
- **A decree's hand-over needs no councillor,** so it could verify beside the picked plan. A validator whose log has that epoch's last height signs only that hand-over. Stopped validators sign it only at the council's call, which for this plan is binding. That is safe since the plan carries its state, and each councillor executes it: any folder can then sign.
- **Only graphs give that last height.** No honest intact signer can have signed online, so an ordinary plan goes on, and the pending decree is dropped. Over `f` lost disks and liars can then leave a rival. That is a limit.
- **Councillors split.** Rules of rank or ballots would rebuild `split.rs` for a handful of trusted people, and would still fail beside one lost key. They pass one file along.
- **An intact signer misses a fork** that the drafter hides, since its own folder shows nothing. Every signer of a `--give-up` now needs the reports. The plan therefore [need not carry their graphs](../bugs/operations/a-report-bloats-a-plan.md).
- **A reused name for an attempt** let an old report pass. Each validator notes its names beside its epochs file, and refuses one from before it last ran.

## Wrong guesses
- That only the picked plan's own seal should vouch for a folder. Seed 66 of the random test, at `TIMES=4`, ended with an honest validator that had no part in that plan, beside a liar that had signed it. It became `forgotten`, and the rest were no quorum. A seal for any plan that the council might have picked now vouches, since no rival can exist, and the test starts only the honest.
- That `epochs.json.left` had to be folded into `epochs.json`. Only a rival of the latest hand-over halts a validator, and the upgrade makes a later one.
- That a read-only config folder should be refused at the first start. An operator would then point `epochs_file` at the data volume, which is what the program now does by itself.
- That a councillor need only remember suspensions, and could take a decree for decided once the base had its serial. An independent test revived [an issuer](../bugs/operations/a-restart-revives-a-replaced-issuer.md), [a stolen key](../bugs/operations/no-restart-behind-a-decrees-epoch.md) and [a thief](../bugs/operations/an-unseen-fork-lifts-a-signed-suspension.md) that way.
