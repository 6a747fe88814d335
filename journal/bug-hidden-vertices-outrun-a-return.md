# Liars that hide large vertices can keep a busy validator from coming back

**State:** open
**Cost:** none

## How it showed
[An attack on the new catching up](attacking-lockstep.md#what-was-not-settled) suspected it, and the simulator shows it at 49 validators. One is down for 5 s. Its 16 nearest peers fill their vertices with invented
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
By reading: [B8's fix](bug-B8-catching-up.md) makes what a validator lacks a fixed gap, by keeping all that is broadcast. Hidden vertices are never broadcast to it, so every new round must be fetched too, and that is a race with the chain.

## The fix
None was tried.

## The test
`returning::one_from_which_liars_hide_large_vertices_is_current_once_its_gap_is_collected`, in the simulator, is expected to fail. It ends after 7 s, to be quick.
