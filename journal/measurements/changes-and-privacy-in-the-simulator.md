# Changes of epoch and privacy, in the simulator

## The questions
At 150 validators, does every cycle stay under 2.5 s through five changes of epoch? **Yes.** Does privacy add at most 5% to p99? **Yes,** as far as the simulator can tell. Do 3,000 fresh seeds with changes pass? **Seven did not.** Six are mended, and one is not explained.

## The changes
`tidewater-lab measure NAME --validators N --seeds S`, at 40,000 transactions a second, in ms. At 150 it also had `--fault-at-s 3`, and `--seconds 18`, or 24 for seed 64. The fourth change replaces `f` validators.

| Scenario | Validators | Seed | p50 | p99 | Longest |
| --- | ---: | ---: | ---: | ---: | ---: |
| `epochs` | 150 | 61 | 683 | 1,621 | 1,784 |
| `epochs-crash` | 150 | 61 | 983 | 1,927 | 2,144 |
| `epochs-crash` | 150 | 63 | 971 | 1,860 | 1,891 |
| `epochs-crash` | 150 | 64 | 969 | 1,925 | 2,061 |
| `epochs` | 31 | 50, 51, 53 | 659 to 670 | 1,339 to 1,476 | 1,598 |
| `epochs+omit` | 31 | 52 | 874 | 1,907 | 2,106 |
| `epochs+equivocate` | 31 | 52 | 1,003 | 2,577 | **2,802** |
| `equivocate`, with no change | 31 | 52 | 897 | 1,496 | 1,650 |
| `epochs+split` | 31 | 52 | 1,055 | 3,356 | **3,751** |

Only seed 64 is known to have made all five changes in time. Seed 63 made four, and the runs of seed 61 did not count them.

A change leaves about 1 s with no height, and what it cuts off starts again. Among liars it costs more. The likely cause is that each epoch forgets who is a suspect or [a convict](../decisions/352-evidence-is-kept-and-the-penalty-is-not.md), but that was not shown.

## Privacy
`measure standard`, with and without `--private`.

| Validators | Seeds | p99, open | p99, private |
| ---: | --- | --- | --- |
| 64 | 70, 71, 72 | 726, 742, 741 | 738, 738, 733 |
| 150 | 62 | 756 | 745 |

The differences are noise, since the chain id draws the leaders. The simulator charges 150 ns a transaction for views, which is under 1 ms a height. It has no API threads, so it does not see the cost of serving views.

## The seeds
`sim --epochs --seeds 7200000..7203000`, at 4 to 16 validators with assertions on, in blocks of 100. Two blocks in three had `--rigour full`, and the rest `returns` or `stalls`. Half were private, and a third had nets. The program moved on three times meanwhile.

They made 8,786 changes, with 5,809 seatings, 25,969 power cuts and 5,756 harmed disks. None broke a promise of safety.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 7201452, 7201518 | `progress` | [A setback stranded a decree.](../bugs/time/a-setback-strands-a-decree.md) |
| 7201246, 7201886, 7202285, 7202329 | `no_halt` | The simulator restored a data folder without its file of hand-overs, which a validator rightly refuses. Only the first was traced. |
| 7201175 | `bounded_wait`, by 2.5 s against 2.42 s | Not found. Heights came every 90 ms, a second after a change, beside two `false-parcels` liars. It passes on the later program, whose timing differs. It also passes at `0df050ca`, under `full`, `returns` and `stalls`, each with and without nets and privacy. That does not show the cause to be gone. |

With the mends, those seeds pass, and so did 400 more from 7203000.

## Lying leaders
`lying_leaders_cannot_keep_an_epoch_from_ending` starts two `omit` liars as the primaries of seven, beside an honest validator that is late. It fails if a suspect is no longer cited while its `ready` is awaited.
