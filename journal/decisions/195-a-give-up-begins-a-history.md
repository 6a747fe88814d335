# A give-up begins a history, and a repeat follows its lost receipts

**State:** in force
**Area:** operations
**Decision:** A batch names the last `--give-up` in place of the chain id, so every earlier one lapses. A client that signs an id again strikes out each line that had failed, or whose numbers may have changed their meaning.
**Cost:** A program that signs by hand must follow hand-overs. A client that has not heard of the give-up spends one more round trip. Some lines that were safe to repeat fail, and are sent again.

## The problem
Three bugs had one cause: something that ran in a lost height ran again, and did something else. [A failed line was paid](../bugs/clients/given-up-failure-pays-twice.md) though it had been sent again, [a number meant another account](../bugs/disks/give-up-renumbers-accounts.md), and [a revoked key read](../bugs/api/give-up-revives-a-read-key.md).
The client had a guard for each case that a test had shown. None could stop a lying validator, which may have kept the old batches and can order them before any venue is back.

## Options
Only the last two were built.

| Option | Verdict |
| --- | --- |
| The plan ends the lost ids, or pins their outcomes | After lost disks no report has those heights, or the plan would keep them. And every saved receipt would carry the list. |
| Refuse to repeat any id that had a failure | Nearly every large cycle has one. |
| Sign batches in the give-up's epoch | The digest would stay, so an old batch could not be called expired, and a paid one would get `bad_signature` for its receipt. |
| A new field in the batch | It changes the bytes, the JSON and the cut of a cycle. |
| **The `chain` field names the history** | No format and no rule of the ledger changes. An old batch has its receipt, or the answer `expired`, which programs already handle. |
| **Strike lines out** | The id keeps its digest and its nonces, so the ledger then holds the failure for every journal. It needs no search for equal lines. |

A line that is struck out is a `settle` between two numbers that no chain can have. A `noop` would have been answered `ok`.

## Which numbers are in doubt
A client cannot tell a lost height above the base from one of a fork, so the plan says where a fork's numbers begin. Three cheaper signs remain for a fork that no report showed, or for numbers that could not be retired: see [the bug](../bugs/disks/give-up-renumbers-accounts.md).

## Read keys
At first every `--give-up` ended them. But the recovery in the manual of `402024df` reads with its old key afterwards, and loses nothing. So a plan ends them unless it is within the promise to keep every receipt.

## What an independent test found
The first three are mended, with tests at the end of `crates/cli/tests/following/repeats.rs`.

- After a give-up of protocol 10, no number was in doubt.
- A new client called a saved batch invalid, before it had learnt of that batch's history.
- Lines that were struck out took a net over its weight, so it was never answered.
- `delegate --json` with no network wrote a dead key in silence. It cannot know better, and now says `"current": false`.
