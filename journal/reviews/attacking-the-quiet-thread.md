# Attacking the quiet thread and the turn of a checkpoint

An independent check tried to break [the second API thread](../bugs/api/reads-wait-beside-hostile-venues.md) and [the turn of a doubtful checkpoint](../bugs/catching-up/H17-stretched-catching-up.md). Both fixes stay.
It found [one race](../bugs/api/a-wait-for-a-lock-revives-a-credential.md) in the first and [two holes](../bugs/catching-up/a-late-offer-throws-away-a-download.md) in the second. All three are mended.

## What was run
All was in the dev profile, on 32 cores at a load of about 100. A patch that was not kept made each venue's tasks change threads **at random**, at any step, or kept them all on **one thread**.

- At random, the 107 tests of the API against real validators passed. They cover reads that never go back, waiting receipts, shares and stopping.
- The costliest ledger still fits `ulimit -v` of 4 GiB, with at most 3,589 MB of address space.
- `pests` at 4 validators, with seven threads of execution, passed in all 13 runs and left no line unanswered. Its bound on memory is 166 MB.

| `pests` | p99 in ms: one thread | two | at random | Largest validator in MB: one thread | two | at random |
| --- | --- | --- | --- | --- | --- | --- |
| 12 s | 1,299, 1,038 | 1,060, 1,123 | 1,102 | 135, 137 | 139, 139 | 129 |
| The same by TLS, all on two cores | 1,079, 976, 1,111 | 900, 1,100, 1,117 | | 134, 126, 114 | 122, 136, 122 | |
| 30 s by TLS, seed 11726 | | 2,235 | 847 | | 134 | 132 |

So the pairs show no difference in p99. The 2,235 has no pair, and was not explained. On two cores the longest stall was 387 to 417 ms with two threads and 276 to 375 with one, but 260 to 395 and 378 to 408 on all.

## What was only read
- A credential is looked up and spent under one lock, and so is each pool. Reads take their order from execution, and not from the API's thread.
- Locks are taken in one order: a session, then credentials or a limit on connections, then the books.
- A panic on either thread ends a release build. Both runtimes stop before either is dropped.
- Both threads run at the priority of ordering, above execution, as the one did. Nobody measured hostile venues that aim at both on a small machine, beyond the runs above.
