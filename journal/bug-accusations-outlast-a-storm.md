# After a bad spell of the network, liars can have honest validators suspected for 10 s

**State:** open
**Cost:** none

## How it showed
[In the simulator](ten-thousand-seeds.md), at `fbbe932` and `8cac768`, a batch waited beyond its bound of 2.1 s. The last fault had ended 6 s before, and the leader was honest.

```sh
tidewater-lab sim --validators 16 --seeds 630054 --rigour cargo
```

## The cause
For 7.7 s most links had delayed messages by up to 400 ms. Vertices overtook their parents, so honest validators accused each other of withholding them. An accusation lasts 10 s, however timely its
target is meanwhile. Seven accusers make a suspect at this size, and the five liars of `smuggle-twins` accuse every honest validator just before they strike, so two old accusations are enough.

At that strike seven honest validators were suspects. Each had four to eight honest accusers, all from the storm. A validator waits before it cites a suspect, and the liars were holding their
vertices back, so two rounds took 0.7 s each.

With the same network and liars, on twelve seeds each at `ecb2cd6`:

| Faults | An accusation lasts | Longest wait in the calm |
| --- | ---: | --- |
| None | 10 s | 0.6 to 0.8 s |
| One such storm of 3 to 5 s | 10 s | 0.7 to 3.2 s, and over the bound in four |
| The same | 2 s | 0.6 to 0.8 s |

## The fix
None yet. Shorter accusations end it, as the table shows. But a liar that really withholds is then trusted again five times as often, and what that costs at 150 validators was not measured.

## The test
`liars_gain_nothing_from_a_storm_that_is_over` in `crates/sim/tests/sim/after_storms.rs` is expected to fail.

## What is left
All of it. Heights went on in every run, and no wait reached 6 s. Larger committees were not tried with this script.
