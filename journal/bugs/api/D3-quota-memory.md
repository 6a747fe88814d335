# D3: Venues could take every validator past its memory, by meters or by profiles

**State:** mended
**Cost:** protocol: a genesis that names no `open_quota` gives each venue 100,000 numbers, and not 1,000,000; a checkpoint's profiles are decoded twice, and those of single accounts are encoded again for each hash of their page

## How it showed
Each of ten venues spent its quota on meters. A validator went from 236 MB to 2,364 MB in 39 s. Meters are never removed, so a restart does not help.
And no quota covers the accounts of the genesis: a funder of its own for each of 20 million came to 3.5 GB.

## The cause
- Each distinct profile was an allocation of its own, with a second for its encoding. Sixty default quotas came to 13 GB.
- A validator that took a peer's checkpoint held all of that twice. It also kept its own unfinished snapshot, which went on copying whatever changed.
- A peer's pieces waited for the disk in a queue with no limit.

## The fix
- The default quota is a tenth of what it was. The lab's workloads keep the old one, since their outcomes depend on it.
- A page keeps its profiles in one array, at 44 bytes each, or 52 since [each has room for a pledge](../../decisions/111-issuers-pledges-and-administrators.md). One that many accounts have is kept once, and costs each of them 4 bytes. Mandates among the first 112 venues take no allocation.
- A second copy is only ever held encoded, at about 20 bytes an account: a peer's checkpoint until it is installed, and the pages that change during a snapshot.
- A snapshot is given up for a peer's checkpoint, and at most 16 pieces wait for the disk.

The costliest ledger of 60 venues and 20 million accounts has a funder and mandates on every account, and 6 million meters. It now adds 2.0 GB, and 0.8 more during a checkpoint.
[The guide](../../../docs/operators/running.md) has both in its sum, and the runs under a limit.

## The test
In `crates/executor/tests/memory.rs`, which counts at the allocator: `sixty_venues…`, `twenty_million_accounts…`, `no_amendment_outside_the_quota…` and `taking_in_a_checkpoint…`.
Without the fix the last two gave 136 and 133 bytes an account, where they allow 50 and 25. `a_snapshot_is_given_up_for_a_peers_checkpoint` fails without it too. The queue's limit has no test.
`memory::the_costliest_ledger…`, in the lab's tests of processes, is run by CI. It limits a real validator to 4 GiB, under which the old program aborted.
