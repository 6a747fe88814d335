# Building the next ordering core, and where it left its design

**State:** superseded by [230](230-one-core.md)
**Area:** ordering
**Decision:** The core of [the design](../designs/core.md) is one crate with no I/O, in which a vote may jump to a proved anchor and every anchor can be judged from a small state.
**Cost:** At depth 3 an anchor will name some parents again, at 35 bytes each. A validator logs a proof of about 15 kB in every round at 150.

## The problem
The released core accepts a vertex only with its history, and counts a vote in one round only. Liars cost it 5 to 11 s after 47 defences. The design removes both causes, but its sketch had no bytes, restarts, lost disks or bounds on
memory. This page has what changed when those were added. The rules as built are in the documents. Three changes have pages of their own:
[the timers](090-a-leader-is-timed-in-rounds-too.md), [rest](091-an-idle-chain-rests.md) and [doubts](092-doubts-that-grow.md). [Our attacks](../reviews/attacking-the-next-core.md) have another.

## Changes to the rules
These were weighed by reading, and then checked by the model or the seeds.

| The design | As built | Why |
| --- | --- | --- |
| A vote only ever extends the last, except after a lost disk | It may also jump to a proved anchor that ranks as high | A validator that has caught up by heights cannot link its old vote to the present, and could never vote again in that term. Nor could one that backed the lot's loser. Rule 19 becomes a case of this, and the model check covers it. |
| A hold names an anchor | It is a round on the vote's chain | It saves 35 bytes, and a proof needs one chain of links and not a tree. |
| Parents may be pinned by an earlier anchor | They are always among its own pins | Above depth 1, whoever starts from a checkpoint would need older vertices to judge the next anchor. Now a `Resume` of bitmaps is enough. |
| An anchor proves twins each time that it omits their author | The chain remembers the proof for 20,000 rounds | The anchor also tells everyone, so the leader's own broadcast goes. It lapses because an operator can make twins by mistake. |
| Votes are tallied for every anchor that anyone names | Only along one's own chain, from the heads in the graph | Nothing is stored for a name that a liar invents. A validator on the wrong chain learns from certificates. |
| Certificates behind all marks are synced | Not the commit's | It promises nothing, and would double the 15 kB. That had [a price](../bugs/ordering/a-laggard-nobody-could-show-a-commit.md). |
| Anchors travel whole | The head has a digest of the anchor's part | Anyone may sign an anchor of 100 kB. As somebody's pin it travels without that part. |

## Costs
`cargo run --profile sim -p tidewater-ordering --example figures -- 150 healthy`: 150 validators in one process, 16 rounds a second, almost empty payloads. Figures are for one validator and one simulated second.
The times are rough, from a machine with a load of about 100, and include the simulated network.

| | Without | With |
| --- | ---: | ---: |
| Edges written as differences between rounds | 1,129 kB sent, 1,464 logged | 495 and 820 |
| Vertices wait in an inbox until they could complete a quorum | 2,383 signatures checked alone, 255 ms | 5 alone and 2,378 in batches, 116 ms |

The median wait from signing to commit was 240 ms in all of those. Without signatures the time is about 40 ms, with a flat profile led by hashing and allocation. So signatures are two thirds of it. The floor for this design is one batched check for
each vertex. Going below it would mean trusting the link for a vertex until it is pinned or certified, which we have not tried.

The same program, with 49 validators at fault and one seed, before the changes to the fetcher. The network has no limit on bandwidth, so these show the rules and not a real chain.

| Wait from signing to commit, ms | p50 | p99 | Terms |
| --- | ---: | ---: | ---: |
| Healthy | 240 | 280 | 1 |
| Crashed | 312 | 335 | 1 |
| Twins | 288 | 312 | 1 |
| They abstain, wish and boast | 300 | 352 | 1 |
| They hide from three in four | 371 | 428 | 1 |
| Crashed, with the leader | 313 | 645 | 2 |
| Twins, with the leader | 298 | 1,175 | 3 |
| Hiding, with the leader | 308 | 3,026 | 3 |

## The VRF
`vrf-rfc9381` 0.0.7 fits our keys and versions. We did not take it. It says that it is unaudited, it accepts a proof whose scalar is not canonical, and it turns on `legacy_compatibility` in curve25519-dalek for every crate that we build.
Ours is about 100 lines over that library, in `types` beside the keys, so that the secret stays there. It matches two of the RFC's vectors.

## The model check
It runs the real `Voter` and thresholds. Written naively, none of its three cases ended in a minute. Three reductions made it fit in CI: everyone changes terms together when there are no rounds,
a second twin is shown only once the first has a vote, and a validator keeps only its highest votes and locks.

| Every state, at four validators | States |
| --- | ---: |
| Two terms of two anchors, with twins | 189,452 |
| Three terms of one anchor, with twins | 16,803 |
| One term, four rounds, a lost disk | 335,331 |
| One term, five rounds, a lost disk (not in CI) | 2,539,488 |
| Two terms, four rounds, a lost disk (not in CI) | 2,066,435 |

The first reduction assumes that terms never fall, so the fault planted there makes it run on for ever, and a script catches that one. A lost disk across a commit and a later term needs more rounds than any of these, and only the random walks reach it.
At first they reached nothing: none of 3,000 built on a commit, because a random first anchor is almost never valid. The test now fails unless a tenth of them do.

## Size
The aim was 4,000 lines and 15 tuning numbers. The crate has just under 4,000 lines with its comments, and without the VRF. It has 14 named numbers that can be tuned: five parameters, seven in `tuning.rs`,
the edges and the size of a request. About twenty more are fixed ratios of those, such as `T/12` and the lap.
