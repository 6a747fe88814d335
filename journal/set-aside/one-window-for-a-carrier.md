# One window for a carrier

## The problem
Three mechanisms, with five numbers of their own, decided what a carrier might send.

| Mechanism | Its numbers | Why it was added |
| --- | --- | --- |
| A token bucket at a share of the uplink | The share, and the burst | [Overloaded carriers](../decisions/025-overload.md#short-of-uplink) filled their links, and committed a twentieth of what they could |
| A congestion window that halved when a parcel lapsed | The narrowest window | For a carrier that was slower than it knew, and for one that carried dead batches after a restart |
| Dating parcels ahead after a lapse | The step, and the most | [One near miss](../decisions/053-meeting-the-bounds.md) in a sweep, and a direct test at a collection depth of 4 |

All three answer one question, which is how much can be on its way without being late. We looked for one rule that does.

## The options
All figures are our own, from the simulator, with seed 0. The commit `3cb1c0f` has every option behind the variable `X`, and
`TOLD=2` tells each carrier that its uplink is twice what it is. It was run before the changes to standbys that precede it in the history.

- **As it was** (`X=`).
- **The bucket alone** (`X=noaimd,nolead`).
- **A fixed window alone** (`X=bdp,noaimd,nolead`): what the uplink sends to all peers in 450 ms may be unordered. This is a bandwidth-delay product.
- **The same, and a parcel takes at most a quarter of it** (add `lumps`).

```sh
X=... tidewater-lab measure standard --validators 7 --uplink-mbit 20 --rate 120000 --seconds 16
```

| Committed tx/s, and the small venues' p99 in ms | As it was | The bucket | The window | With quarters |
| --- | --- | --- | --- | --- |
| That command, in which the uplinks can carry about 120,000 | 85,049; 1,290 | 85,049; 1,290 | 95,000; 1,549 | **99,232; 1,174** |
| With `TOLD=2` | 27,961; 12,917 | | 98,964; 4,978 | **120,315; 1,509** |
| With `TOLD=8` | 1,664 | 1,664 | 8,897 | 10,147 |
| `--uplink-mbit 5 --rate 60000 --seconds 12` | 23,494; 5,652 | | | **26,953; 3,361** |
| `--execution-slowdown 10 --rate 360000`, at 1 Gbit/s | 180,799; 5,100 | | | The same |

| Cycle p99 and the longest, ms | As it was | The window | With quarters |
| --- | --- | --- | --- |
| `standard --validators 7 --uplink-mbit 20 --rate 50000 --seconds 16` | 2,404; 2,556 | 1,933; 2,426 | 1,999; 2,452 |
| `crash`, the same | **4,125; 5,446** | 5,611; over 16,000 | 4,200; over 13,000 |
| `standard --validators 31 --scaled --rate 200000 --seconds 12` | 1,372; 1,725 | 1,360; 1,737 | 1,338; 1,838 |
| The duplicate share in that run | **0.11** | 0.15 | 0.22 |

## The choice
The fixed window with quarters (`4a06ab0`). It is a function of the carrier's unordered parcels, and has no state and no timer.

- **It clocks itself.** A bucket sends at the rate in the config, whatever happens. A window sends only as earlier parcels are ordered, so
  an uplink of half the configured speed no longer stops the chain.
- **The halving did nothing for a slow uplink.** A lapse takes 3.5 s to show, and by then the links are full. With and without it, `TOLD=8` committed the same.
- **We made it 675 ms and not 450,** because of `crash`, where a parcel takes longer to be ordered and the window let too little through. That is the time that a standby
  already allows a parcel, `acks_within` and `standby_round`, so the window has no time of its own. The run at 5 Mbit/s then commits 30,523, of the 31,000 that the uplinks can carry.

| With 675 ms, built before the rebase, so that nothing else differs | As it was | Now |
| --- | --- | --- |
| Committed, when 120,000 are offered | 85,049 | **119,885** |
| `standard` at 50,000: p99, the longest, and the duplicate share | 2,404; 2,556; **0.23** | **1,717; 1,909;** 0.49 |
| `crash`, the same | 4,125; 5,446; **0.28** | **2,362; 2,808;** 0.31 |

**The price is more copies.** A carrier whose bucket was empty used to hold back its standbys' copies too, and a window is full less often. At `e231553`, which has the later changes to standbys, the last two rows' shares
are 0.36 and 0.19, and that of the scaled run is 0.19. With no limit from the uplink at all (`TOLD=1000`), the run at 5 Mbit/s commits nothing.

**Dead batches after a restart** were the other use of the halving. A validator knew only the nonces used since it started, so it could carry batches that had long committed. Peers refused those parcels
until they had shrunk. Now it starts with the nonces of its state, and drops such batches itself.

**Dating ahead is gone, and nothing replaces it.** It gave a parcel up to 8 more rounds, where the default gives it 32. It mattered only to a carrier whose messages take about as long as the whole collection depth,
which [the argument for liveness](../../docs/design/protocol.md) already rules out. With a depth of 4 such a carrier now has nothing ordered, and its venues need their standbys. Its direct test fails without it, of course, and
was replaced by one that asks for less: the same carrier is ordered at the default depth, and at a depth of 4 its standby is.

| `tidewater-lab sim`, with the new window | Seeds | Failed |
| --- | --- | --- |
| `--validators 4..=6`, where one far validator matters most | 0 to 1,499 | 1: seed 1271 at 6, which fails in the same way with the old rules, and in which every batch is answered |
| `--validators 7..=16` | 0 to 499 | 0 |
| `--validators 4..=12`, at `e231553`, with late certificates | 2,000 to 2,599 | 0 |

The sweep draws collection depths down to 4, and most often 6.

## What we left
Two more rules of the queue were switched off in the first run above and in the one with slow execution. Keeping the last quarter of the window from any one venue changed no figure. Refusing standbys
for a venue that is a second behind changed the committed rate by under 1%. Neither scenario aims at them, so both stay for now.

## Wrong guesses
- *That the bucket was the one to keep,* since it had the strongest evidence. That evidence was against having no limit at all.
- *That a window alone would do.* One parcel then takes all of it, and the uplink idles while that parcel is ordered.
