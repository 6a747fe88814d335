# Liars that hide large vertices could keep a busy validator from coming back

**State:** mended
**Cost:** a new message between validators and one byte in a fetch; a victim of hiding may fetch for longer before a peer relays to it

## How it showed
[An attack on the new catching up](../../reviews/attacking-lockstep.md#what-was-not-settled) suspected it, and the simulator shows it at 49 validators. One is down for 5 s. Its 16 nearest peers fill their vertices with invented
acknowledgements, send them to all but it, and answer nothing. Ordering takes 20 times its usual price (`Plan::ordering_slowdown`), to imitate a larger committee or a slower machine.

| With seed 0 | It signs and serves reads after |
| --- | --- |
| That attack | **Not within 60 s** |
| The liars hide nothing | 3.0 s |
| They hide vertices of the usual size | 3.9 s |
| That attack, on a validator that was never away | It keeps up, on three quarters of a core |

At 22 times the price, two seeds took 7.2 s and 7.5 s, and two were not back within 9 s. At the usual price it was back in 1.7 s among 31. Nothing was run at 150, or on real processes.
The chain goes on meanwhile, but that validator counts against progress, and a validator is promised to catch up whatever liars do.

## The cause
It drowned in help. A peer from which it had fetched a hidden vertex sent it that author's later ones, for as long as it accused the author. A validator that is late asks many peers,
so soon most of the honest sent it all 16 large vertices in every round. The copies made it later, and it asked more. In one run relays were 14.8 of the 20 MB that it took in, and answers to its fetches 4.5.

Our first guess, that fetching every round is too slow, was wrong. With no relays at all it was back in 4 s.

## The fix
The receiver now says who relays to it.

- **A fetch says whether it subscribes.** One does in 400 ms, and none while the validator is rounds behind. A peer that has had a turn rests for `n` turns.
- **A peer is told to stop** (`StopRelays`) once it has sent `f` more relays than four times those that were of use. That is Plumtree's PRUNE.

Neither can halt anything: relays only save time, and what is fetched, from whom and when is unchanged.

| Seeds 0 to 3, at 22 times the price: current after, s | | | | |
| --- | ---: | ---: | ---: | ---: |
| Stopping alone. Each new peer sent two rounds' worth before it heard. | 4.6 | 4.8 | 6.5 | 5.2 |
| Both | 3.8 | 4.2 | 5.3 | 3.6 |
| No relays, which costs a far victim a round trip in every round | 3.9 | 4.0 | 3.9 | 4.1 |

The first case, at 20 times the price with seed 0, now takes 3.9 s. At 30 times, where the busiest validator needs three quarters of a core, two seeds took 5.3 and 5.8 s.
Among 100 validators, with 33 such liars, it took 7.4 to 7.8 s in three runs, at the usual price and at six times. It then kept up, but in the one run that was traced it still fetched in over half the rounds.

## The test
`returning::one_from_which_liars_hide_large_vertices_is_current_once_its_gap_is_collected`, in the simulator, which was an expected failure.
In `crates/validator/tests`: `one_fetch_subscribes_at_a_time…`, `only_a_peer_whose_relays_are_mostly_needless…` and `hidden_vertices_are_sent_along_only_between…`.

## What is left
It must still take in every hidden vertex about twice. A validator with no time for that stays behind.
