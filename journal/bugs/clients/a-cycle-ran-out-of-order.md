# A cycle of several batches did not run in its order

**State:** mended
**Cost:** a very large cycle is slower, unless it is `--unordered`

## How it showed

Of 10,000 payments that were all covered in the file's order, 3,856 to 6,928 failed in five runs, with exit status 0. A cycle of up to 1,024 never showed it, so a pilot would not.

## The cause

By default a cycle's batches went to different carriers, and nothing chained them.

## The fix

Every client chains them with `after`, unless it is told not to. [The decision](../../decisions/082-cycles-run-in-order.md) says how old ids are recognised, and what order costs.

## The test

`crates/node/tests/api/order.rs` passes one sum round three accounts 60,000 times. It also finishes ids that were begun with each of the first release's digests, half paid and whole, with and without a journal.
