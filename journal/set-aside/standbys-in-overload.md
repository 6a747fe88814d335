# Standbys in overload

**The problem.** At twice and four times the knee, the committed rate should stay within a tenth of its peak, and small venues should be served first.
[On real processes it did not](../decisions/075-one-rate-limiter.md#the-result), and we had only a guess at why. The standbys' [quicker clock](../decisions/076-quiet-validators.md#what-is-left-of-smother)
had never been run in overload at all.

All figures are our own, one run each, of seven validators in a debug build. The machine was very busy with other work, so runs of one code differ by up to a factor of two.
Trust the duplicate share, the rounds and the split between threads more than the rates. Runs in one table were made at the same time unless it says otherwise.

```sh
tidewater-lab generate standard w --validators 7 --accounts 1000000 --seconds 16 --rate RATE --seed 13    # 22 s in the first section
tidewater-lab run w --out o --node-program PINNED --node-set execution_threads=1 --patience-s 15
```

`PINNED` puts all seven on one processor, as `journal/measurements/scripts/measure_limiter.sh overload` does. The knee is then a little over 200,000 transactions a second.

## A collapse below the knee

At 74e2ac3, when 160,000 were offered, **80,000 were committed, with 1.65 duplicates for each**. Three settings show which copies those were:

| 300,000 offered | Committed | Duplicate share |
| --- | ---: | ---: |
| As it was (a minute earlier) | 96,480 | 1.06 |
| A parcel that has been seen gets 5 s for its acknowledgements | 125,366 | 0.78 |
| `--step-ms 2000` | 223,384 | 0.03 |
| `--standbys 0`, so that only overdue parts go to others | 205,322 | 0.29 |
| **A standby that is short of slots waits a second longer** (ee2e721, later) | 213,047 | 0.27 |

So they were of batches that the standby had not seen at all. A carrier has one slot for a parcel in each round. When rounds are slow, the carrier and its standbys all
wait for the next one. A hold is shorter than a round, so they all carry as it begins, and the copies slow the rounds further. With the mend, 160,000 gave a p99 of 1.6 s.

We did not simply restart a hold whenever the standby has no slot. A hostile venue could use up every slot, and so switch off all other venues' standbys. The second is added once.

## The API takes the processor

At 450,000 the rate still fell. This is where the one processor went, in percent:

| | Committed | API | Ordering | Execution | Rounds a second | Small venues' p50, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 200,000 offered | 205,326 | 25 | 35 | 36 | 4.0 | 2,578 |
| 450,000 | 118,668 | 46 | 28 | 25 | 2.1 | 7,851 |
| The same with `--standbys 0` | 167,772 | 32 | 37 | 28 | 2.1 | 6,348 |
| **The same with the API at a low priority** | 160,752 | 22 | 42 | 29 | 7.0 | 3,479 |

The guess was right in part. Few batches were refused: validators' queues hold many seconds of this chain. So requests timed out or came back pending, batches expired
in the queue, and each was uploaded 15 times where a healthy one is uploaded 5 or 6. We tried three things.

- **A part that has waited for the venue's window goes to no standbys** (0618acc). By itself it did nothing, since the window closed only when every recipient had refused a part.
- **The window also closes when a part has waited 5 s** (e1d4da9). With both, a batch was uploaded 8 to 10 times, and the duplicate share was 0.37 to 0.70, where it had been 0.81. The rate did not rise beyond the noise.
  A shorter wait would act sooner, but liars can make a part that late, and would then throttle the venue.
- **The API runs at a low priority** (fd85d7f). This is the usual cure for receive livelock, and the one that worked. Rounds keep their pace, and the excess waits outside the validator.
  Lowering only its workers helped at the lowest priority (174,095) and not at a middling one (116,398), and the lowest would starve them on any busy machine.

## The result

| One processor, at fd85d7f: offered | 200,000 | 260,000 | 450,000 | 900,000 |
| --- | ---: | ---: | ---: | ---: |
| Committed | 212,326 | 138,300 | 161,828 | 158,776 |
| The same at equal priority, two minutes and a few commits earlier, with 65% to 82% of the processor | 93,825 | 68,667 | 55,296 | 70,595 |
| Small venues' p50 / p99, ms | 844 / 1,152 | 2,626 / 7,699 | 3,018 / 4,731 | 4,318 / 17,026 |
| All venues' | 862 / 1,491 | 2,881 / 13,617 | 3,334 / 30,457 | 10,688 / 58,100 |
| Duplicate share | 0.13 | 0.44 | 0.36 | 0.17 |

**Short of CPU, the target is still missed:** the rate is three quarters of its peak, at twice the knee and at four times. The API no longer takes more than at the knee, and the copies take much of what is lost. We think that requests now wait
unevenly in the validators' APIs, so a standby often has a part before its carrier does, and the carrier then sends it regardless. A carrier that held back for a parcel that it had seen
could be delayed by any liar among the standbys, so we left that.

**Short of uplink, it is met.** This is 30 s on `internet` with `uplink_mbit = 16` in the scenario, and no pinning, before the change of priority:

| Offered | 75,000 | 150,000 | 300,000 |
| --- | ---: | ---: | ---: |
| Committed | 71,113 | 75,200 | 74,754 |
| Small venues' p50 / p99, ms | 1,285 / 2,783 | 2,791 / 4,601 | 7,383 / 28,996 |
| All venues' | 1,403 / 9,181 | 3,265 / 50,961 | 18,301 / 106,604 |
| Duplicate share | 0.17 | 0.05 | 0.20 |

At four times the knee many of the thirty smallest venues themselves offer more than an equal share. Every line of every run in this section was answered.

**Copies can still feed themselves at full size.** A run of 1,000,000 a second on 150 real machines, which is not among ours, held for 22 s and then stayed with 45% carried twice and every
height full. It held with fewer and slower standbys and larger heights, changed together, so we do not know which mattered. Nothing here mends that.
