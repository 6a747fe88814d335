# Attacking the fixes for floods, expiry and archives

An independent check ran attacks on real processes, on a machine whose load was 90 to 230. Each figure is one run. The attacks' scripts and the patched liar were not kept, and nothing was run at 150.
The programs were of `c91830f` in the dev profile, but for D8, where they were mostly release programs of `01fe0b0`. **One attack worked.**

| Fix | Attack | Result |
| --- | --- | --- |
| [D8](../bugs/mempool/D8-expiring-batches.md), 16 validators | Batches that expire on the way | Another venue's median cycle took 789 ms, for 815 with no flood. |
| | The same across a stall of 3 s, so that the chain's time leaps past the grace | The first cycle took 1,558 ms, where it took 794 beside batches that last. The median was 713. |
| | Each carrier gets a different batch with the same nonces | 788 ms |
| | Every carrier gets the same batch | [**Up to 1.9 times the median** beside a plain flood](../bugs/mempool/one-batch-indebts-every-carrier.md), at 31. Open. |
| [D5](../bugs/mempool/D5-flooded-parcels.md), 4 validators | One carries a hostile venue's batches with its limits lifted. Another is paused for 3 s and then needed for the quorum. Then two are paused for 10 s. | At most 36 MB of parcels, and 159 MB resident. Those that were paused took heights in place of parcels. One cycle waited 5.2 s for the first of them, and no other over 0.7. The limit of 64 MiB was not seen reached. |
| [8 MiB decoded](../bugs/mempool/D6-overload-memory.md), 4 validators | That carrier, with `noop`s and with settles of 100 small postings, which grow most when decoded | No stall, and a median of 347 and 362 ms, for 366 and 359 in a slightly older program with 32 MiB. A `noop` took the same processor time, and such a settle 3.7 µs for 3.2. By reading, only execution decodes a checked batch again, and once. |
| [D11](../bugs/disks/D11-archive-keeps-junk.md), 4 validators | A liar shows a hostile venue's batches to the archive alone, for 80 s. The archive is killed three times as it starts or rewrites a segment. | It received 754 MB, and its folder never passed 188 MiB. Each old segment shrank from 64 MiB to under 0.4. `audit` of its log passed. |
| | The same, with parcels that name a round 12 ahead | At most 318 MiB, and 98 at the end. `audit` passed. |

The lab's `brim-twins`, `smuggle-twins` and `twin-parcels` also passed with seven archives. The first two log too little to fill a segment.

## With a limit on the process
Each validator had `ulimit -v` of 4 GiB, which is half of [the advice](../../docs/operators/running.md), and the allocator's settings of `crates/lab/tests/processes/memory.rs`. So had the honest ones in the rows for D5, decoding and D11.
The lab's `--node-program` named a script that set it. All three runs passed, with every line answered. They are far below full size, so they show only that these cases do not run away.

| The lab's run | Most resident, MB | Most address space, MB |
| --- | ---: | ---: |
| Overload: `standard` at 7, seed 33004, a million accounts, 400,000 tx/s for 30 s, all on one core. It committed 160,000 a second. | 223 | 988 |
| `pests` at 4, seed 33001. Its p99 was 1.45 times that before the pests, where the lab aims at 1.25. | 136 | 989 |
| A stall: 3 of 7 cut off for 120 s, seed 33002, 4,000 tx/s. An earlier run, whose address space was not measured reliably, passed with 163 MB. | 141 | 982 |
