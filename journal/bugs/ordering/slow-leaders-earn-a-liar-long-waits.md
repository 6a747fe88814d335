# Slow validators made the waits grow to 11 s, and a lying leader then used them up

**State:** mended
**Cost:** on a network that needs waits of over 1.4 s, 1.2 to 2.3 times as many anchors are skipped, while batches wait about as long

## How it showed
[In the simulator](accusations-outlast-a-storm.md#what-is-left), with four validators. One played `hoard`, and two sent up to 400 ms late for 40 s. A batch waited for up to 24 s.

## The cause
The waits doubled whenever more than `f` distinct leaders had failed, which is two of four. That was taken to show that the waits were too short. But a slow validator becomes a suspect or is complained of, and then nobody waits for it,
so its slot fails however long the waits are. In the trace they had reached their limit of 32 times 340 ms, while rounds took about 0.2 s.

The liar then hid its anchor in two of its turns, and the honest waited 10.9 s for each. Both waits ended after the slow spell had, since each doubling also put off the fall.

## The fix
Failures alone make the waits at most four times as long. To double again, they must also have run out, since their last change, after the anchors of more than `f` distinct leaders.
Waits that are really too short do run out. Liveness rests on [lockstep](../../../docs/design/protocol.md) in any case.

| The longest wait of a batch, on 24 seeds | Least | Most | Seeds over 6 s | Over 10 s |
| --- | ---: | ---: | ---: | ---: |
| Before | 2.3 s | 21.9 s | 9 | 7 |
| After | 2.9 s | 6.8 s | 2 | 0 |

[An independent check](../../reviews/attacking-convicts-waits-and-drips.md#the-growth-of-waits) measured slow networks.

## The test
`slow_validators_do_not_earn_a_liar_long_waits` in `crates/sim/tests/sim/after_storms.rs`, and `failures_alone_make_the_waits_only_four_times_as_long`.

## What is left
By reading, liars can also run out the wait in an honest leader's round, by holding back a vote that it needs. While honest leaders fail they can so still make the waits grow, at the price of using up each on the way. [`seesaw` did not get there in 50 s.](three-attacks-that-nobody-has-played.md)
It would be one more way to [a wait of over 6 s](C5-waits-over-six-seconds.md), which is open, and so are the two seeds above.

**The test's 10 s are not a hard bound.** With a first build of [the changes beside liars that abstain](../../measurements/beside-liars-that-abstain.md), its seed 6 waited 11.0 s, which was the only one of 60 over 10 s.
In the trace honest slots stayed undecided into lockstep, while the validators suspected each other and the liar used up two grown waits. That seed passes again since other changes moved its timing, and nothing was mended.

| A batch's longest wait, on 150 seeds of the later build | Mean | Most | Over 6 s |
| --- | ---: | ---: | ---: |
| With those changes switched off | 3.7 s | 7.6 s | 7 |
| With them | 3.8 s | 9.9 s | 6 |

So they leave the usual wait as it was. These are too few seeds to say whether they lengthen the rarest.
