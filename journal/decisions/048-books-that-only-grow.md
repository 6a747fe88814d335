# Books that only grow

**State:** in force
**Area:** clients
**Decision:** A venue keeps its own books in SQL from the verified log, and each entry carries its balance.
**Cost:** Books cannot begin in mid-chain or shed old periods.

## The problem
The [internal review](../README.md#reviews) of 4b490fc tried the chain as a back office would, and could not ask it anything: no statement for one
account or a span of time, no past balance, no list of accounts, and a lookup that gave an outcome but not what moved.
All of that is in the log. It has to be put somewhere that can be asked, at 40,000 transactions a second, which with
`standard` are 126,000 changes to balances, scattered over 20 million accounts.

## Where it lives
| | |
| --- | --- |
| In the validator | Its answer could leave a credit out, and nothing would show. And 150 validators would each pay for indexes that a few venues want. |
| **In the venue, from the verified log** | Every venue reads the whole log, under 1 MB a second. In return it trusts no one, and gets SQL. |

## The key of `entries`
A statement wants an account's entries together. But with the key `(account, position)`, each second's entries land on
tens of thousands of different pages of a table that grows without end. We put a *period* in front: a stretch of
heights that comes to about a million rows. New rows then fall within the last 40 MB, whatever the size of the books, and a statement
pays one look-up for each period that it spans, about 14,000 for a day at full load.

The plain key is the same code with one endless period, so both ran side by side on one chain. The loser needed no commit
of its own: it is `--period-rows 4000000000`.

## Measured
Our own figures, from one run: `standard` for 180 s on four validators, 40,144 tx/s, 7.2 million transactions and 22.7 million
entries. The four indexers, PostgreSQL 15 with its default settings, the validators and other people's builds shared one
machine of 32 cores and one disk, at a load of 14 to 38.

```sh
journal/measurements/scripts/measure_index.sh 180 run '--books run/all.db' '--books run/venue.db --venue 0' \
  '--books postgresql://...' '--books run/flat.db --period-rows 4000000000'
```

| Books | Entering the accounts | Behind the chain's clock, once caught up | Indexer's CPU, accounts included |
| --- | --- | --- | --- |
| SQLite, periods | 25 s | 238 to 700 ms | 56 s |
| SQLite, one endless period | 24 s | 251 to 979 ms in the first 90 s, then 281 to 1,828 | 106 s |
| SQLite, venue 0 alone | 1 s | 237 to 709 ms | 16 s |
| PostgreSQL, periods | 80 s | 310 to 705 ms | 29 s, and the server's |

"Behind" is sampled every 10 s as a height is entered. A reader sees it at the next commit, up to 500 ms later. PostgreSQL made up
its late start at 95,000 transactions a second. The endless period had not yet fallen behind for good after three
minutes, with the whole file in the page cache, but it took twice the CPU and was getting worse. We expected it to fail sooner.

| Question, on those books | SQLite | PostgreSQL |
| --- | --- | --- |
| A statement of 442 lines, over all 29 periods | 16 ms | 33 ms |
| The market maker's 71,681 lines in 100 heights | 0.17 s | 0.37 s |
| 333,334 balances as of a past height | 1.7 s | 5.3 s |

`standard` has no references, and three minutes bring no balance forward at that size. So a second run played `capped`, in which a
tenth of the transactions have a reference and a tenth of the batches are co-signed, with 2 million accounts: 170 s at 40,120 tx/s, in a
build with assertions on, at a load of 55 to 61. SQLite stayed 244 to 999 ms behind and PostgreSQL 259 to 1,120. Each brought 2 million
balances forward once, which samples 10 s apart did not show.

## Balances
| | |
| --- | --- |
| A table of present balances | The same scattered writes again, as updates, and it says nothing of the past. |
| Sum the entries | Nothing to keep, but every answer and every restart reads all history. |
| Run the ledger in the indexer, with its snapshots | It would check the state root too, but snapshots are opaque to SQL, and one venue would hold everyone's state. |
| **Each entry carries its balance, and all are brought forward now and then** | Eight bytes of memory an account. Any balance is at most eight rows an account away from a list of them all. |

We weighed these without building the rivals. With the last, no row but the cursor is ever updated. That is also the whole
of crash safety, and why readers need no transaction. The rows do not depend on where commits fall, so the test is exact: books
that were killed 40 times, in a PostgreSQL that was crashed as well, must equal row for row books that were never interrupted.

### Bringing 20 million balances forward
An independent check ran `journal/measurements/scripts/measure_index.sh 1140 run '--books run/all.db'` once, at `dfe03fc`: 45.6 million transactions at 40,000 a second, on a machine whose cores were all busy.
After 16.5 minutes the indexer wrote 19.8 million balances, and entered no height for about 7 s. It was 6.5 s behind, and had caught up by its next report, 10 s later. No other report was over 0.7 s behind.

`books statement --to now` went on answering, with `"current": false`. The balances came to each asset's supply, and 2,000 drawn at random each equalled the opening balance and the entries since.
The indexer held 400 MB. PostgreSQL was not tried at that size.

## What we got wrong
- The query that the documents first suggested, `period IN (SELECT ...)`, is a look-up a period in SQLite, but PostgreSQL read the whole
  table for it: 0.96 s.
- A cursor that is checked at each commit looked like lock enough. It is not quite: a killed indexer's last `COMMIT` can still be on its way
  through PostgreSQL when the next one reads the cursor, and that one would then fail for no fault of its own. So it first
  waits for a lock that lasts as long as the old session. This came from reasoning, not from a failure.

## What is left
- Books cannot begin in mid-chain or shed old periods, though `brought_forward` is all that either would need.
- A reference is looked for in every period.
