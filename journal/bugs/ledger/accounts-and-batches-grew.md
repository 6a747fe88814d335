# An account and a parsed batch took more memory than their first bounds

**State:** mended
**Cost:** the costliest change to a page of profiles takes 0.7 µs, where it took 0.2

## How it showed
A review of the tests found that two bounds had been raised. The costliest account with no pledge took 54 bytes, where 50 were allowed. A parsed batch took 216, where 192 were.

## The cause
The account's bounds rose with `b9407849` and `1e9deee3`, and the batch's with `69bfd160`.

## The fix
No format or outcome changes.

- **An account.** Its profile still takes 48 bytes, but a page no longer spends four more on each run. A bitmap already said where runs start. A second now says which have profiles of their own, and those are kept in order.
- **The table of common profiles** took more than the 4 MiB that the test allows it, so the test still counted 51 bytes. It now keeps only a hash of each profile that it has seen once. By calculation that alone would pass the test, though each further account would still take 52.3 bytes, where it now takes 48.5.
- **A batch** reads its signing and its `spare` from its bytes, and holds its decoded transactions in an `AtomicCell`, which takes half the room of a lock.

A profile of 40 bytes was thought through, and not built. It needs unsafe code, or an allocation for each pledge, or fewer venues' mandates held in place.

One page of 1,024 runs, in the cache, on a busy machine. Each figure is the best of 15 passes, and the ranges are of three alternating runs. No whole validator was timed, and no batch.

| ns | Before | After |
| --- | --- | --- |
| Reading a profile | 2.4 to 3.3 | 3.0 to 3.9 |
| Replacing one | 142 to 175 | 95 to 149 |
| Adding or removing the second of 1,024 different ones, which moves the rest | 214 to 238 | 673 to 700 |
| Encoding a page of eight profiles in turn | 2,630 to 2,710 | 3,390 to 5,580 |
| Encoding a page whose profiles all differ | 10,100 to 12,400 | 10,400 to 12,000 |

## The test
`an_account_with_no_pledge_costs_at_most_50_bytes` and `a_parsed_batch_holds_at_most_192_bytes`.
