# A venue can put honest carriers in debt by handing the same batch to all of them

**State:** mended
**Cost:** a liar in debt can have each parcel that it sends hashed once, where it was only received

## How it showed
An independent check looked for a way round [D8](D8-expiring-batches.md). No validator lies. One venue hands every validator the same heavy batches at the same moment, and another sends a cycle each second.
These are one run each, with the world's delays. The real processes shared a busy machine.

| The other venue's cycles, median / longest, ms | Different batches for each carrier | The same for all |
| --- | ---: | ---: |
| 16 real validators, twelve batches every 0.5 s | 774 / 865 | **1,308** / 1,367 |
| 31 real validators, four every 2 s | 894 / 1,477 | **1,674** / 2,804 |
| 31 real validators in the dev profile, one every 0.3 s | 1,202 / 1,691 | 1,547 / 1,681 |
| 16 in memory, four every 2 s | 650 / 730 | 850 / 1,770 |
| 64 in memory, a lighter one every 0.3 s | not run | 1,020 / 2,370 |

The aim is a median within 1.5 times the usual one. Every cycle committed. It was not run at 150, where each carrier's budget is smaller.

## The cause
All carry the batch before they see each other's parcels. Its fifth copy and later ones are waste, which is charged to their carriers as well as to the venue. Peers then leave those carriers' heavier parcels unread, with honest batches in them.
With the budget for waste lifted, the fourth row's cycles took 650 / 730 ms. [The design foresaw this](../../decisions/058-a-pace-for-each-venue.md#what-a-hostile-venue-can-still-do), and nobody had measured it.

## What did not work
A peer cannot tell such a carrier from a liar that copies.

| Option | What stands in its way |
| --- | --- |
| Charge no waste for a batch that we were handed too | Tried: the test then passes. But by reading, the venue need only leave out a third of the validators. Liars could also use up an honest venue's limit at its carriers for nothing. |
| Read a debtor's clean parcels, however heavy | Tried: the median stayed 850 ms, and the longest rose from 1,770 to 3,410. |
| Have a batch name its carriers | It changes what venues sign, and a venue could no longer try other carriers with the same batch. |

## The fix
[Debt delays only waste](../../decisions/321-debt-delays-only-waste.md), and a carrier keeps such a venue's batches out of the others' parcels.

## The test
`copying::nor_do_the_same_batches_at_every_carrier`, in `crates/validator/tests/validator`, is the fourth row, and was expected to fail. The tests after it add deadlines, and a steady stream at a few carriers.
