# Each venue gets a salted leaf at every height

**State:** in force
**Area:** ledger
**Decision:** A private height commits to one salted view for every venue, and blinds every venue's nonces afresh. A venue reads an account through a question that all validators answer. An open chain keeps every byte.
**Cost:** Views add most of a second execution to the execution thread. An idle venue costs a busy height five short hashes, and its indexer still reads a header for each height. A proved balance takes a commit.

## The problem
Any venue's read key printed any other's balances and statement. A venue with 4,000 rows also had to download 11 million transactions to find them.
[The design](../designs/privacy.md) has the promises, and says why trades are not hidden from validators too. This page says where we built something else.

## Where we left the design

| The design | Built | Why |
| --- | --- | --- |
| Only views that are not empty have leaves. They form a chain, and the state keeps each venue's last. | Every venue has a leaf, so each height proves presence or absence by itself. | The books have a row for each height, and check each header's `previous` for forks and its time for leaps. So they need every header anyway. A view is then just a smaller record, and the log's rotation, cursors, hand-overs and export serve unchanged. A chain also needs a search for "the first view from height h", and a question to prove that it has ended. |
| Nonces are read by a question. | The venue tree's leaves are blinded again with each new seed, so the usual proof shows nothing. | Submitting, drafts, withdrawals and expiries all read nonces, from up to `f + 1` validators at once. Each would have waited for a commit, and failed in a stall. |
| A header field `views`, filled by another thread for the next header. | Leaves under the same height's `results`, made in line. | No format of an open chain changes, the last height of an epoch is no special case, and a statement is as fresh as a receipt. It misses the design's 10% of execution: see below. |
| Lines only for others' batches. | Lines for a venue's own batches too, with the asset. | A statement would otherwise ask who keeps every page that its batches name: 20,000 questions at 20 million accounts. |
| `state` has one salt. | The summary holds blinded roots. | The council's proof shows the summary, and an unsalted root of profiles confirms a guessed mandate. So `asset` needs no question. |
| A mandate's holder is not told the balance. | It is. | One shortfall tells it anyway, and naming shortfalls is a promise. Closing only the `sweep` would hide nothing from a holder with any room. A failing `settle` still tells an asset, as would a successful one of one unit. |
| An answer's salt comes from the seed. | The asking validator draws it. | A height with no batches keeps its seed, and its digest of notes would confirm a guessed question. |

Two routes that are newer than the design could leak. `/v1/answers` names batches by digest and nonce with no signature, so a drop or a receipt would confirm a guess. It now says `pending` of all that the caller did not sign. Checkpoints are the whole state, and are for auditors.

We also weighed answers signed by `f + 1` validators, which need no commit. A busy account differs from height to height, so they would have to agree on a height first, and a read would take 50 requests.

## Costs
All of these are rough: the build had assertions on, and the machine was two to three times overloaded. The workload is `standard`, with 60 venues and 2 million accounts.

| `exec --threads 1`, ns a transaction, three runs | Execution and root | Views |
| --- | --- | --- |
| Heights of 124,000 | 115 to 132 | 98 to 108 |
| Heights of 5,000 | 165 to 214 | 124 to 152 |

By `perf`, 29% of that is hashing, and decoding each batch again takes about as much. Writing a line as three words, and reading a plain `settle` in place, gained nothing that we could measure. Taking the executor's decoded batches would save the second decoding, but they lack references, which real venues put on every trade.

| Four real validators at 190,000 a second, alternately | `cpu_us_per_tx` | Cycle p99, ms |
| --- | --- | --- |
| Open | 2.55, 2.00 | 728, 607 |
| Private, with three venues following their views | 2.44, 2.32 | 563, 689 |

So the difference is within the noise, and views should be about 5% of a validator's CPU there.

A question is answered by every validator's execution thread, and a page takes about 30 µs by estimate. One venue that filled all 150 validators' notes with pages could take most of that thread, so the API charges a question 16 times for each validator. Lying validators pay nothing, and are bounded only by 16 notes a vertex: about 24 ms a round for 49 of them. That has not been run.

## Tests
`crates/ledger/tests/privacy.rs` adds up all venues' lines against the state on hostile blocks, and refuses every dropped, added, moved or changed line. The lab's `snoop` knows each true height but for its salts. It finds the others' trades on an open chain, and under the mutant `zero-salts`. A route can be added only with its policy, and a lint refuses the other way.

The Go check's ledger makes the seed, the salts and every view again, on half of the differential's histories and under `-private`. It takes answers to questions from the log. It was written beside the Rust, so it finds slips and is no independent reading of the formats.

An independent check, as a venue, got nothing from 37 routes. But with a mandate on one account it found the exact balance of that account's funder, from three batches of `settle`s that moved nothing. That is not mended: the holder could draw that money, and a failure must name each short account. The manual now lists it.

Running the gateway's tests on a private chain found that a directory failed once its accounts lay in two pages.

**A wrong guess.** We put a height's secrets at the head of its ordering state, and took that for opaque. The first run killed every validator at its first payment, since ordering reads its state back from certified heights.

## The cost as built

Views take a validator 100 to 150 ns for each transaction, on the thread that executes, which is about as much as execution itself. That is `views_ns` of `tidewater-lab exec --threads 1` on `generate standard --private`, in heights of 124,000 and of 5,000 transactions. It is rough: the machine was busy, and assertions were on.
A venue downloads its own batches, 21 bytes for each line, and a certified header and a path for each height.
