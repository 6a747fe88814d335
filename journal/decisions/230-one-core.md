# There is one ordering core, and no previews

**State:** in force
**Area:** ordering
**Decision:** The second core, coded parcels, `pipeline` and the trait between the cores are deleted. The last commit that has them is `0f4186d4`.
**Cost:** Their liars and tests went too. A test chain that used them can only be drained under its old program, and migrated from its logged heights.

## The problem
[The second core failed its gate](130-the-default-core-stays.md), and was kept only because changes of epoch and privacy ran on nothing else.
Those [now run on the default core](231-epochs-on-the-default-core.md). What was left was about 18,000 lines that no real chain could run, 23 known issues, and a second case in every change to a validator.

## Why they lost
The p99 of a cycle in ms, at 150 validators with a machine each, from [the measurements of protocol 10](../measurements/protocol-10-on-many-machines.md):

| Workload | Default | All three previews |
| --- | ---: | ---: |
| `standard` | 781 | 958 |
| `crash` | 1,166 | 2,200 |
| `dark-regions` | 1,594 | 2,529 |
| `all-liars` | 1,784 | 2,161 |

Each core had its own liars, and no run of the previews was made to have a lying leader.

| Part | What it gained | Why that was not enough |
| --- | --- | --- |
| `core`: one leader, and no round waits for a fetch | It halved the median wait among liars on one machine. | Each of three attacks found new faults. Liars and two lost disks could halt it, and its graph could not rebuild a receipt after a sudden stop. |
| `parcels`: erasure coding over carriers drawn by lot | Lying carriers cost no time. | Validators sent two to three times as much, it needed `core`, and it had eight open bugs, most of them ways for one venue to hold up the rest. |
| `pipeline`: two rounds in flight | About 0.1 s beside crashes, and 0.3 to 0.5 s among liars. | It needed both others and half as many messages again, and nobody had attacked it. |

## Options
| Question | Not chosen | Chosen |
| --- | --- | --- |
| The trait between the cores | Keeping it, since a validator with no seat was its third implementation. That one had 16 methods that did nothing. | An enum with two states, seated and unseated. |
| The field `preview` | Dropping it: every plan encodes it, and an old test chain's id covers it. | An opaque value that must be empty from protocol 12 on. |
| Stripes in a data folder | Refusing such a folder: its logged heights point at batches inside those entries. | The store reads them, and never writes one. |
| `with_leader` in a scenario | Keeping it: it cast one leader before the trace began, and the default core's primaries change each round. | It is deleted. |

## What old test chains keep
Their genesis files, plans and receipts verify. Their ordering state is opaque, so a hand-over takes only logged heights, and needs nearly every validator's signature or `--allow-absent`.

**A wrong guess.** We thought that epochs and privacy needed the second core. Moving them took about 500 lines.
