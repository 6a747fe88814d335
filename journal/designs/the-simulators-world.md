# The simulator's world: what takes time, what a seed draws, and what is checked

`tidewater-lab sim` runs whole networks on one thread, in simulated time, under attack. The
validator, its execution, its store and the liars are the code that real processes run. The network,
the disk and the clocks are simulated, and every choice follows from the seed. Bytes, lost packets and
signature checks take time, so it also serves to [measure a scenario](../../docs/testing.md) and to
[search for attacks](../../docs/testing.md).

```sh
tidewater-lab sim --validators 4..=31 --seeds 0..100   # sizes in turn; seeds 0 to 99
tidewater-lab sim --validators 7 --seeds 6165 --trace  # one seed, with all that happens
tidewater-lab sim --preview core --seeds 0..100        # the same incidents, under the next core
```

The last line of its output is a JSON object with `seeds`, `simulated_s`, `commits`, `violations`,
a `tally` of what happened, and `near_misses`, in which a wait took over two thirds of its bound. Each
violation and near miss has the arguments that replay it on the same commit.

`--preview` also works with `measure`. Under [the next core](../../docs/design/architecture.md), a seed draws
[that core's liars](../../docs/reference/lab.md), and in half the seeds one of them leads the first term. `measure` refuses a
behaviour of the other core. It has `dark-leader`, and `+leader`, as in `equivocate+leader`, puts the leader among the faulty.
With `sim --decrees-and-nets`, the venues also send nets, and a council lists assets, and suspends and resumes venues.
With `--epochs --preview core` it also keeps changing keys, parameters and the committee, and crashes wait for each step of a change. `epoch_changes` counts those.

For long sweeps, build it to remember good signatures, and with every assertion on. The results are
the same. `tidewater` refuses to compile with that feature.

```sh
cargo run --profile sim -p tidewater-lab --features remember-verdicts -- sim --seeds 0..20000
```

## What takes time
| | |
| --- | --- |
| Links | Packets of 1,500 bytes, each lost on its own. A loss costs a little over a round trip, or 5 ms if the message is critical and another copy gets through. The round lane delivers in any order and perhaps twice. In each other lane a loss holds up what is behind it. |
| The uplink | One for each host. Rounds go first, then control, parcels and history. |
| Ordering | One thread, which pays for each message, each byte, and each signature where the real code checks it. What a step says leaves when the step is paid for. Liars pay nothing. |
| Execution | 0.55 µs a transaction. |
| Memory | Counted at the allocator, for each validator apart. |

The prices are in [`cost.rs`](../../crates/sim/src/cost.rs). There is no congestion window, no
downlink, and no limit to a disk's rate. The ledger is tiny, so its memory is left out. It does not run
the node's transport, threads or HTTP API, or the client library. The tests on real processes cover
those.

## What a seed draws
| | |
| --- | --- |
| The chain | Collection depth 4 to 32, most often 6. One anchor a round, up to everyone, from a leader set of any size. Heights that hold one full parcel, or sixteen. Checkpoints every 3 to 4,096 heights. Archives, or almost no history. |
| Validators | Timers from half to one and a half times the usual. Limits on bytes that shrink with the committee. One validator that executes on up to three threads. |
| Links | Delays up to 180 ms, up to 1% of packets lost, repeats, and an uplink of 200 or 1,000 Mbit/s, most often shrunk with the committee too. |
| Up to `f` traitors | The liars of [lab.md](../../docs/reference/lab.md), or ones that follow a random scheme, perhaps linked to only some of the honest; twins that share a key; false answers to a starting validator; death for good. |
| The network | Partitions, and cuts that leave a way round. Silent loss, reordering, deafness, hoarding. Dead links that go unnoticed for seconds. Validators that go dark, to venues too. |
| Machines | Pauses, slow disks and execution, clocks an hour out. Kills and power cuts, of everyone too: at once, just after proposing, at any operation of the disk, or while catching up. |
| Disks | Unsynced pages and names lost, torn or kept, each on its own. Full, damaged, rolled back or wiped, while traitors and the forgetful stay within `f`. Scenarios also put a quorum on old images. Venues show each validator that starts the highest certified header. |
| Venues | Scarce funds and extreme amounts. Replays, rivals for a nonce, chains and expiry. Reads with proofs on every validator. In a quarter of the seeds, sixty more venues send cycles. |

## What it checks
| Name | Holds if |
| --- | --- |
| `one_log` | Every header that an honest validator signs, and every height that any holds as final, agrees with one log. |
| `serial_state` | That log's results and roots are the serial reference's. |
| `final_receipts` | Certificates verify and have more than `f` signers. At the end every validator finds each receipt that it retains, unchanged, and no archive has a gap. One that was damaged has 60 s more for its scrubber to mend that. A forgery by `f` is refused. |
| `right_commits` | No nonce commits twice, and no batch that no venue sent. Nothing sent while no quorum is connected commits before that ends. |
| `monotonic_reads` | Each read is proved at its height, which never falls on one validator, across starts and lost disks. |
| `no_twins` | An honest validator's rounds rise, and its disk knows what it sent. Only one on an old disk that cannot tell is excused. |
| `kept_parcels` | An honest validator that starts on a sound disk has every parcel that it has acknowledged and that has not lapsed. |
| `right_time` | Beside [as many wrong clocks as are borne](../../docs/design/time.md), the chain's time is never ahead and never set back. In a calm it has healed, whatever they did. |
| `deadlines` | No expired batch commits. Unless too many clocks are slow, nor does one that was sent 2.5 s late, or one whose round began after its deadline. |
| `cites_a_quorum` | Under the next core, an honest validator that signs a round which at most `f` others have reached holds a quorum's vertices of the round before. Proved equivocators count, and so do authors that are already ahead. |
| `no_halt` | No validator halts, panics or spins. |
| `progress` | Within 60 s of the last fault, with the traitors still at it, every batch has a final answer, a batch given to each honest validator alone has committed, and each serves current reads. One that an old disk led to sign twins has 60 s more, though [its conviction can outlast that](../set-aside/README.md#its-bugs). |
| `bounded_wait` | In a calm, with the traitors still at it, a batch that an honest validator takes is certified there within 19 times the longest delay, which is 3 s on `internet`. Against `split`, twins, schemes and mixtures it is 28 times, or 4.5 s. A delay under 100 ms counts as 100. On the next core, each further traitor that wins the lot in a row adds the time that it took, up to 2 s. |
| `bounded_memory` | No honest validator ever holds more than 60 MB, and 2 more for each member of the committee. Beyond 40,000 transactions a second, each further one adds 1 kB. The ledger and the program are not counted. |
| `bounded_disk` | No honest validator's disk passes [the same bound as on real processes](../../docs/reference/lab.md). |
| `no_refusal` | In a calm, no honest validator asks an honest one three times, over longer than that wait, without an answer. |

It is calm from 2 s after the start until the first fault, and from 2 s after `progress` is met. A run
then goes on for two of the longest waits.

The last four are the *bounds*. They are demanded in every run, against every liar, by the tests and
by `sim`. With `--rigour modest` liars only tamper with what an honest validator says, and the bounds are
demanded only where there are no traitors. That is for telling a fault of recovery from one of defence.

The liars that [attack the bounds on history and memory](../../docs/reference/lab.md) need the whole of `f` and dozens of rounds to prepare,
so they have a sweep of their own. With `--rigour cargo` a seed has the same faults, and `f` liars who all follow one
of those attacks, or a random scheme that may use cargo and words. In three seeds of four they are first left alone with
the chain for 8 s. `--rigour stalls` does the same with the liars that try to stop the heights, who in half the seeds
are the first to lead. A wait may then take 6 s on any network. `--rigour returns` adds an outage of 8 to 20 s, which often ends with a checkpoint, and its liars serve history badly. Run all four sweeps.

```sh
tidewater-lab sim --rigour cargo --validators 4..=31 --seeds 0..1000
tidewater-lab sim --rigour stalls --validators 4..=31 --seeds 0..1000
tidewater-lab sim --rigour returns --validators 4..=16 --seeds 0..1000
```

## Measuring a scenario
```sh
tidewater-lab measure standard crash split --validators 31 --seeds 0..4 --threads 4
tidewater-lab measure equivocate+crash --validators 150 --protocol leader_set_size=4 --tuning waits.round=200
```
This is for comparing designs on one core. Sixty venues send the cycles of `standard` over `internet`,
and a quarter of the way in `f` validators crash or begin to lie. Each run prints a line of JSON, and a
row of a table on standard error. A run fails if it breaks a promise of safety, or passes the bound on memory or
disk. A wait is only reported, however long it is. Under [`netting`](../../docs/reference/lab.md) the venues net their cycles. Under `pests` no validator is faulty, and a hostile venue keeps
every queue full of `wide` and `noops` batches. With coded parcels it has every validator carry 40 MB of weight a second, and withholds the start of half.
Under `away` one validator is down for `--away-s`. With `+drip`, `+falsify`, `+deny` or `+stall`, the other faulty ones answer its requests for history late and little, falsely, with nothing, or never.
Under `overload` the larger half of the venues offer five times what execution can take, for a tenth of the run. That needs `--execution-slowdown 10` or more.
`--venue-uplink-mbit` gives each venue a thin uplink. `--preview core,parcels` keeps the first leader of `--preview core`, so that the two can be compared.

| | |
| --- | --- |
| `cycle_ms` | From a cycle being due to its venue having the last receipt. The venues check validators and route their cycles with the client library's own code. |
| `carried_ms` | From a cycle being due to honest validators having carried all of it, which is what routing costs. The table shows its p99. |
| `last_cycle_ms` | The same, of the cycles that fell due in the last 15 s, or in the last half of a run under 30 s. The table shows its p99. |
| `small_cycle_ms`, `committed_per_s` | `cycle_ms` of the thirty smallest venues, and the committed rate over the span of `last_cycle_ms`. They are for overload, which `--execution-slowdown` brings about at a small load. |
| `catch_up_ms` | Under `away`, or under `wipe`, in which `f` validators lose their disks and start again 10 s later: until each proposes in its current round and serves reads. |
| `returns_ms` | By kind of return, until the validator also has a height within 0.5 s of the newest. It is sampled every 100 ms. Pass `--cold-links`, or links have no handshake and no congestion window. |
| `wait_ms` | From an honest validator taking a batch to its certifying the answer. |
| `round_ms` | From one vertex of an honest validator to its next. Its `max` also counts a round that had not ended when the run did. |
| `unanswered` | What had no answer 10 s after the end. It counts as having waited that long. |
| `duplicate_share`, `dropped_share` | Transactions that an honest validator carried after another had, and all that were ordered only to be dropped, over those committed. |
| `uploaded_share`, `resume_bytes` | What venues uploaded, over the bytes that were ordered, and the mean size of a height's ordering state. |
| `backlog` | Under `overload`, the `seconds` until the last of its cycles was answered, and what was `committed_per_s` meanwhile. |
| `peak_mb`, `busiest_cores` | The most memory, and the busiest ordering thread, among honest validators. |
| `tally.cargo_bytes`, `tally.cargo_twins`, `tally.vouches_for_traitors` | The bytes of liars' vertices that honest validators fetched from each other, the twins among them, and how often they vouched for one. They show whether an attack on the bound on history has struck. A liar that has become harmless by accident passes every other check. |
| `sent_mbit`, `sent_messages`, `signatures_checked` | Of the mean honest validator, in a second. |

`--scaled` shrinks the uplink and the limits on bytes with the committee, so that a small one meets
them as one of 150 would. The real code of every validator runs, so the cost grows with the square of
the committee, and with the load.

## Searching for attacks
```sh
tidewater-lab attack --validators 10 --seed 0 --generations 50 --out found
tidewater-lab attack --replay crates/sim/attacks/*.toml
tidewater-lab measure found/timing-10-0.toml --validators 150   # the same liars, at full size
```
The liars follow a *scheme*: a few rules, each of which changes one choice for some of them in some
rounds. This one has them all send each vertex, with a full parcel, to their nearest victims first:

```toml
period = 9
rules = [
    { who = "all", rounds = [0, 9], when = "always", do = { stuff-bytes = 933 } },
    { who = "all", rounds = [0, 9], when = "always", do = { favour = [{ nearest = 16 }, "now", { rounds = 2 }] } },
]
```
[`scheme/mod.rs`](../../crates/adversary/src/scheme/mod.rs) lists the choices: whom to cite, whom to show a vertex
and when, whose vertices to relay, how large a hidden history to build and for whom, and what to echo and vouch for
and to whom.

It is a genetic search. It draws `--population` random schemes, plays each for 15 s, and then breeds from those
with the longest waits. It keeps the worst for each kind of *means* (timing, secrecy, weight, parcels, twins, links,
junk, a mixture of those, or cargo and words), so that one strong attack does not hide the rest, and at the end cuts each down
to the rules that it needs. It fails if any is outside the bounds. Put what it finds in
[`crates/sim/attacks`](../../crates/sim/attacks), where the tests play it.

A halt is often a needle: the schemes next to it do no harm at all, so breeding does not lead there. To look for
one, give a large population and a committee of 31 or more. A smaller one has too few liars to outweigh one
peer's budget.

A scheme speaks of rounds, authors and amounts. When the protocol gains something new to lie about, add
a choice for it.

## When a seed fails
A few do, by waiting too long. [The last large sweep](../measurements/ten-thousand-seeds.md) lists them.

Fix the system, and leave the seed and the limits alone. A seed's run changes with the code, so cut
the failure down to a script in [`regressions.rs`](../../crates/sim/tests/sim/regressions.rs), and see
that fail first.

`scripts/mutants.sh` shows that the checks can fail: it applies each patch of `crates/lab/mutants` to a
copy of the last commit, and runs what the patch names, which is a test or a sweep of some seeds.
`scripts/cargo-mutants.sh` plants faults blindly, and [the journal](../reviews/tests-that-notice.md) has
those that survive.

## The keys of `measure` in a line each

`epochs` makes five changes of epoch, which its `tally` counts, and mixes with others, as in `epochs+split`.

| Key | Meaning |
| --- | --- |
| `cycle_ms`, `last_cycle_ms`, `small_cycle_ms` | Cycle times: overall, at the end, and for small venues. |
| `burst_ms`, `beside_burst_ms` | As in a real run, for `giant` and `auction`. The burst is due a second after the faulty begin, as in `giant+censor`. |
| `carried_ms`, `wait_ms`, `round_ms`, `catch_up_ms` | The time to route a cycle, certify a batch, complete a round, and catch up. |
| `committed_per_s`, `unanswered`, `duplicate_share`, `dropped_share` | Throughput and wasted work. |
| `peak_mb`, `busiest_cores` | The worst honest validator's memory and ordering CPU. |
| `sent_mbit`, `sent_messages`, `signatures_checked` | The mean honest validator's work each second. |
