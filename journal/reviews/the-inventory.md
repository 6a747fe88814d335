# What became of the faults that we had admitted

A review of `34ef07c` listed every fault that the documents and this journal then admitted, and every fault test that had been weakened since `68054f5`. This page says how each ended.
[The index of bugs](../bugs) has the costs, and the bugs that nobody had known of.

**Open** has a test that is expected to fail. **No bug** is something that nothing promises. **Not yet examined** may well be a bug.

## Paying twice, and false answers

| | What was admitted | How it ended |
| --- | --- | --- |
| P1 | An id is paid twice after a venue's disk is rolled back | [Mended](../bugs/clients/A1-paid-twice.md) |
| P2 | The same on going back from a standby | [Mended](../bugs/clients/A1-paid-twice.md) |
| P3 | The same if a journal is lost in its first cycles | [Mended](../bugs/clients/A1-paid-twice.md) |
| P4 | The same if the validators that a venue asks all lag | [Mended](../bugs/clients/A1-paid-twice.md): no read decides whether to pay |
| P5 | The same after a recovery by a slow clock | [Mended](../bugs/clients/A1-paid-twice.md) |
| P6 | Two ids get one trade's receipt | [Mended](../bugs/clients/A1-paid-twice.md) |
| P7 | An id is paid again on a new chain | [Mended](../bugs/clients/A1-paid-twice.md). Nothing stops the old chain, and nothing promises to. |
| P8 | A cosigner that gives one trade a second id pays twice | No bug. The promise is once for each id, and two equal trades must both be paid. |
| P9 | The cause of P1 to P6: the chain knew nonces, and not ids | [Mended](../bugs/clients/A1-paid-twice.md), and [attacked](attacking-numbered-ids.md) |
| P10 | A signed trade is a free option for up to 20 s | No bug. Someone must sign last. The time is bounded, and any signer can now withdraw. |
| P11 | One asset's name passes for another's | [Mended](../bugs/clients/A10-books-asset-name.md) for `USD ` with a space. `U5D` is no bug: what a name is worth is agreed off the chain. |
| P12 | Damage to the last write passes for an old disk | [Mended](../bugs/disks/P12-damaged-last-write.md). An image of a whole disk is [**open**](../bugs/disks/A3-old-backup-forks.md). |
| P13 | More than `f` lost disks stop the chain | [**Open**](../bugs/disks/P13-more-than-f-lost-disks.md), and partly mended |

## Halts, waits and memory

| | What was admitted | How it ended |
| --- | --- | --- |
| H1 | A pause at 150 validators passes the bound on memory | [Mended](../bugs/catching-up/B8-catching-up.md). One run at 150 has since passed, with 585 MB. |
| H2 | So does `pests` with several threads | [Mended](../bugs/mempool/D6-overload-memory.md) |
| H3 | 800 MB under 49 liars is not shown | [**Open**](../bugs/ordering/D4-link-memory.md), and partly mended: it was false |
| H4 | Liars can perhaps halt the chain | They could. [Two](../bugs/ordering/B4-halt-after-an-absence.md) [ways](../bugs/disks/B6-lost-parcel-halts.md) are mended, but for silent liars beside a lost disk, and so are [three that independent checks found](attacking-lockstep.md). A stall of minutes is [**open**](../bugs/ordering/B3-liars-lead-every-third-round.md). |
| H5 | Some liars make a cycle wait for over 5 s | [**Open**](../bugs/ordering/C5-waits-over-six-seconds.md), and partly mended. In the simulator `seesaw` now gives under 4 s at 100 validators, and `unseat` 2.6 s at 31. `split` and `smother` took 2.6 and 2.1 s on one seed at 100. At 31, in 24 runs of each, `smother` kept under 2.5 s and `split` once took 7.4 s. |
| H6 | With more than `f` convicts and lost disks, a stall is permanent | [Mended](../bugs/ordering/B7-stall-outlasts-its-cause.md) |
| H7 | Rounds slow down exponentially while nothing is certified | [Mended](../bugs/ordering/B4-halt-after-an-absence.md): the pause is even for a whole rotation, and doubles only then |
| H8 | Seed 181 at 17 validators waited too long | It passes, and so do the next 39, one at 98% of its bound. Its cause was never found: it failed on a draft that was not kept, and a seed is no longer the same run. [Newer seeds](../bugs/ordering/C4-slow-seeds.md) are mended. |
| H9 | So did eight more seeds | [One cause is mended](../bugs/mempool/slow-holders-in-one-order.md). All eight pass, one at 96% of its bound. But they are no longer the same runs. |
| H10 | Catching up can go on for ever at 150 | [Mended](../bugs/catching-up/B8-catching-up.md). It is [mended too](../bugs/ordering/hidden-vertices-outrun-a-return.md) for a busy validator from which liars hide large vertices. |
| H11 | No reads after a restart in a stall, or when short of CPU | In a stall it is no bug: the validator cannot know the present. Short of CPU it is [mended](../bugs/catching-up/B8-catching-up.md), if it can keep up at all. |
| H12 | `besieged` at 150 filled one machine, and did not finish | It no longer does. [One run](runs-of-the-check.md#at-150-validators-at-75a5e16) at `75a5e16` finished on 27 of 32 cores, and answered every cycle within 4.2 s. Its p99 was 3.8 s, where the lab aims at 1.6. |
| H13 | At four times capacity the rate falls, and cycles wait 100 s | [**Partly mended**](../bugs/mempool/H13-overload-collapses.md), and so is [memory in a long overload](../bugs/mempool/D6-overload-memory.md) |
| H14 | Liars and a hostile venue fill heights with parcels | The memory is [mended](../bugs/mempool/D5-flooded-parcels.md). In [one small simulation](two-floods.md) others' p99 rose from 0.7 to 1.7 s. |
| H15 | An amendment costs up to 300 times its weight | [Mended](../bugs/mempool/D2-amendment-flood.md), to at most seven times |
| H16 | Liars can have honest leaders struck, for good | No bug by itself: nothing promises who leads. The waits are H5. |
| H17 | Liars can stretch the fetching of a checkpoint | [**Open**](../bugs/catching-up/H17-stretched-catching-up.md), and partly mended |
| H18 | An archive keeps liars' junk for ever | [Mended](../bugs/disks/D11-archive-keeps-junk.md), and so is that junk [shortened others' history](../bugs/disks/H18-junk-shortens-history.md) |
| H19 | With its journal lost and the log pruned, a key is dead | [Mended](../bugs/clients/A1-paid-twice.md) |
| H20 | Gaps run out, a journal only grows, and an idle program signs an expired batch | [Mended](../bugs/clients/A1-paid-twice.md): a gap can be closed, a journal thrown away, and a batch is no longer dated by the last height that its program saw. [The third has a test](attacking-numbered-ids.md#a-third-check). |
| H21 | One liar keeps a reader with a slow clock a minute behind | [No bug](../bugs/clients/H21-reader-with-a-slow-clock.md): the lag is at most its clock's error and 3 s |
| H22 | Books of every venue pause every 16 minutes at full load | No bug. [At that size](../decisions/048-books-that-only-grow.md#bringing-20-million-balances-forward) SQLite's paused for about 7 s and caught up, and meanwhile answers said that they were not current. |
| H23 | Each start scrubs from the oldest segment | [Mended](../bugs/disks/scrubbing-starts-again.md) |
| H24 | A test failed once, another hung once, and `babble` and `standard` have short stalls | The first is [mended](../bugs/tools/E5-tests-that-fail-by-chance.md), by its likeliest cause. The second's inferred cause was a journal's recovery, which [no longer exists](../bugs/clients/A1-paid-twice.md). `babble`'s is no bug, but [one use of the slow path](attacking-bounded-history.md#babbles-long-round). `standard`'s [has not been seen in today's code](../measurements/one-machine.md#left), and its cause was never found. |
| H25 | Five harmful mutants pass every test | No bug in the code. [Four now fail a test](tests-that-notice.md#cargo-mutants), and the fifth's rule is gone. Blind mutation has not been run again. |

## Security

| | What was admitted | How it ended |
| --- | --- | --- |
| S1 | No key can be replaced or revoked | No bug: a feature that is missing, and [among the limits](../../docs/known-issues.md) |
| S2 | A validator's old signed addresses can be handed out again | [Mended](../bugs/api/S2-old-addresses.md) for `genesis update`. **Open** for a whole old genesis. |
| S3 | The assembler can add members, unless people call the roll | No bug. No program can know who ought to be a member. |
| S4 | A credential can be replayed in three narrow ways | [Mended](../bugs/api/S4-credential-from-the-future.md) for a restart. **Open** after a lost disk, through a proxy, and for whoever pastes another validator's credential into a liar's page. |
| S5 | A flood keeps a venue's new connections out | [**Open**](../bugs/api/S5-floods-from-many-addresses.md), and partly mended |
| S6 | A mandate with no meter has no cap | No bug: that is what it means, and a meter gives it one |
| S7 | Unreviewed curve arithmetic is linked into the program | No bug. It is still linked, and only a test chain may use it. |
| S8 | The newer decoders were never fuzzed, and the container never built | [The decoders of that time were fuzzed](../../docs/testing.md), and none failed. [Several later ones have no target](trying-to-starve-a-venue.md#fuzzing). **The container has still not been built,** since we have had no engine for it. |

## The fault tests that were weakened

| Test | What it had lost | How it ended |
| --- | --- | --- |
| `a_crash_in_the_middle_of_fetching_a_checkpoint…` | One lucky seed of 96 was enough | [Restored](../bugs/tools/E4-checkpoint-crash-by-luck.md): every seed must crash |
| `a_chain_of_dependent_payments…` | The run on one thread | Restored |
| `a_peer_is_not_asked_again…` | Any figure for a twin's cost | Restored, in a window as wide as the old one |
| `rounds_slow_down_while_nothing_is_certified` | A round in bounded time after an outage | The rule was replaced. `long_stalls::` demands heights after one. |
| `suspicion_leaves_out_neither…` | Rounds go on with more than `f` convicts | [Restored](../bugs/ordering/B7-stall-outlasts-its-cause.md), in `with_more_than_f_convicted…` |
| `reads_and_the_log_get_past_liars…`, `a_suspect_is_cited_for_a_quorum…` | A read of the present, and `Holdup::Late` | Both were restored before `34ef07c` |
| `commits_agree_under_collection…`, `lost_packets_slow_a_load`, `test_a_recovery_by_a_slow_clock…` | Nothing: more seeds, or a chain for each case | Nothing to restore |
| `whole_rounds_are_asked_of_the_nearest…` | Fetching rounds while signing | [Replaced](../bugs/catching-up/C3-slow-sources.md) with its rule. One that is far behind no longer signs. |
| `an_answer_is_bounded_in_bytes…` | That an answer is small | The rule is gone. What large answers cost is mended in [B8](../bugs/catching-up/B8-catching-up.md) and [D4](../bugs/ordering/D4-link-memory.md). |
| Three tests of convicts, part of the fuzz target `fetch`, and `accusation_expires…` | A convict's share, and longer sentences for a repeat | The rules are gone |
| `a_venue_that_floods_every_carrier…`, `wide_batches…`, `a_validator_whose_execution_is_far_behind…` | The old bounds on a flood | The rules are gone, and [the new ones are weaker](checking-the-changed-tests.md#weaker-on-purpose) |
| `every_escape_gets_past…`, `test_a_standby_proposes…` | Two far standbys, and the exact holds | The rules are gone. `test_routing.py` has the exact holds. |
| The co-signing tests | Drafts of the default life | `test_two_example_venues…` has them. The rest keep long drafts, or they would [fail on a busy machine](../bugs/clients/example-deals-on-a-starved-machine.md). |
| `.ci/schemathesis.toml` | Generated requests at the same time | Restored. `.ci/api` divides the paths among four processes. |
| `trees_of_twins_are_never_cited` | A limit on the bytes that are fetched | Restored, with a limit that follows from the rules: 630 shares. It takes 272, and about 50,000 with the planted fault `trees-cited`. |
| The lab's `bounded_disk` | A tight bound under `pests` | Restored in the tests of pests, which hold the folder to twice what the hostile venue sent, and 1 MiB a second. The lab's own bound stays loose: its old one forbade committed history. |
| `Plan::scale_bytes` | The rate limiter at scale, under 19 validators | **Not restored,** since no operator can set so small a window: it would be under one parcel. `a_venue_that_floods_every_validator…` has it, at 31. |
| The simulator's `bounded_memory` | A fixed bound above 40,000 transactions a second | Restored, in `four_times_the_usual_load…`. No drawn seed goes above 40,000. |

`heights_go_on` now runs `seesaw` at 100 validators too. And the lab's strangers do get in with `--tls`: in one run of `pests` at four validators they were granted 59 requests, and read 3 MB.
