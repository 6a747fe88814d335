# Where the time goes

The newest table is with [the figures of protocol 12](protocol-12-on-many-machines.md#where-the-time-goes).

## The question
With a machine for each of 150 validators, where does a cycle's time go: healthy, with 49 faulty, in an auction, and at national size?
One machine cannot say, since 150 validators wait for its cores there, and it cannot hold 150 states of 250 million accounts.
The smallest cluster that answers this has 150 machines for validators, and two for the venues of each of the eight regions.

## The method
The runs are of `cac8b751` with the timeline added, on 10 January 2027, by [the manual's method](../../docs/performance.md), with seed 7301 and 16 machines for venues.
Each validator had a virtual AMD EPYC of 2 cores. **Their hosts were busy:** in 90 s of its two cores' time, the median machine waited 7 s for its host, and the worst 52 s. Clocks agreed to about 2 ms.
Cycles were unordered. `national` is `standard` with `--venues 2000 --accounts 250000000 --rate 200000 --private --seconds 30`.

```sh
TIDEWATER_LOG=info,timeline=trace tidewater-lab run w --out o ...   # on each machine
scripts/where_time_goes.py --reduce o                               # on each validator's
scripts/where_time_goes.py collected/
```

The script follows the batch for which each cycle waited longest. *Typical* is the median of the middle fifth of cycles, and *slow* that of the slowest 1%.
A phase's cell has the ms from when the cycle was due until half, 90% and all of the running validators had finished it.
Shares are measured in each validator, from then until 90% had executed the height. The first five run beside the waits, so they do not add up to 100%. What the waits leave is the sync, and under `spoil` the slow path.

## Before the work on bursts, copies and liars

| | `standard`, typical | slow | `crash`, typical | slow | `dark-regions`, typical | slow | `spoil`, typical | slow | `auction`, typical | slow | `national`, typical | slow |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **Took: p50, and p99** | 737 | 888 | 1,344 | 2,456 | 1,564 | 2,326 | 2,952 | 6,878 | 863 | 4,622 | 1,757 | 5,458 |
| **The limit** | 400 | | 500 | | 500 | | 500 | | 400 | 1,800 | 400 | |
| The venue has signed | 2 | 2 | 2 | 2 | 2 | 3 | 2 | 2 | 2 | 43 | 2 | 62 |
| The carrier has the batch | 6 | 45 | 6 | 7 | 7 | 76 | 8 | 40 | 9 | 392 | 52 | 468 |
| Its parcel leaves | 7 | 80 | 6 | 7 | 7 | 481 | 20 | 57 | 10 | 3,648 | 68 | 3,295 |
| Validators hold the parcel | 102 / 173 / 324 | 189 / 296 / 463 | 92 / 153 / 227 | 96 / 172 / 273 | 123 / 161 / 294 | 599 / 647 / 774 | 129 / 192 / 410 | 180 / 247 / 376 | 117 / 181 / 474 | 4,038 / 4,482 / 4,905 | 251 / 822 / 18,832 | 5,406 / 6,262 / 26,923 |
| The anchor's round is sent | 303 / 331 / 426 | 468 / 499 / 639 | 502 / 555 / 624 | 685 / 725 / 1,455 | 596 / 633 / 735 | 1,408 / 1,459 / 1,543 | 1,050 / 1,142 / 1,347 | 883 / 969 / 1,986 | 380 / 416 / 571 | 4,207 / 4,380 / 5,037 | 702 / 934 / 4,571 | 5,071 / 5,305 / 9,347 |
| Votes are sent | 423 / 451 / 544 | 598 / 623 / 773 | 753 / 797 / 865 | 1,603 / 1,757 / 1,870 | 877 / 915 / 1,014 | 1,675 / 1,722 / 1,869 | 1,671 / 1,766 / 1,974 | 1,031 / 1,184 / 2,098 | 517 / 560 / 730 | 4,362 / 4,468 / 5,292 | 960 / 1,160 / 4,820 | 5,401 / 5,579 / 6,562 |
| Certificates are sent | 543 / 573 / 668 | 716 / 743 / 864 | 998 / 1,044 / 1,120 | 2,089 / 2,131 / 2,254 | 1,159 / 1,197 / 1,303 | 2,003 / 2,052 / 2,225 | 2,174 / 2,224 / 2,450 | 1,199 / 1,292 / 2,186 | 651 / 691 / 874 | 4,518 / 4,606 / 5,292 | 1,219 / 1,408 / 5,186 | 5,667 / 5,837 / 7,141 |
| The height is ordered | 653 / 678 / 727 | 823 / 848 / 886 | 1,238 / 1,293 / 1,329 | 2,361 / 2,415 / 2,450 | 1,439 / 1,470 / 1,528 | 2,355 / 2,383 / 2,417 | 2,770 / 2,807 / 2,906 | 6,887 / 6,960 / 7,061 | 770 / 798 / 931 | 4,659 / 4,739 / 5,775 | 1,429 / 1,538 / 6,331 | 6,211 / 6,403 / 9,268 |
| It is executed | 666 / 693 / 759 | 838 / 869 / 913 | 1,256 / 1,311 / 1,394 | 2,387 / 2,436 / 2,543 | 1,460 / 1,499 / 1,620 | 2,394 / 2,441 / 2,553 | 2,841 / 2,934 / 3,201 | 6,910 / 6,980 / 7,087 | 785 / 817 / 996 | 4,685 / 5,031 / 6,647 | 1,681 / 2,938 / 11,400 | 6,311 / 7,345 / 13,984 |
| The carrier has `f + 1` signatures | 732 | 913 | 1,340 | 2,485 | 1,555 | 2,519 | 2,956 | 7,033 | 854 | 5,201 | 1,790 | 8,767 |
| The venue has verified it | 737 | 924 | 1,344 | 2,489 | 1,564 | 2,516 | 2,944 | 7,040 | 863 | 4,804 | 1,754 | 6,461 |
| Ordering's CPU: computing | 14.5% | 14.9% | 7.5% | 6.2% | 7.4% | 8.4% | 13.4% | 12.4% | 15.3% | 21.0% | 18.7% | 19.8% |
| Ordering's CPU: receiving | 3.4% | 3.5% | 3.6% | 3.6% | 3.3% | 4.0% | 5.3% | 5.5% | 3.4% | 5.4% | 4.3% | 4.2% |
| Ordering's CPU: sending | 2.4% | 2.5% | 2.3% | 2.0% | 2.3% | 3.5% | 5.9% | 6.5% | 2.5% | 5.8% | 5.2% | 5.2% |
| Executing, on its own threads | 7.1% | 8.8% | 7.1% | 4.1% | 7.2% | 5.5% | 7.8% | 4.9% | 9.7% | 33.3% | 68.5% | 69.2% |
| On disk: a sync is awaited | 7.6% | 7.9% | 3.1% | 2.8% | 3.8% | 7.3% | 13.2% | 16.9% | 6.6% | 21.1% | 17.6% | 20.2% |
| The next vertex waits for a quorum's vertices | 91.3% | 90.5% | 96.2% | 72.0% | 95.3% | 71.2% | 11.8% | 8.8% | 83.9% | 77.5% | 76.6% | 72.6% |
| The next vertex waits for the leader's vertex | 0.3% | 0.7% | 0.0% | 0.0% | 0.1% | 5.9% | 24.1% | 26.2% | 8.4% | 5.5% | 4.6% | 6.8% |
| The next vertex waits for a timer | 0.1% | 0.1% | 0.1% | 0.1% | 0.2% | 12.9% | 10.5% | 11.1% | 0.3% | 0.9% | 0.5% | 0.8% |
| **Why the last were last** | Distance | Upload, and a round missed | Slower machines | The fault's onset | Slower machines | Onset, and standbys | Waiting for liars | Undecided slots | Distance | Windows | Slower machines | A large venue's queue |

The first five runs passed the lab's checks. In `national` we stopped the checker a minute after the trace, when four of the 16 venues' machines had finished, so its column is of their 289 cycles, which passed.
The auction's largest cycle, of a million, took 13.7 s. A second run of `crash`, of 26 s with seed 7302, took 1,351 and 1,973.

**The limit** is the speed of light over [these round trips](../../crates/settings/profiles/world.csv), for a median cycle, with free CPUs and disks: the batch goes to a leader in Virginia, and then two rounds of votes reach the venue's region.
That is 124 + 270 ms, or 141 + 365 when all 101 survivors are needed. [With no leader at all](scripts/latency_model.py) it would be 334.
An auction adds 0.6 µs to sign and upload each of the largest cycle's million, and at least as much to execute.

## What it shows
- **Healthy, the machines wait.** For 91% of the time a validator waits for a quorum's vertices, and its ordering thread is busy for 20%. The cycle is 1.8 times its limit. Only fewer hops can close that: the parcel takes 300 ms to reach an anchor, where light needs 124.
  From 90% to the last machine is 66 ms, and no venue waits for it. São Paulo and Sydney are 63% of the last tenth, whose CPU use is only a tenth above their neighbours'.
- **With 49 down, the tail is everything.** Every survivor is needed, so a round takes 245 ms where light needs 155. We traced 37 rounds of the second run backwards, by the last vertex that each signer awaited.
  The path kept passing through six machines, which had waited 26 to 52 s for their hosts. On it a sync took about 50 ms, where the median of all was 6.
  **A wrong guess:** we took this for a regression, since protocol 10 had taken [1,166](protocol-10-on-many-machines.md). The trace points at the hosts, but protocol 10 was not run beside it.
  A real committee has slow disks too. Taking the sync off each round's path is the cut that this suggests.
- **Under `spoil`, coordination is the cost.** Rounds take over 500 ms, and the slowest cycles wait 5.7 s between their certificates and being ordered.
- **An auction waits for windows.** The last batch of the largest cycle reached its carrier after 10.6 s, and others' parcels left after 3.6 s. Copies were 33% of what was committed.
- **At national size the machines are busy.** Execution takes 69% of the time, or 3.4 µs of wall time for a transaction. Over the run it took 8 s on the quickest machine and 32 s on the slowest, which fell 10 s behind. The largest venue's 118,000 waited up to 4 s for a parcel.

## The second question
Bursts now use every carrier, standbys wait for a busy committee, and work under way is bounded. Where does the time go now, and do privacy and changes of epoch stay within their targets at full size?

These runs are of `a86a79e0`, by the same method and seed, on other machines. Cycles were ordered. The median machine waited for its host for 2 to 3% of the time, against 8%, and the worst for up to 58%.
**So some of each gain may be the hosts'.** Each is one run, and passed the lab's checks. The cap on acknowledgements and the standbys' longer hold in a burst came later.

| | `standard`, typical | slow | private, typical | slow | `giant`, typical | slow | `auction`, typical | slow | `national`, typical | slow |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **Took: p50, and p99** | 750 | 945 | 709 | 834 | 712 | 941 | 792 | 4,443 | 824 | 1,181 |
| **The limit** | 400 | | 400 | | 400 | 1,100 | 400 | 1,800 | 400 | |
| The venue has signed | 2 | 1 | 2 | 2 | 2 | 45 | 2 | 50 | 1 | 25 |
| The carrier has the batch | 6 | 20 | 5 | 53 | 6 | 421 | 6 | 505 | 8 | 74 |
| Its parcel leaves | 7 | 129 | 6 | 72 | 6 | 422 | 7 | 601 | 10 | 110 |
| Validators hold the parcel | 94 / 163 / 317 | 255 / 309 / 540 | 96 / 165 / 297 | 205 / 270 / 452 | 92 / 164 / 310 | 538 / 591 / 848 | 105 / 171 / 296 | 1,787 / 2,847 / 3,579 | 106 / 168 / 344 | 334 / 414 / 610 |
| The anchor's round is sent | 320 / 356 / 437 | 500 / 530 / 576 | 301 / 328 / 404 | 462 / 480 / 586 | 305 / 327 / 382 | 843 / 860 / 898 | 336 / 380 / 455 | 4,254 / 4,406 / 4,877 | 342 / 378 / 494 | 682 / 750 / 933 |
| Votes are sent | 443 / 475 / 551 | 625 / 666 / 698 | 415 / 441 / 518 | 574 / 593 / 731 | 420 / 440 / 495 | 952 / 974 / 1,046 | 468 / 510 / 581 | 4,565 / 4,747 / 5,116 | 472 / 506 / 633 | 817 / 862 / 1,045 |
| Certificates are sent | 567 / 603 / 672 | 746 / 780 / 824 | 528 / 557 / 642 | 689 / 718 / 789 | 533 / 557 / 609 | 1,072 / 1,090 / 1,117 | 597 / 642 / 710 | 4,831 / 4,947 / 5,577 | 601 / 636 / 753 | 956 / 995 / 1,138 |
| The height is ordered | 681 / 708 / 761 | 859 / 886 / 989 | 635 / 655 / 713 | 793 / 814 / 875 | 638 / 664 / 693 | 1,173 / 1,198 / 1,234 | 715 / 743 / 788 | 4,978 / 5,011 / 5,124 | 716 / 744 / 808 | 1,074 / 1,105 / 1,202 |
| It is executed | 686 / 713 / 797 | 861 / 889 / 1,009 | 642 / 661 / 738 | 805 / 826 / 900 | 646 / 673 / 708 | 1,216 / 1,256 / 1,362 | 723 / 753 / 815 | 5,048 / 5,149 / 5,502 | 751 / 794 / 981 | 1,143 / 1,232 / 1,691 |
| The carrier has `f + 1` signatures | 746 | 970 | 705 | 867 | 707 | 1,264 | 790 | 5,114 | 819 | 1,260 |
| The venue has verified it | 750 | 952 | 709 | 871 | 712 | 1,294 | 792 | 5,170 | 824 | 1,266 |
| Ordering's CPU: computing | 12.4% | 12.5% | 13.4% | 13.3% | 13.9% | 15.9% | 12.7% | 20.0% | 18.8% | 20.1% |
| Ordering's CPU: receiving | 3.0% | 3.0% | 3.1% | 3.1% | 3.4% | 4.0% | 3.1% | 6.9% | 3.8% | 4.1% |
| Ordering's CPU: sending | 2.3% | 2.3% | 2.5% | 2.4% | 2.6% | 3.3% | 2.3% | 9.1% | 3.7% | 4.0% |
| Executing, on its own threads | 4.4% | 3.8% | 5.6% | 5.3% | 5.1% | 10.4% | 7.7% | 40.1% | 34.6% | 38.5% |
| On disk: a sync is awaited | 5.7% | 5.6% | 5.7% | 5.9% | 5.5% | 6.6% | 5.0% | 44.8% | 8.0% | 9.0% |
| The next vertex waits for a quorum's vertices | 89.9% | 90.3% | 91.0% | 89.8% | 92.8% | 91.4% | 86.0% | 69.6% | 89.5% | 88.0% |
| The next vertex waits for the leader's vertex | 3.8% | 3.5% | 2.6% | 3.6% | 1.1% | 1.1% | 8.4% | 6.1% | 0.4% | 0.3% |
| The next vertex waits for a timer | 0.0% | 0.0% | 0.0% | 0.1% | 0.0% | 0.1% | 0.0% | 0.2% | 0.1% | 0.1% |
| **Why the last were last** | Distance | Slow carriers in São Paulo | Distance | A slow carrier there | Distance | The burst's upload | Distance | Busy disks and links | Slower machines | More work: the largest cycles |

- **National size nearly meets its target:** 1,181, where 1,000 is wanted. Execution fell from 69% of the time to 35%, and the largest venue's parcels leave within 0.4 s.
- **Bursts miss theirs on real machines.** The cycle of 600,000 took 5.6 s, where the simulator gives 1.8, and its last batch reached a carrier only after 3.3 s. Other cycles meanwhile took at most 1.6 s.
  The venue's upload stands in the way. It sends each batch to five validators, through a tunnel that carries a few hundred Mbit/s, and the simulator's venues have more.
- **The auction fell from 13.7 s to 8.5, and other cycles meanwhile took up to 5.9.** Parcels now leave at once, but take 1.2 s to reach half of the validators, and 2.5 s more to be ordered. Syncs are awaited 45% of that time, and copies were still 28%.
- **Privacy's cost is below the noise.** The private run was the quicker, and used 12% more CPU.
- **The healthy wait did not fall.** In five of its six slowest cycles, a carrier in São Paulo was slow to take or send the batch.
- **Changes of epoch.** With five changes in 50 s, the longest cycle of `epochs` took 2,093. That of `epochs-crash` took 3,054, **over its target of 2,500,** and copies were 40%. Both had 49 newcomers sharing machines.
  Our time limit ended 45 machines of the first after its trace, so the second's network was not ready when its warm-up began.

## The third question
Votes now count without their history, an anchor offers parcels, and a large cycle is uploaded once. What are the waits at full size now, healthy, with 49 killed and among liars, and do bursts meet their targets on real links?
One machine cannot say, since 150 validators wait for its cores. The earlier runs could not tell a gain from quieter hosts, so this time `a1618bbc` runs on the same machines, in turn with the new code.

*Before* is `a1618bbc`. *Heads* is a draft of [that design](../set-aside/heads.md), with offers. It failed its gate while these ran, so the same machines then ran the product as it is *now*, with [refusals](../decisions/490-refusing-a-leader.md), at `e5d0d78e`.
Runs took 34 s, or 30 for bursts, with seed 9301 unless another is named. **The hosts were busy:** in a run's 128 s of two cores' time, the median machine waited 6 to 14 s for its host, and the worst 97 to 136 s. Runs marked † wrote a timeline, which costs CPU.

| p50 / p99, ms | Before | Now | Heads |
| --- | ---: | ---: | ---: |
| `standard` | 729 / 1,049 | 750 / 1,021 † | 586 / 960 † |
| The same, private, seed 9302 | | | 602 / 1,185 |
| `crash` | 1,152 / 1,665 | 1,444 / 2,105 † | 1,460 / 2,070 † |
| The same, seed 9304 | 1,171 / 1,703 | 1,232 / 1,624 | |
| `crash --with-leader`, seed 9303 | 1,431 / 2,330 | 1,317 / 1,810 | |
| `dark-regions` | | | 1,413 / 2,166 |
| `spoil --without-leader` | 4,143 / 8,172 | 3,065 / 6,728 † | 1,517 / 3,315 † |
| `usurp --with-leader` | 1,603 / 6,356 | 1,540 / 3,373 | 1,554 / 3,702 |
| `giant`: the burst, and the longest beside it | | 4,178 / 1,757 | 3,673 / 1,049 |
| `auction`: the same | | 6,164 / 2,815 † | 9,722 / 2,916 † |
| `national` | | 871 / 1,302 | |

Every cycle was answered, and every run but `national` passed the lab's checks. That one was still checking when our script began the next run, and deleted its validators' data, so it reports three that stopped, and has no verdict.
Our time limit ended the validators of `spoil` before, after the venues had finished. One more run of heads was stopped unfinished, to make room.

| Now: ms since due, for half / 90% / the last machine | `standard`, typical | slow | `crash`, typical | slow | `spoil`, typical | slow |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| **The limit** | 400 | | 500 | | 500 | |
| The venue has signed | 2 | 38 | 1 | 38 | 2 | 2 |
| The carrier has the batch | 10 | 269 | 7 | 165 | 15 | 14 |
| Its parcel leaves | 11 | 269 | 8 | 166 | 46 | 340 |
| Validators hold the parcel | 105 / 172 / 384 | 339 / 415 / 652 | 104 / 167 / 280 | 286 / 354 / 410 | 142 / 210 / 544 | 453 / 526 / 748 |
| The anchor's round is sent | 325 / 365 / 525 | 716 / 768 / 1,023 | 561 / 609 / 694 | 1,018 / 1,089 / 1,236 | 1,198 / 1,251 / 1,389 | 1,924 / 1,973 / 2,072 |
| Votes are sent | 446 / 487 / 636 | 841 / 883 / 1,493 | 816 / 868 / 946 | 1,374 / 1,445 / 1,579 | 1,803 / 1,876 / 2,041 | 2,043 / 2,089 / 2,205 |
| Certificates are sent | 566 / 608 / 786 | 962 / 1,004 / 1,483 | 1,074 / 1,125 / 1,216 | 1,721 / 1,777 / 1,896 | 2,560 / 2,617 / 2,778 | 2,372 / 2,419 / 2,556 |
| The height is ordered | 678 / 713 / 847 | 1,074 / 1,111 / 1,451 | 1,334 / 1,376 / 1,424 | 2,020 / 2,081 / 2,127 | 2,955 / 3,019 / 3,164 | 6,765 / 6,824 / 7,035 |
| It is executed | 684 / 722 / 924 | 1,083 / 1,118 / 1,529 | 1,346 / 1,393 / 1,461 | 2,043 / 2,110 / 2,232 | 3,001 / 3,090 / 3,471 | 6,785 / 6,854 / 7,106 |
| The carrier has `f + 1` signatures | 741 | 1,130 | 1,428 | 2,163 | 3,078 | 6,891 |
| The venue has verified it | 750 | 1,160 | 1,443 | 2,182 | 3,062 | 6,911 |
| Ordering's CPU: computing | 14.4% | 14.5% | 7.3% | 7.5% | 13.0% | 12.9% |
| Ordering's CPU: receiving | 3.5% | 3.7% | 3.9% | 4.2% | 4.9% | 5.3% |
| Ordering's CPU: sending | 2.5% | 2.8% | 2.4% | 2.5% | 5.3% | 6.0% |
| Executing, on its own threads | 4.7% | 5.0% | 5.0% | 3.6% | 3.6% | 3.0% |
| On disk: a sync is awaited | 6.7% | 7.7% | 4.2% | 3.8% | 12.1% | 15.8% |
| The next vertex waits for a quorum's vertices | 91.2% | 90.9% | 94.5% | 94.8% | 9.7% | 9.6% |
| The next vertex waits for the leader's vertex | 1.2% | 1.3% | 0.0% | 0.0% | 23.1% | 19.7% |
| The next vertex waits for a timer | 0.1% | 0.1% | 0.1% | 0.1% | 11.2% | 10.4% |
| **Why the last were last** | Distance | The largest venue's upload | Slower machines | The onset, and slower machines | Waiting for liars | Undecided slots |

- **Healthy, the typical cycle is 1.9 times its limit,** and machines wait 91% of the time. Offers took 150 ms off it, but they need heads. The four slowest cycles are all the largest venue's, whose batches took 100 to 320 ms to reach a carrier.
- **With 49 down nothing has changed.** A round takes 255 ms where light needs 155, since it waits for every survivor. The differences between the builds are within those between runs.
- **Under `spoil` coordination is still the cost,** and only heads remove it. Refusals halve the wait under `usurp`.
- **Heads made standbys copy.** Copies were 0.9 to 1.4 times what was committed under `crash`, `dark-regions` and `spoil`, against under 0.2 without heads. That was not traced, and a next attempt must.
- **Bursts gained, on hosts no quieter than before:** `giant` from 5.6 s to 4.2, the auction from 8.5 to 6.2, and cycles beside it from 5.9 to 2.8. Its copies fell from 28% to 8%. All three still miss their targets.
