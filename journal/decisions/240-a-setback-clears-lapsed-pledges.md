# A setback clears the pledges that have lapsed

**State:** in force
**Area:** ledger
**Decision:** A height whose timestamp is below the previous header's first clears every pledge that had lapsed at that header. So does an export.
**Cost:** Protocol 12. Such a height looks at every page of profiles, and no other height pays anything.

## The problem
[A lapsed pledge returned](../bugs/ledger/a-setback-revives-a-pledge.md) when fast clocks were corrected.

## The options
| Option | Verdict |
| --- | --- |
| Judge by the highest time so far | After clocks were a year fast, new pledges would be void for a year. |
| The keeper must reclaim | Programs that exist never do, so pledges would last for ever. |
| Clear each pledge at the height that passes it | The simplest rule, and it needs no previous timestamp. But it needs an index of ends. A venue could give one end to accounts on 20,000 pages, and have them all hashed in one height, outside its rate limit. On a private chain the root of an empty height would show each lapse. |
| **Clear only when the time falls** | While the time rises a lapsed pledge counts as none anyway. Only a majority's clocks can make it fall. |

## Attacks on the choice
- **A restored state did not know its own time.** It would have missed a setback at its first height, and diverged. `Restore::of_checkpoint` now takes the header's timestamp. The property test fails without that line.
- **The undo log** kept a profile for each changed account, which is over a gigabyte for 20 million. A cleared page is now kept whole, by its pointer, and neighbours that shared a page still do.
- **A snapshot that is being written** must not see the clearing. It goes through the same copy on write, and the test sets the clock back in the middle of one.
- **The upgrade** was to have its own rule. It needs none: the first height of protocol 12 is compared with the base like any other. A pledge that an earlier setback had revived is in force at the base, and nothing can tell it from a good one.
- **A hand-over that drops empty heights** could drop the header that passed a pledge. A drained plan makes those heights again. A `--give-up` can lose them, like any other.
- **Views and books** hold transactions, and no pledges. A private read already hid a lapsed pledge's account from its pledgee.

## What it costs
One height that sets the clock back, with its root, among 20 million accounts that each differ from their neighbours.
The example `council_costs` of `tidewater-executor` measured it once, in a test build on a busy machine.

| Lapsed pledges | Pages that change | Time |
| --- | --- | --- |
| 1 | 1 | 2 ms |
| 200 | 200 | 54 ms |
| 20,000, or 10 million | All 19,532 | 4 s |

The last is paid once, after most validators' clocks have been wrong. Nothing was done to shorten it.
