# The next core runs behind one trait, and its counts of acknowledgements ride in the header

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** A validator drives either core through one trait. Under the next core, counts of acknowledgements carry over in the header's `resume`, and a validator acknowledges a draft only if it knows its true age.
**Cost:** Liars can grow each height's `resume`, by arithmetic to about 80 kB at 150 validators. A draft from before a restart expires unsettled if its quorum needs the restarted validator.

## The problem
The released core had no seam. `validator.rs` called 43 of its methods, 15 files outside it named its state, and the store, the
links and the settings imported the validator's types. The next core had to run beside it, with today's parcels, under the same
judge, and so that the released one can then be deleted whole.

## The seam
No byte changed, as the vectors show. `scripts/check_layers.sh` keeps it so.

| Leak | Options | Chosen, and why |
| --- | --- | --- |
| Parcels and finality read the core's `Orderer` | A trait over both cores' states; a plain value | A value, `Resume`. It is copied once a height, and needs no generics. |
| The store decoded vertices, and ran `Execution` | Move execution below the store; a trait | The store keeps bytes with a round, and replays through `Replay`. Its own tests replay with the serial reference. |
| Typed records in `Effect::Append` | Encode on the ordering thread; convert on the log's | Convert on the log's, as before. Liars read those effects, and would have had to hash each vertex again. |
| Lanes chosen by raw tags | Put the lane in `Effect::Send`, as the review proposed; name the tags | One macro gives the codec and the tags' names, and the match is exhaustive. Liars send raw bytes, so drivers need a function of bytes anyway. |
| Choosing a core | An enum with 20 forwarding methods; a trait object | A trait object, made in one `if`. The released core's override and its notes of time stay in its own `seam.rs`. |

**To delete the released core,** remove `validator/src/{ordering,proposer,sync,bounded}`, `consensus/src/{dag,commit,leaders,testing}`,
`sim/src/witness.rs` and `sim/src/world/cargo.rs`. The compiler then names the rest: the `else` in `seam::start`, two in
`availability/resume.rs`, its cases of `Message`, `Record` and `Withheld`, their arms in `signing.rs`, and the trait's default methods.

## Counting acknowledgements
The released core counts afresh in each anchor's whole history. The next core orders each vertex once, and a validator that
catches up by heights never sees older vertices. We weighed the first four on paper, and built the last.

| Option | Why not, or why |
| --- | --- |
| Count afresh over the last 32 rounds | After a jump a validator must fetch 4,800 vertices before it can order, and after lost disks nobody may have them. |
| Count only in this height's vertices, and repeat each acknowledgement until it commits | It is repeated about four times, so a vertex's 75 become 19. A draft needs its whole quorum in one height. |
| Start a count only at the carrier's own acknowledgement | It loses those that are ordered first, and all of them if the carrier dies. |
| Keep every count in `resume` | 49 liars invent 3,675 parcels a round, and every height stores them for 32 rounds. |
| **Keep a bounded number, and repeat what was dropped** | A parcel that `f + 1` acknowledge takes one of its carrier's 16 places, so liars cannot displace it. Any other takes a place of someone who acknowledges it. |

An overdue acknowledgement goes in *every* vertex until it is counted. Repeated every third round, honest authors could stay out of
step, and never be `f + 1` in one height while liars held the other places. Repeating is needed anyway: the first height after a
stall drops acknowledgements that are stamped over 2 s after it. Without it, that test's parcel is not ordered within 2 s.

Liars then beat that bound with `clog`: light parcels, each shown to a third of the honest. Those took the holders' places, oldest
first, and were repeated in every vertex. On `measure clog --validators 64 --rate 10000 --seconds 9 --fault-at-s 2 --preview core`, one seed:

| | A carrier's wait, p99 in ms | Mbit/s sent |
| --- | --- | --- |
| As first built | 2,028 | 30 |
| The newest unattested counts get the places | 1,097 | 29 |
| Only a parcel that `f + 1` are seen to hold is repeated | 1,428 | 15 |
| **Both** | 1,048 | 15 |

Liars that acknowledge those parcels themselves, or show each to one validator, have not been tried. They can still have some repeated, or displace some counts.

A first version gave each of four validators 128 places for the unattested, so that one liar could add 5 kB to every height. It is now 16.

## Drafts
[A time that heals](097-a-time-that-heals.md) has since replaced these rules.

The released protocol's promise rests on this: whoever helped to commit a height had seen its time. **In the next core that is
false,** since a validator votes for an anchor without its parents, and may learn the time only after a stall.

| Option | Result |
| --- | --- |
| Keep the released rules as they are | Unsafe. A draft committed 70 s after its deadline when one validator learnt its date late, and again when one restarted in the stall. |
| Refuse every draft | Safe, but no trade could be tested. |
| The [designed rules for time](../designs/time.md) | The real cure, which needs the next header and the clients. |
| **Date a height from our first vertex above its anchor, and hold back dates that we cannot tell** | Both runs refuse the draft, and each half is needed for one of them. The released clock, quorum and standstills stay. |

We also ran the 104 released tests of clocks, drafts and expiry on the next core, kept from idling. 49 passed. None of the other 55
showed a late commit. At least 34 cannot set their scene, because their liars sign the released core's vertices, so **those attacks
have not been made on this core.** Most of the rest want a good draft to outlive a restart, which this host gives up.

## The two traps
**The mempool tells time in rounds.** Rounds are as long as before while anything waits, so its numbers stand, and the host asserts a
depth of one. Its shares of `collection_depth` now follow the core's 32 rounds, whatever the genesis says. An idle chain would stop the
standbys' clock, so any queued batch wakes the chain. A standby also needs longer: it used to see a parcel safe once it was cited, and now only once it is ordered.

| Rounds that a standby gives acknowledgements that have come | Copies, `standard` | Copies, `crash` | Cycle p99 in ms, `crash` |
| --- | --- | --- | --- |
| 1, as in the released core | 15 to 26% | 203 to 229% | 1,056 to 1,541 |
| 2 | 1 to 2% | 10 to 32% | 1,047 to 1,442 |
| **3** | 1 to 2% | 8 to 27% | 1,051 to 1,443 |
| 5 | 1 to 2% | 1 to 8% | 1,051 to 1,441 |

These are seeds 0 to 2 of `measure standard crash --validators 31 --seconds 12 --preview core`. Five saves copies when the leader falls,
but gives lying carriers 450 ms more, which we did not measure. On the same runs:

- One copy of each vertex in place of two saves a fifth of the traffic when all is well. With ten crashed it raises the last p99 from about 1,035 ms to between 1,128 and 1,297, so two stay.
- Fetching expected parcels early changes nothing without liars. It stays for those who withhold, as in the released core.

**Reads** open at a height as late as the rounds that a quorum reported after this start, whoever ordered it. Until then a validator keeps the chain awake.

## Both cores on the same seeds
Cycle p50 / p99 / longest in simulated ms at 40,000 tx/s on `internet`, with `f` faulty from a quarter of the way in, and the onset counted.
`tidewater-lab measure NAME --validators N --seconds S --seeds K`, with and without `--preview core`.

| | Released core | Next core | Mbit/s sent, each |
| --- | --- | --- | --- |
| **150 validators, 20 s, seed 101** | | | |
| `standard` | 645 / 738 / 747 | 748 / 867 / 881 | 14 and 25 |
| `crash` | 919 / 1,073 / 1,149 | 906 / 1,045 / 1,048 | 16 and 18 |
| `dark` | 911 / 1,110 / 1,318 | 912 / 1,085 / 1,291 | 15 and 18 |
| `dark-leader` |  | 914 / 1,612 / 1,719 | 19 |
| **31 validators, 70 s, seeds 101 and 102** | | | |
| `standard` | 633 / 731 / 748; 633 / 734 / 749 | 716 / 818 / 874; 737 / 829 / 865 | 8 and 10 |
| `crash` | 901 / 1,057 / 1,142; 898 / 1,046 / 1,100 | 905 / 1,059 / 1,150; 901 / 1,048 / 1,085 | 8 and 9 |
| `dark` | 905 / 1,068 / 1,150; 900 / 1,046 / 1,195 | 907 / 1,083 / 1,159; 900 / 1,049 / 1,207 | 8 and 9 |
| `dark-leader` |  | 907 / 1,155 / 1,486; 892 / 1,189 / 1,634 | 9 |

- **With all well the next core is a round slower,** about 100 ms, and misses the target of 0.8 s. In one trace each anchor was ordered when a quorum reached three rounds above it. It also sends more, since every vertex goes twice.
- With `f` down and the leader up, the two are level. No leader fell in these runs of `crash` and `dark`.
- **A leader's fall stops commits for about 1.3 s** at 150: 0.5 s to enter the term, 0.45 to its first anchor, and the rest to commit that. In a run of 20 s this decides the p99. On seed 0, in 12 s, where the leader fell, the next core had a p99 of 1,942 in `crash` and 1,836 in `dark`, and the released one 1,240 and 1,261.
- Runs at 150 were kept to 20 s and one seed, since each takes 7 GB or more, and minutes. They are no substitute for the three seeds of 70 s that the switch needs. These are simulated times, which a busy machine does not change.

## Sweeps
`sim --preview core`, with the same incidents as the released core's seeds. The core changed a little between rows.

| Seeds | Validators | Traitors | Broken promises | Slowest recovery |
| --- | --- | --- | --- | --- |
| 0 to 59, 1000 to 1335 | 4 to 16 | Silent, censoring, twins, crashes | None | 11 s |
| 2000 to 3369 | 4 to 16 | The same | None | 30 s, in a seed that we did not find |
| 10000 to 10154 | 17 to 31 | The same | One, which was the judge's fault | 8 s |
| 20000 to 20197 | 4 to 16 | The next core's liars too | None | 11 s, in seed 20169 at 10 |
| 40000 to 40788 | 4 to 22 | The same | A wait, and another fault of the judge's | 30 s, in seed 40081 at 14, which sets clocks wrong |

In seed 10114 at 21 the judge took a vertex that was repeated after a start for a new one, and so charged a damaged disk with its parcels.
It now tells them apart by the last round that the disk held. In seed 40003 at 12 it then overlooked vertices that were signed before a crash
and first sent after it, and so took a validator that they had dragged along for a current one. Only 148 checkpoints were fetched in all, so a script covers that too.

**Two findings are not mended.** In seed 40524 at 20, among mixed liars, heights stopped for a second before the term ended, and a batch
had waited 1.9 s where 1.89 is allowed. And with no liar, `measure standard --validators 64 --rate 10000 --seconds 5 --preview core` commits one
anchor and then loses its first term, for a reason that we have not found.

## Wrong guesses
- We expected the first sweeps to find faults in the host. They found none, so we switched each rule off in turn. Three of the first tests still passed, and were written again. `crates/lab/mutants/host-*` keeps those faults.
- A leap of the clocks seemed the way to date a draft ahead. But a leap makes a standstill, which ends the draft, and so hid the hole.
- Notes of the running time seemed harmless to keep. An idle chain's time lags by 6 to 8 s, which looked like lost time, and synced a note in every round. This host does not need them, and now writes none. An idle validator of four wrote 344 kB in a minute, or 0.5 GB a day.
- "A current validator holds a quorum" has no plain meaning, since a later vertex can overtake an earlier one. The judge asks it of a validator that at most `f` others are ahead of, and counts those too. It also tallies thin vertices, which were 1.3% in the sweeps, faults included.
