# Lookups answer from the books

**State:** in force
**Area:** clients
**Decision:** A gateway on a read key answers from the books that `index` keeps, once they have passed a height that was decided after the question. The books gain two small tables that serve as indexes. A saved proof carries labels for one line's accounts.
**Cost:** An answer for the present takes about half a second, nearly all of it waiting. The books are of version 4, whose upgrade reads every transaction once. On an open chain a label shows a page of accounts' assets, keepers and rights.

## The problem
An independent test ran a venue for 2,000 customers. The only token could move all the money, the gateway could look nothing up, and no
command listed a customer's failed trades. Its cycle `270109_00001` appeared as `28322981479448576`, and a proof of payment said
"+20000 of its asset's smallest unit".

## Where answers come from
| Option | Why not |
| --- | --- |
| Validators index references | Every validator would pay for every venue's support desk. They prune, and "not found" would have no proof. |
| The gateway's journal | It may be lost, and has nothing that others paid in. |
| The gateway runs the indexer itself | One program fewer, but a second way to keep books, and two gateways on one database would need an election. |
| **The books, kept by `index`** | Chosen. |

`books --at now` goes by this machine's clock. The gateway has a client, so it waits for the books to pass `latest_header` instead.
A payment whose receipt the caller holds is then never "not found" in an answer that says `current`.

A name goes in the query, and not in `/accounts/{name}/statement`. A directory's id may be all digits, and would then name another
customer's account as a number. A reference may be `..`, which no path can carry.

## Speed
`journal/measurements/scripts/measure_lookups.py target/checked`: a private chain, SQLite, 5M netted trades among 20,000 accounts, 807 MiB of books.
Medians of five, with the worst in brackets, on a machine whose 32 cores had a load of about 100. The files were in the page cache.

| Lookup up to a past height | Items | With `failed_trades` alone | With `withheld_accounts` too | 10M trades in 100 periods |
| --- | ---: | ---: | ---: | ---: |
| A reference of one's own | 1 | 12 ms (21) | 7 ms (8) | 16 ms (22) |
| One that is absent | 0 | 4 ms (8) | 3 ms (3) | 7 ms (16) |
| Another venue's payment | 1 | 56 ms (137) | 3 ms (3) | 8 ms (10) |
| The same reference in every cycle | 49, or 99 | 2,630 ms (4,430) for the first 30 | 5 ms (8) | 14 ms (20) |
| A page of a busy account's statement | 1,000 | 31 ms (32) | 39 ms (48) | 34 ms (52) |
| One customer's failures | 1 to 11 | 24 ms (55) | 10 ms (13) | 75 ms (85) |
| A page of all failures | 1,000 | 76 ms (97) | 94 ms (106) | 115 ms (119) |
| Every balance | 20,000 | 133 ms (184) | 92 ms (94) | 319 ms (361) |

The last column has `--cycles 100 --period-rows 20000`. For the present, each of the three runs took 508 to 526 ms: one commit, and the
indexer's half second between its own. PostgreSQL gives the same answers in the tests, and was not timed.

A wrong guess: that one pass over a period would do for a payment that a private chain withholds. It is the usual incoming payment on the
default chain, and a recurring reference paid for a pass in every period. So the indexer now notes which accounts each moved.

A partial index on `outcome <> 'ok'` would have needed no new version. It was not built: a trade's accounts are only in its net's body,
so finding one customer's failures would decode every net that has any. That decoding is what is left, at about 7 ms for each net
in which a page finds something. A page ends after 32 MiB of it.

## Ids and lines
A nonce gives the id and the transaction's place. A netted cycle's line also needs the sizes of its earlier nets, which are its
neighbours in the log when they were joined. If they committed apart, only the id is shown.

## Proofs
A draft's proofs of accounts could not be reused: on an open chain they show the balances of a whole leaf, and a proof goes to outsiders.
A label is only the profile's half. On a private chain only the keeper gets one, so the payee's asset is deduced: a `settle` that
succeeded sums to zero in each asset. Where two assignments would balance, none is named.

Labelling a whole batch would take a question and a certificate for each of some 2,000 accounts, so only the line that is asked for is
labelled, and `submit --receipts` adds none. A proof still shows its whole batch.

A wrong step: `nonce` first waited for the present, which a receipt does not need. On a stalled chain it then took over ten seconds.

## What a new user met
An independent test went live from `going-live.md` on a private chain of two venues, and found no wrong balance or leak. It did find two
numberings: a cycle's answer counts a file's blank lines, and the chain cannot. `/proof?line=` with the first then proved another payment.
Refusing blank lines would have stopped repeats of cycles that are already signed. So the answer now has both, and the proof's parameter
is `cycle_line`. It also wanted accents in members' names, which stay ASCII so that none can pass for another on a screen.
