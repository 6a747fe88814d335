# Rounds wait for a far holder, but only in a bare quorum

**State:** in force
**Area:** ordering
**Decision:** A parcel always needs `f + 2` holders. If only an absent validator can be the last, five rounds wait for it, each twice as long as the one before.
**Cost:** Beside `f` silent liars and `f` far validators, each payment takes a round trip to the far ones. Beyond 21 s it takes [several tries](../bugs/mempool/a-far-holder-outlasts-the-wait.md).

## The problem
At `n = 3f + 1`, either [far validators kept batches out](../bugs/time/far-validator-keeps-drafts-out.md) or [a parcel had one honest holder](../bugs/disks/overdue-parcel-on-one-disk.md).

## The options
| Option | Verdict |
| --- | --- |
| Order it, and sign no header until `f + 2` disks hold it | No receipt is lost. But the ordered parcel can be, and the chain then halts. |
| The near holders vouch for a far one's word | A parcel lapses before a round trip of 5 s is over, and the next copy is another parcel. |
| Slow the rounds whenever a parcel is short | Tried twice before. Liars that pass for laggards could slow every payment. |
| **Slow them only while a bare quorum is present, for a present carrier's parcel** | Chosen. It changes no header, so it mends protocol 10 too. |

A liar in a bare quorum can already make the rounds wait, by falling silent. A liar outside it cannot leave a parcel short, unless `f` honest validators leave an honest carrier's useful parcel unread until it is 20 rounds old. The wait then ends in the round in which one reads it.
Validators that are down, or are catching up and sign nothing, are not waited for. With no liar, `f` far validators beside `f` that get parcels over a second late also slow the rounds, since each parcel needs one of them.

In memory, with the far ones 2.5 s away, a payment settles within the 10 s that the test had allowed the rule of fewer holders.
