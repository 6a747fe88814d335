# A signed suspension stands

**State:** in force
**Area:** ledger
**Decision:** A decree that only suspends needs neither the next serial nor the latest epoch. It passes until the council decides on one of its venues again, cancels everything, or the chain is handed over offline.
**Cost:** Such a file is a power for whoever holds it, until it expires. The council's state gains an entry for each venue that has been suspended or re-keyed.

## The problem
In an independent test a routine listing passed while an emergency suspension was going round the councillors, and the
suspension then failed as `wrong_serial`. The thief or the defaulter gains a second round of offline signatures.

## Options
| Option | Why not |
| --- | --- |
| A second serial for suspensions | One suspension voids another, of a different venue. A suspension that was signed before a `resume` would still pass after it. |
| A set of digests that have passed | It stops replays, but not an old file that was never used from undoing a later `resume`, or from hitting a new key. |
| A serial for each venue, in the order | It changes the order's bytes and every tool, and an epoch's end would still void it. |
| **The serial says on which state it was drafted** | Chosen. The decree keeps its bytes, and the state records when each venue was last decided on. |

Passing is itself a decision on the venue, so nothing is replayed. A new key is one too, but it comes with an epoch and no
serial. So a decision records both, and a suspension that was drafted while the new key was pending spares that key.

A routine decree may also end an epoch, so the state keeps the last 16 hand-overs that decrees made. An offline hand-over
forgets them, because one that gives heights up uses serials again.

A decree with any other order stays strict. `administer` gives accounts to a venue that may have defaulted since, and `rekey`
replaces whatever decree is pending. A suspension that passes still voids the routine decrees that are out, which is the safe side.

## What else had assumed one decree for a serial
A councillor refuses a restart that would drop a suspension which it has signed, but took those of epochs before the base for
settled. One of those can now pass after the base, so it asks the base's state whether that could still happen.
