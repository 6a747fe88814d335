# Answers without a table of waiters

**State:** in force
**Area:** api
**Decision:** A validator finds the receipts that venues wait for without keeping a table of waiters.
**Cost:** The page gives none.

**The problem.** A validator must hand each waiting venue its receipt the moment that a height is certified. But at
150 validators and 20 cycles a second, most validators have nobody waiting at most heights, and whatever the API does
for a height is paid 150 times. The design's measurements put a wake-up with its message at about 54 µs.

**What I considered.** Only the last was built, so this choice rests on reasoning and one profile.

1. *A dispatcher*, woken for each height, that keeps a table from nonces to waiters and a cache of results. It wakes a
   thread on every validator at every height, and the table needs cleaning when a request is dropped, which under
   standbys is three requests in four.
2. *A broadcast channel* that a request subscribes to while it waits. It is free when idle, and the node began with it.
   But a height is certified up to one fsync before the store has it. A standby's request that arrives in that gap
   finds the batch in neither place, and waits for a receipt that has gone by.
3. *A small shared window* of the latest heights (`recent.rs`), which the ordering thread pushes to. A push wakes only
   requests that are waiting. Each request remembers the height up to which it has searched, and goes back to the
   store if the window has moved past that (`waiting.rs`). A height's Merkle tree is built on first use.

**The result.** In a profile of `standard` at full size, the API threads of all 150 validators took 0.2 of the 20.3
cores in use.

**Smaller decisions.**
- History is searched *before* a batch is queued. Otherwise anyone could replay a venue's old batches, fill its share
  of the queue, and have each uploaded 149 times. The store rules out a new batch from memory, so the usual request
  changes threads only once.
- "The latest header" is read through execution, like an account, and so waits for its certificate. The newest
  certified header would be quicker, but just after a restart it can be older than one served before.
- A batch is answered `expired` only after the receipts up to that height have been searched, and `not_held` only when
  its nonce is known to be used and a search with no gap has found nothing.

**What schemathesis found** (`.ci/api`). No server error, and three faults of description or status:
- Nonces and heights were described as `int64`, though they use all 64 bits.
- With that fixed they had no upper bound at all.
- A binary body that was not a list of batches got 400, where the same mistake in JSON got 422.

Two of its defaults are changed in `.ci/schemathesis.toml`, since they do not fit: a well-shaped batch with a random
signature must be refused, and 413 is a refusal.
