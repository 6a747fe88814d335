# After a bad spell of the network, liars could have honest validators suspected for 10 s

**State:** mended
**Cost:** on a bad network, or beside a few slow validators, a liar that withholds is trusted again after 2 s, and not 10

## How it showed
[In the simulator](../../measurements/ten-thousand-seeds.md), at `fbbe932` and `8cac768`, a batch waited beyond its bound of 2.1 s. The last fault had ended 6 s before, and the leader was honest.

```sh
tidewater-lab sim --validators 16 --seeds 630054 --rigour cargo
```

Seed 711883, at 15 validators and `ecb2cd6`, waited over its bound of 2.4 s beside `withhold`. Two honest validators were still suspects 8 s after the last partition, and rounds took 0.5 s.

## The cause
For 7.7 s most links had delayed messages by up to 400 ms. Vertices overtook their parents, so honest validators accused each other of withholding them. An accusation lasted 10 s, however timely its
target was meanwhile. Seven accusers make a suspect at this size, and the five liars of `smuggle-twins` accuse every honest validator just before they strike, so two old accusations are enough.

At that strike seven honest validators were suspects. Each had four to eight honest accusers, all from the storm. A validator waits before it cites a suspect, and the liars were holding their
vertices back, so two rounds took 0.7 s each.

With the same network and liars, on twelve seeds each at `ecb2cd6`:

| Faults | An accusation lasts | Longest wait in the calm |
| --- | ---: | --- |
| None | 10 s | 0.6 to 0.8 s |
| One such storm of 3 to 5 s | 10 s | 0.7 to 3.2 s, and over the bound in four |
| The same | 2 s | 0.6 to 0.8 s |

## The fix
A validator that accuses over `f + f/4` peers at once knows that some are honest. Its running accusations then end within 2 s, and so do those that it makes in the next 10 s. On a sound network they last as before.

After the same storms the longest wait was 0.6 to 1.1 s, on 24 seeds. Seed 711883 waits 2.0 s, which is within its bound.

Liars with quicker links can have honest validators accused, so at worst every accusation lasts 2 s. With that setting `withhold` at 31 validators kept a batch waiting for 1.8 and 2.8 s on two seeds, and for 3.5 and 3.6 s with the usual one.

## The test
`liars_gain_nothing_from_a_storm_that_is_over` in `crates/sim/tests/sim/after_storms.rs`.

## What is left
An independent check tried to keep accusations short for good, and found no halt and no fork.

**By reading.** The dead do not count, since they are accused as idle. Nor are `f` liars enough. With `f/4 + 1` slow honest validators they are, for as long as that lasts, and up to 12 validators that is one.
Accusations only steer whom a validator cites, waits for, asks and sends to. Convictions, the 5 s of ignoring and the limits on history do not depend on them.

**In the simulator,** `f/4 + 2` honest validators sent up to 400 ms late for 40 s, beside `f` that were dead or played `withhold`, `smuggle-twins` or `hoard`. There were two seeds at each of 4, 7, 10 and 16 validators.
Under `hoard` at 10 and 16, nearly every honest validator still made short accusations at the end. Every batch was answered, and no validator held over 13 MB. These are the longest waits of the runs that were repeated without the fix:

| Validators | Liars | With the fix | Without it |
| --- | --- | ---: | ---: |
| 4, on 24 seeds | `withhold` | 1.7 to 3.3 s | 1.7 to 4.6 s |
| 4, on 24 seeds | `hoard` | 3.4 to 24 s | 3.1 to 24 s |
| 7, on two | Each of the three | 2.8 to 9.1 s | 3.4 to 6.6 s |
| 10 and 16, on one | Each of the three | 3.5 to 5.6 s | 3.1 to 4.6 s |

So at 10 and 16 it may cost a second or so. The long waits at four, where two of the three honest were slow, come with or without it, and are [another bug](slow-leaders-earn-a-liar-long-waits.md). No liar timed its faults to the 2 s.

The fix was not measured above 31 validators or on real processes. A mishap that has each validator accuse only a few peers still leaves accusations of 10 s.
