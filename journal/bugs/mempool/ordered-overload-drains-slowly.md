# An overload of ordered cycles drains slowly

**State:** mended
**Cost:** a batch that would wait in the ledger takes its turn as if its venue were four times as large, and waits while the chain is full

## How it showed
[The bound on execution's backlog](../../decisions/341-a-bound-on-executions-backlog.md) was tuned on unordered cycles. Its test failed once [cycles were ordered and spread](../../decisions/330-early-batches-wait.md).
These are `tidewater-lab measure overload --validators 7 --execution-slowdown 10 --seeds 0..3`, where execution takes 182,000 a second.

| | Small venues' p99, ms | The backlog drains, thousands a second |
| --- | ---: | ---: |
| Unordered | 1,292, 1,485, 1,573 | 176, 177, 178 |
| Ordered | 2,113, 2,264, 2,768 | 158, 142, 148 |
| **Early batches count four times** | 1,809, 2,214, 1,698 | 155, 166, 166 |
| Sixteen times | 1,733, 2,139, 1,968 | 160, 157, 160 |

## The cause
Every carrier sends its part of a chain at the same pace, and only the first part can run. The others use the room that execution has, and then wait in the ledger, where they no longer count. So execution idles,
and later gets a whole cycle in one height. This was reasoned from the figures and the fix, and not traced.

## The first fix
A carrier prefers batches that can run at once. It learns that a batch can when the one before is certified, which is a trip late.

## What that left
The backlog drained 9 to 15% below capacity, and small venues' p99 passes 2 s on one seed of three. In the test's run it drains at 134,000, and one large cycle is still unanswered after 24 s. Before the fix that run drained at 155,000, and answered all in 18.4 s.
The slowest cycles of a longer overload show a second cause. Parts that were carried within 0.4 s were sent again after about 16 s, and committed after 18 to 23. They had probably waited in the ledger until it let them go.
Untried: taking a batch as able to run once the one before is seen in a parcel, and counting what waits in the ledger against early batches alone.

## The second fix
[Carriers follow each cycle's front](../../decisions/441-a-chain-is-carried-in-its-order.md). The backlog drains 3 to 5% below capacity, and small venues' p99 is 1.2 to 1.6 s.

## The test
`costs::small_venues_do_not_wait_behind_an_overload_and_execution_stays_busy` holds small venues to 2 s, and execution to 95% of its speed.
