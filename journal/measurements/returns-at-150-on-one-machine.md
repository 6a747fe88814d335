# Returns at 150 validators on one machine, change by change

150 validators shared an EPYC of 32 cores, and kept 26 or 27 of them busy. The chain was private, on `internet`, at 20,000 transactions a second, for 25 s.
Seven validators were paused for 5 s, twice, and a region of 18 was cut off for 6 s. One program had a switch for each change, and
[a patch](../set-aside/delayed-handshakes.patch) delayed each step of a dial by its round trip, which the emulator does not. The four settings ran in turn, three times. These are all the runs, and each passed.

| `catch_up_s`, median and the worst | A pause | A cut | Cycles' p99, ms |
| --- | --- | --- | --- |
| As before | 5.7, 6.8; 4.1, 7.0; 5.9, 10.3 | 4.7, 7.4; 5.5, 11.1; 6.7, 19.0 | 1,703; 1,546; 2,122 |
| With [blame by sets](../decisions/730-blame-goes-by-sets.md) | 1.3, 2.4; 1.3, 3.0; 1.7, 4.2 | 4.9, 7.2; 3.3, 4.8; 5.0, 7.5 | 2,243; 1,387; 1,791 |
| And [spans, and heights from the nearest](../decisions/731-a-gap-is-fetched-in-spans.md) | 1.2, 1.3; 1.1, 1.3; 2.0, 3.9 | 2.7, 3.6; 3.2, 4.8; 4.2, 6.1 | 1,386; 1,345; 1,850 |
| And [suspended links](../decisions/732-a-silent-link-is-suspended.md) | 0.6, 1.2; 0.6, 2.0; 1.1, 3.8 | 2.6, 3.9; 1.6, 2.6; 3.2, 7.1 | 1,600; 1,650; 1,877 |

Cores waited for the host for 4, 0.5 and 114 s in the first two settings' pairs of runs, and for 0.7, 8 and 82 s in the last two's. So the third run of each says least.
The largest validator had 301 to 305 MB in all twelve. The first row is close to [what real machines showed](where-a-returns-time-goes.md).

**A cut is slower than a pause here** because 18 validators catch up at once on the five spare cores, and have no near peer that is current. Here the cycles' p99 was
up to 0.3 s higher with suspended links than without, which is within the range of the first two rows, and was not traced.

## In the simulator
This is `measure churn --validators 150 --seconds 40 --private --cold-links`, before the start was shortened. It does not charge for blame, and its model of a suspended
link was written with the change. A paused validator there finds all that was sent to it, which a real one does not.

| Seeds 1 and 2: median and the worst, in s | A pause | A cut | Cycles' p99, ms | Memory, MB |
| --- | --- | --- | --- | --- |
| As before | 0.8, 1.1; 0.9, 1.0 | 2.2, 3.8; 2.1, 3.6 | 1,303; 1,433 | 40; 35 |
| With spans and suspended links | 0.6, 0.9; 0.7, 1.8 | 1.2, 1.3; 1.2, 2.0 | 1,252; 1,205 | 38; 42 |

**The longest cycles** were traced with `--slowest`, at 49 validators for 60 s, with the shorter start too. On seeds 1 and 2 they took 1.3 and 1.6 s. The slowest came in a few bunches.
Some lost 0.1 to 0.2 s to a carrier that had gone, and the rest of the wait was slower rounds, with at most 0.6 s between two heights.
Nothing was changed for them, and they were not traced on real processes.

Runs on a machine that was busy with other work gave anything from half a second to a minute for the same program, and are left out.
