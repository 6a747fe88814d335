# Liars that hold many of a venue's batches can use up its rate limit

**State:** mended
**Cost:** once in 1,024 rounds, liars that hold a limit's worth of a venue's batches can delay it by ten rounds, or by a parcel's life if they let that become common; all carriers together may send one `venue_window_mb` of a venue's in 64 rounds although it is over its limit

## How it showed
In a script at 64 validators with default settings. Liars held 400 small batches of a venue. They showed an honest carrier ten in each round, one to a parcel, and again when those had lapsed. Nobody else saw them, so none was ordered.
That carrier then took one more batch of the venue's, and did not carry it in 200 rounds. By reading, they can do so at every honest validator at once, with different parcels for each.

## The cause
[The rate limiter](../../../docs/design/protocol.md) counts a batch from when it is first seen in a parcel, and a parcel as at least 32 KiB. A lapse makes it unseen again.
So liars that hold a limit's worth of live batches keep the venue at its limit without ever delivering one. On an idle chain that is 8 MiB, or 256 batches. A venue hands most batches to some liar, so a backlog gives them that.

## The first fix
Its second and third rules have been [replaced](#the-second-fix).

1. [A batch that has waited for 64 rounds is forced](a-standbys-wait-never-ends.md#the-fix), whatever the limiter says. So none stays out for ever, but that alone left a trickle.
2. For 1,024 rounds after another's parcel has gone unordered for ten, a carrier may also go on while **its own parcels keep to `1/n` of the limit**, by the same rule.
   No liar's parcel counts against that part. All the parts make one limit, so a liar that causes a lapse for a hostile venue gains it no more than that.
3. A batch that is heavier than a whole part counts for a random part of its weight, which each carrier draws once in 32 rounds. So about one limit's worth of such batches goes in that time.
   A draw in every round would, by arithmetic, have let a flood of the heaviest through at four times its rate.

These figures are with the second rule always on, as if a parcel had just lapsed. The simulator's are means of seeds 0 to 2.

| | Without | With |
| --- | ---: | ---: |
| The limiter's model at 7, 31 and 150: a steady flood beside 2 MiB/s, KiB/s | 4,265; 4,210; 4,235 | 4,445; 4,335; 4,285 |
| Its worst second, KiB | 13,700; 13,400; 13,600 | 14,350; 13,950; 13,600 |
| Simulator, 7 at 100 times the price of ordering, offered 120,000: committed a second | 74,100 | 73,700 |
| The same, offered 240,000 | 58,200 | 64,500 |
| 13 at 70 times, offered 50,000 | 46,800 | 46,800 |
| 4 at 300 times, offered 40,000; and peak MB | 32,300; 83 | 28,100; 82 |
| 4 at 100 times the price of execution; and peak MB | 18,300; 62 | 17,200; 62 |
| 31 beside a flood: the others' p99, ms | 736 | 744 |
| Real processes, `pests` at 4: hostile venue's receipts; the others' p99, ms | 4,245; 1,505 | 3,649; 1,286 |
| Seven real processes short of CPU, offered 300,000 for 15 s: longest wait in four runs, s | 32; 46; 39; 45 | 39; 51; 28; 30 |

The real runs shared a very busy machine, so they show no more than that nothing collapsed. The liars' attack itself was run only in the script and the model.

An independent check ran the model at 4, 7, 31 and 150 validators, with one and ten flooding venues, and batches of 32 to 140 KiB. With the rule on, a flood beside 20 MiB/s got up to 18% more, and its worst second 20% more.
On a chain that could certify only 3 MiB/s, what was under way after 20 s was up to twice as much: 17 MiB for 8.7 at 31. The other venues wait behind that. One liar can keep the rule on for ever, with a lapse in every 1,024 rounds.

**Not built.** Not counting a lapsed batch again still lets each batch of a large hoard count once. Not counting a carrier whose parcels lapse lets liars take turns, and stops counting honest carriers in an overload.
Without the wait for a lapse the rule is simpler, but a flood's worst second then passed the 14 MiB that the model's test allows.

## What that left
- A batch of `k` parts goes at one carrier in `k`, and at the others waits for the next draw, or to be forced. At 150 validators on an idle chain the part is 55 KiB: a full batch of settles fits, and the widest does not.
- The venue waits until the first parcel is overdue. That is ten rounds, where waiting for its lapse took up to 48. It then has one part for each honest validator that it hands batches to.

## The second fix
[A venue that has had an overdue parcel is charged only for sure ones](../../decisions/322-charging-for-sure-parcels.md). It then has its whole limit.
A batch that is too heavy for a quarter of the carriers to send at once goes by lot, and such a venue's lots are drawn a third as often.

## The third fix
A carrier that has been refused for six rounds, while the venue used under half of its limit and execution had room, was wrong about how many others hold such a batch. So it halves that guess, and again every six rounds.
At 150 validators the heaviest batch then goes within about 24 rounds. A flood never gets so far, since the first draw lets enough go to make its venue busy.

## The test
In `crates/validator/tests`, with 31 validators, `hogging::liars_that_hold_a_venues_batches_add_no_round_to_its_wait` and the three around it.
Beside the limiter, `liars_hold_back_no_carriers_heaviest_batch`.
