# A full height keeps room for each carrier's parcels with deadlines

**State:** in force
**Area:** ordering
**Decision:** From protocol 13, when not all ready parcels fit, those with deadlines have the first claim on half of the height. Carriers share that equally, each from its lightest, and are charged for it in the round robin.
**Cost:** No change to a height that is not full. In one that is, other parcels are sure of only half.

## The problem

[A full height postponed a draft,](../bugs/time/a-full-height-postpones-a-draft.md) and a withdrawal overtook it.

## The options

Only the last was built. The figures are for 150 validators, by arithmetic.

| Option | Verdict |
| --- | --- |
| All parcels with deadlines first | Liars starve the rest for good. |
| One share of the height for all of them | Liars fill it. |
| No parcel passes an older one with a deadline | It would keep every draft ahead. But liars could then put six full heights before every payment, and with a small `height_weight` more than a parcel's life. A parcel's age is also partly its carrier's choice, so the ordering state would have to record it. |
| A carrier may borrow 1 MiB against its later turns | Liars put three heights before every payment, after each height that was not full. |
| Discard a draft that finds no room | The withdrawal wins all the more. |
| Hold withdrawals back | Any batch can be one, by using a nonce or by moving the money. |
| **Equal shares of half a height** | Chosen. Nobody waits longer than a turn, and no liar can touch another carrier's 54 KiB. Unused shares go to the rest. [A heavier parcel can wait.](../bugs/time/a-full-height-postpones-a-heavy-draft.md) |

The parcel whose turn it is always fits beside the reserved ones, or with a small `height_weight` light parcels could keep a heavy one out. And a carrier's lead stops at one parcel's weight, or a long run of drafts would later keep its other parcels out for as long.
