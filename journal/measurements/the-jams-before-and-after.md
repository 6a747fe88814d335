# What the fixes for crowds of venues gain and cost

## The question
Three faults stopped or starved honest venues. Are they gone, and is a healthy chain slower for it?

**Before** is `1e0b66df`, and **after** is `3cfdf52c`, 59 commits later. Each ran its own release build and its own Python package. The machine was a virtual AMD EPYC of 32 cores and 128 GiB. It ran nothing else, but its host had other tenants. The commits took turns, three runs each, with no warm-up run. No run was discarded.

## The scenes
The first three are private chains over TLS, each in a network namespace of its own, with no added delay. The first two ran side by side, on 16 cores each. The others followed one at a time.

- **The pause.** 400 mostly idle venues share two cores, and all 40 validators are paused for 4 s. The figure is the median wait of the cycles that fall due 30 to 50 s after the pause began. Over 3 s is a fault.
- **The auction.** On 4 validators, 1,999 small venues pay a line every 4 s and a large one pays 30,000 every 2 s, and then each small one sends 20 more lines at one instant. The figures are the large venue's longest wait and the small ones' p99, from 20 s later on. Over 6 s is a fault.
- **The burst.** 600 venues each send 1.5 MB to 4 validators at once, while the venue with the highest number pays a line a second. The figure is its longest wait. Over 6 s is a fault.
- **The healthy chain.** Both commits generated the same trace, of which 14 s are timed. The validators used the lab's fast signatures.

```sh
tidewater-lab generate standard w --validators 64 --seconds 20 --network internet --private \
    --seed 1 --accounts 1000000 --rate 20000
tidewater-lab run w --out o
```

## The runs
A run took 224 to 232 s. The wait for the host is summed over all cores and all four scenes. A cycle with no answer counts with its wait so far, so the long waits of the pause and the auction are lower bounds.

| Run | Commit | Cores waited for the host, s | Pause, s | Auction: large / small, s | Burst, s | Healthy: p50 / p99, ms | CPU, µs a transaction | Peak memory, MB |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | Before | 127.1 | 21.6 | 74.5 / 0.4 | 27.5 | 653.1 / 735.3 | 4.476 | 163.6 |
| 2 | After | 82.7 | 0.2 | 0.4 / 0.3 | 0.8 | 645.9 / 738.8 | 4.506 | 163.1 |
| 3 | Before | 1.9 | 18.1 | 73.3 / 0.3 | 27.3 | 648.9 / 741.7 | 4.502 | 163.3 |
| 4 | After | 265.9 | 0.2 | 0.4 / 0.3 | 1.0 | 666.5 / 760.3 | 5.251 | 162.7 |
| 5 | Before | 719.5 | No verdict | 69.6 / 31.6 | 23.5 | 659.8 / 759.5 | 5.228 | 165.3 |
| 6 | After | 446.3 | 0.2 | 0.4 / 0.3 | 0.9 | 649.1 / 740.9 | 4.304 | 162.5 |
| Median | Before | 127.1 | Two runs only | 73.3 / 0.4 | 27.3 | 653.1 / 741.7 | 4.502 | 163.6 |
| Median | After | 265.9 | 0.2 | 0.4 / 0.3 | 0.9 | 649.1 / 740.9 | 4.506 | 162.7 |

Every run of the healthy chain passed, with no unanswered line and no violation.

Run 5 never reached its pause. Its venues already waited 15.5 s at the median, and dialled 871 times a second. That looks like the same storm, set off by the busy host, but it is not counted. Its auction ended with 2,143 dials a second, so the small venues' 31.6 s is probably a storm too.

## What it shows
- **All three faults are gone in these scenes.** Before, 8 of 9 trials showed their fault, and one gave no verdict. After, none of 9 did. The old code failed all three on the quietest host, in run 3.
- **The dials stop.** A minute after the pause there were 1,216 and 1,277 a second before, and none after.
- **The API recovers.** Before, the auction took a validator's API from 0.36 to 0.43 of a core up to 0.77 to 1.30, where it was 100 s later. After, it began at 0.38 to 0.42, and ended at 0.37 to 0.41.
- **The crowd is still served.** All 600 venues of the burst were paid in every run.
- **No cost shows on a healthy chain.** The medians of p50, p99 and CPU differ by under 1%, and lie within the old code's range. Memory is 0.9 MB lower, which is too little to count.

## What it does not show
- **A small cost.** CPU for a transaction varied by 17% among the old code's runs, and by 22% among the new code's. The wait for the host varied widely, and is not known for each scene. A cost of several percent could hide in that, and 14 s give only a rough p99.
- **Which commit did what.** All 59 were measured together, and no other fix among them was put to the test.
- **That a busy host goes unnoticed.** In run 6 the venues' p99 was 6.6 s just before the pause. It was 0.25 s at the end.
- **The margin.** Each scene ran at one load, and never without its trigger. The auction's steady load was a little above the 0.25 to 0.35 of a core in the API for which it was designed.
- **Full size.** This was one machine, with at most 64 validators. The healthy chain used only 6 to 8 of its cores. It says nothing of the highest rate, of real networks, or of the national auction at 150 validators.
