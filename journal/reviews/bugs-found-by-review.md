# Bugs found by a hostile review

A reader who had written none of it went through consensus, the validator, the types, the store's
recovery, the transport, the API and the client, as an attacker with `f` validators and as bad luck.

It found no fork, no way to make an honest validator sign twins, no read that goes backwards, no
false receipt and no panic. It found fifteen ways to stall a validator or a venue, or to make it
hold or do far more than the attacker paid for. Each test below failed before its fix. Sizes are
worked out from the code's limits, not measured.

**Why the earlier tests missed them.** When the review began the validator had two unit tests, and
the graph's tests hand over vertices without a network. The lab's liars would probably have missed
most of these too. Each of them misbehaves in one broad way: it equivocates, withholds or floods. These
attacks are mostly made of *valid* messages, aimed at one piece of bookkeeping. And the simulator
demands progress after the faults end, which says nothing of a liar that never stops.

## Stalls

Tests are in `crates/validator/tests/validator` unless a crate is named.

| Bug | How it would bite | Fix | Test |
| --- | --- | --- | --- |
| A parked vertex remembered only who sent it first. | A liar sends its vertex to all, and its parent to one honest peer, who cites it. Everyone asks the liar, and after a stall one other peer in turn every 4 s. The honest peer's vertices are refused meanwhile; with many such peers, there is no quorum for minutes. | Each sender has its own parked copy, and is asked for its history. | `a_liars_vertex_is_repaired_by_the_honest_peer_that_cites_it` |
| The newest hint won, whoever gave it. | A liar repeats its own vertex with a false hint, after each honest explanation and within the same step. Whoever cited it is refused for as long as the liar likes. | The same: hints belong to a copy. | `a_liars_hints_do_not_spoil_an_honest_peers` |
| Two requests for a slot every 200 ms, whoever they went to. | A liar's dangling vertices take both turns, and it never answers. | Count distinct peers, and allow four times as many on each retry. | `a_liar_cannot_use_up_the_requests_for_a_slot` |
| A full share of the parking refused everything. | No liar is needed. Eight large vertices from rounds ahead fill an honest peer's share, and the older one that would free them cannot be parked, so its parents are never asked for. | The highest rounds are evicted for lower ones. | `a_full_share_makes_room_for_a_lower_round` (consensus) |
| A request for rounds always began at the start of a round. | An answer stops at 1 MB, so a round larger than that was never passed. Two liars with full vertices keep everyone from rejoining. Committees under 32 have a larger budget, which hid it. | The request says which authors it holds. | `a_round_larger_than_one_answer_is_fetched_in_several` |
| A source that timed out earned twice the patience, up to 30 s. | A silent liar holds the next heights for longer each time. | After 1 s another peer is asked too. The late answer is still welcome. | `a_silent_source_does_not_hold_things_up_for_longer_each_time` |
| The client's log stayed with any validator that gave true heights. | The nearest gives one every few seconds, and a statement falls behind for ever. | Leave a source that has lost 3 s against the chain's own time. | `the_nearest_validator_cannot_hold_the_log_back_by_trickling_it` (node) |

## Shunning the wrong validator

| Bug | How it would bite | Fix | Test |
| --- | --- | --- | --- |
| Evidence counted only from a later round than the last. | A liar confesses to a vertex in round 2^64 − 1, serves 60 s, and is never shunned again. | Evidence covers no round past the horizon. | `a_confession_from_the_far_future_buys_no_immunity` |
| A relay counted as a fetch even beside the author's own copy. | A liar with a lower number relays honest vertices as they come. Their authors are shunned as withholders, four times as long each time. | The author's copy is taken first. | `a_relay_that_comes_with_the_authors_own_copy_is_no_sign_of_withholding` |

## Costs that were not bounded

| Bug | How it would bite | Fix | Test |
| --- | --- | --- | --- |
| Hints had no limit, and a vertex keeps its whole message. | 2 MB held for a charge of 16 KB: 512 MB for each liar. | At most 256 hints decode. | `a_vertex_cannot_be_padded_with_hints` |
| Votes were counted for every twin, among every twin. | The budget admits thousands of twins. With 10,000 in each of two rounds, looking at one open slot 1,000 times had not ended after 75 s, on a busy machine. Now all the consensus tests take about 2 s. | Count only for twins that `f + 1` first vertices cite, and find twins by digest. | `a_flood_of_twins_leaves_an_open_slot_cheap_to_look_at` (consensus) |
| Empty batches were hashed before any check. | 5,000 hashes for 5 KB, with no signature and so no blame. | A vertex must average 96 bytes a batch. | `a_vertex_of_empty_batches_does_not_decode` (consensus) |
| A certificate could hold any number of true headers. | A source pads a height with 64 MB of them. The honest validator logs that, and its receipts for the height are too long for any venue. | At most 64. | `a_certificate_padded_with_true_headers_is_refused` |
| A batch kept its whole request in memory. | 4 MB held for a charge of 400 bytes, for as long as a stall lasts. | Copy it out. | `a_batch_does_not_keep_its_request_in_memory` (node) |
| Answers had no bound, in two ways. | 8,192 tiny batches each draw a copy of 4,096 runs of nonces, 500 MB in all. And a response stayed in memory, uncharged, until it was read. | Each request has an allowance, past which the reply is `pending`. Large responses are charged until they are sent. | `small_batches_cannot_each_draw_a_copy_of_a_large_receipt`, `responses_that_nobody_reads_are_bounded` (node) |

## A second reading, after the faster repair

Both were in the new code, and both tests failed before their fixes. They run a committee of 34.

| Bug | How it would bite | Fix | Test |
| --- | --- | --- | --- |
| Forwarding a departed peer's last vertices was free. | A liar with full vertices drops its link five times a second. The test's validator sent 144 MB in 10 s for one liar. | It is charged to a budget for that author. | `a_link_that_keeps_dropping_does_not_have_large_vertices_forwarded_each_time` |
| A request paid only for what was sent. | A liar claims to hold nothing, and asks whenever its budget is just above zero. Each request searches the whole graph: up to 850 a second at 150, by the code's limits. | A vertex that is looked at and not sent costs 16 bytes. | `a_request_pays_for_the_history_that_is_searched_and_not_sent` |

**A test that passed by luck.** The first whole run of `.ci/run` failed in
`a_crash_in_the_middle_of_fetching_a_checkpoint_among_forgers_only_delays_it`. No promise was
broken: a crash that it demands had not happened. It cuts the power after the second to the fifth
job of a download, on three seeds each. A clean download has four jobs, and there was a fifth in 3
of 16 seeds, none of them among those three. Its replacement plays the same twelve runs with the
same demands, a crash after the first job too, and the fifth on 32 seeds.

**A lock that outlived its holder.** A test's validator once found its new data folder locked. The
likely cause: tests share a process, and a child that one is starting holds a copy of every
descriptor for a moment, with its lock. A folder now unlocks itself before it closes.

## Seen and not fixed

- **Idleness can be dodged.** A peer counts as active whenever the round that it has delivered
  changes, so a withholder can send old vertices. It is still shunned once one of its own is fetched.
- **Replays are free.** A liar may fill every vertex with old batches: about 4,700 signatures to
  check, in a vertex that is valid and looks like an honest one under single-signed load. A few
  such liars should saturate every ordering thread. Shunning by what is ordered and dropped would
  tell them apart, but helps only if a shunned author's vertex is left unchecked until it is cited.
- **Decoded values are up to 32 times their bytes.** An outcome or a `noop` is one byte on the wire.
  A 64 MB answer to a request for heights can take 2 GB before it is found false, and the client
  accepts a height of up to 1 GB.
- **Peers are asked in the order of their numbers.** If all the liars are neighbours and claim to be
  ahead, a request for rounds can spend 700 ms on each: 34 s at 150.
- **The API cannot tell a stranger from a venue**, so a stranger can use up its shared limits.
  `docs/api.md` says to admit only venues' addresses.

## Where they were

The commit rule, the waiver of collected parents, the rules for coming back and the store's recovery
all held. Every bug was in code that decides whom to ask and what to keep, which no proof covers.
