# A height lists a pledgee's debit only if a right clock held it in time

**State:** in force
**Area:** ordering
**Decision:** From protocol 13 ordering tells execution which parcels under half of all validators acknowledged in time. A pledgee's debit from such a parcel is left out of the height, and carried again in a parcel that has the pledge's end as its deadline. The ledger and the clients do not change.
**Cost:** Nothing while no parcel is in doubt. In a height that has one, execution looks once more at each debit of that parcel. A debit that is left out takes a second trip, and up to five copies. [Fast clocks beside dead validators](../bugs/time/unheard-clocks-cost-a-pledgee-its-time.md) can now keep it out.

## The problem

[Slow clocks paid a pledgee after its pledge's end.](../bugs/time/unheard-majority-revives-a-pledge.md) A height's time can be held back by a minority, so it says nothing sure of when a batch came.

## The options

| Option | Verdict |
| --- | --- |
| The debit fails without a deadline within the pledge | Built, and removed. It failed every pledgee that signs none, however early: two of the independent tests' own scripts, and all clients of `1e0b66df`. |
| The same, and a drop tells the client which deadline to add | Old clients, and programs that sign for themselves, still fail. A co-signed trade cannot be signed again by one side. |
| Pay only if a majority's latest stamps are before the end | The last stamps of validators that are down are from before the debit, and bear the slow clocks out. The evidence must be about the batch. |
| Mark the pledge as disputed | Nobody is paid wrongly, but nobody is paid. A late pledgee, or liars with fast stamps, could lock collateral until the council decides. The doubt would also have to be in every record, for replay. |
| Order no parcel without timely acknowledgements from half | Liars with fast stamps would slow every payment, and some clocks would stop all. |
| Count a right vertex that only has an acknowledgement in its history | A liar can acknowledge a digest, and show the parcel much later. It also fails when the right clocks are too far away to be cited. |
| Leave it out, and have it come again only with a majority's timely acknowledgements | The draft's third design. Two liars of seven with fast stamps rob the pledgee while two right validators are far away, since only confirmations count those. |
| **Leave it out, and give its next parcel a deadline** | Chosen. The parcel is then ordered like any with a deadline, confirmations included. What is left out is in no record, so replay, audits and the Go ledger need nothing. |

**Half, and not a majority.** Right clocks are a majority, so any half of the validators has one. Among four, a majority would let one fast clock beside one dead validator keep every pledgee out. Ordering already asks for half before it takes a parcel at once, so an ordinary parcel is never in doubt.

## Attacks

| Attack | What stops it |
| --- | --- |
| A liar gives its parcel a deadline that has passed, which validators confirm unread | Only a deadline that is still open counts as evidence. |
| A liar copies a timely debit into a parcel that is in doubt | One timely parcel is enough. |
| A lying carrier has the debit left out, and does not try again | Every validator that had it queued carries it. |
| The pledgee parks a debit behind an `after`, and releases it late | The batch that releases it must be in time for it. Otherwise it is let go, and its venue sends it again. |
| It parks the debit in a slice, and sends the last slice late | The slices that complete a net must be in time for all of it. The same goes for a waiting slice's deadline. |
| It co-signs another venue's draft, with a later deadline | A pledge to any signer counts. |
| The pledge is made, or unfrozen, in the same height | Pledges that earlier batches of the height may make count too, if their keeper sends them. |
| A venue names others' accounts in false pledges, to have batches left out | Likewise. |
| An issuer freezes the account late, which gives the pledge a day | An independent test found this. The freeze is left out too. [A halt is not.](../bugs/time/a-late-halt-prolongs-a-pledge.md) |
| A halt or a freeze ends while the time is days behind, so the pledgee's day is over before it begins | The same test found this. Its end is left out until the time is shown to be within an hour. A `reopen` is not, since that would keep venues out after a restart. |
| A carrier dates a parcel on protocol 12, where `1e0b66df` could not open it | Validators refuse it there. |

A debit that was held in time can still commit later, in a stall, just as [a draft can](../bugs/time/draft-undecided-in-a-stall.md).

## Wrong guesses

We expected to need a majority, and so a second trip for many debits at 150 validators, where a parcel can be ready with 67 acknowledgements. But a parcel with under 75 timely ones already waits three rounds, in which the rest nearly always come.
