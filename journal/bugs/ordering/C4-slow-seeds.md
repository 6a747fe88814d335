# C4: Three seeds of the simulator waited for longer than their bound

**State:** mended
**Cost:** none

## How it showed
`bounded_wait` failed in these runs of `tidewater-lab sim`. The third failed only on a draft of the fixes for lost disks.

```sh
tidewater-lab sim --validators 16 --seeds 6000084 --rigour cargo
tidewater-lab sim --validators 16 --seeds 5002880 --rigour full
tidewater-lab sim --validators 10 --seeds 700426 --rigour full
```

## The cause
1. Liars led eight rounds, which were all skipped, and a mute one then led the first round of the rotation. The wait had grown with each skipped round, and in the rotation even a suspect was waited for.
   So every honest validator waited seven times as long as usual.
2. A validator lacked the liars' parcels, and asked for heights only once nothing had been certified for a while. Each height that it fetched started that time again, so it idled after each, and fell further behind.

The third was not traced.

## The fix
1. [Skipped rounds do not lengthen the wait](C1-silent-leaders.md), and a leader of the rotation is waited for like any other.
2. A validator that lacks the parcels of its next height [asks for that height at once](../catching-up/B8-catching-up.md).
3. A later sweep found seed 9800024 at 28 validators, with `--rigour cargo`. Its only leader had failed, and went on sending anchors that were too heavy to cite. Everyone waited for the slow path in each of its rounds,
   up to a second. A leader that has failed is no longer waited for in that way either.

## The test
`seeds_that_once_waited_too_long_keep_their_bound` replays all four. Any change shifts a seed's run, so that says little by itself: the second still failed after the first fix, and passed after its own.
`skipped_rounds_do_not_lengthen_the_wait` shows the first cause.
