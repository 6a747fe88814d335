# The existing tests, on a chain with a past

Of 70 bugs that independent tests found in `1e0b66df`, 44 needed a private chain, a decree or hundreds of callers. So the existing suites were run on [a chain with a past](../../docs/testing.md#a-chain-with-a-past). The machine's load was 100 to 500 on 32 cores. The lab and four storms ran protocol 13, and the rest 12.

## What ran

| Suite | Ran | Passed | Note |
| --- | --- | --- | --- |
| The commands, in Rust | 85 | 55 | 49 at first. Six more once they named no validator 0, or their bug was mended. |
| `check/guards` | 175 | 94 | 80 at first, with the expected failures. Only 31 of the failures were run again after the harness had learnt to amend more. |
| `check/gateway` | 54 | 53 | |
| The Python package, ten files | 80 | 39 | |
| The lab's faults, liars, epochs, pests and privacy | 40 | 33 | 31 at first. Two failed on the lab's own bug. |
| The simulator's scripts | 37 | 37 | Five more had not ended after 20 minutes at low priority. |
| The simulator's seeds, of 4 to 10 validators | 190 | 190 | 72 plain, 21 with epochs, 22 with decrees and nets, 42 of returns and 33 of stalls. The sweep of cargo was stopped unfinished. |

**Not run on it:** `check/attacks`, `check/migration`, the Go check, the rest of the Python package, the tests of the node, the validator and the hand-over, which build their own chains, and the simulator's tests that call it directly.

## Bugs

- [A venue with a new key could not open its journal while the chain was down.](../bugs/clients/a-new-key-cannot-open-its-journal.md)
- [`audit`, `export-accounts` and `proxy` knew only the founders.](../bugs/operations/audit-knows-only-the-founders.md)
- [The lab could not cut off a spare.](../bugs/tools/the-lab-cannot-cut-a-spare.md)

## The other failures

[The list of tests that cannot have a past](../../check/needs-no-past.txt) groups them by cause. Most were judged from the failed assertion and the test's text, and **a test stops at its first failure, so what follows that was not tried.** The causes given for the HSM's tests, and for `test_everyone_dies_in_the_middle_of_a_change`, are the likely ones, and were not traced.

In the Python package nearly all share one client among venues, which a private chain refuses, or stand in for the genesis's validators. The rest were not traced.

Three things that the manual states looked like bugs at first:

- An archive that loses its disk stays unhealthy if it was the only one with the early heights. **Unseating validator 0 leaves a chain of four with one archive,** since a newcomer is none by default.
- A cosigner cannot see that the drafter has withdrawn, and waits for the deadline.
- A client with only the genesis finds nobody if only newcomers run.

## The storm

[The storm](../../check/storm/README.md) ran seven times, for about 18 minutes in all, and twice with every kind of fault. Its judge found no broken promise, and no request that was called `final` succeeded later. It caught all 34 planted faults in each of the three records in which that was tried to the end.

## The property of every line

`crates/cli/tests/cli/venue/lines.rs` already held `nonce`, `/proof`, `paid`, events, lookups and books against the log, for every kind of cycle. But while a cycle committed it asked only about the last line, and rights changed only between cycles. It now asks about every line, and a third run has a past, and a decree beside each cycle.

Python's `line`, and a change to the asking venue's own rights, are tried only by the storm, whose load has no seed.

## Leads

- With about one height a second, a private chain answered almost no read of an account for four minutes, while payments went on. Most refusals said that too many questions were waiting. By reading, the API gives a question up after 3 s and leaves it in the validator's queue, where a repeat goes behind it. Once that queue is 3 s long, every answer would come after its caller has gone. This was not reproduced by itself.
- Python's `Client(key=...)`, and a `Venue` with no journal yet, hold the event loop while they ask for the hand-over of a new key. In an outage that is the client's whole patience.
- After a `rekey`, a command with the old read key says `bad_key` and "check the genesis", where the gateway says that the key has ended.
- `audit --api` with no key cannot learn of a newcomer, although the operator's address would tell it.
- The lab's action `migrate` refuses any scenario that has a spare.
