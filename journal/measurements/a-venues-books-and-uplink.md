# A venue's books and uplink

These figures stood in the manual until it was rewritten. They were not measured again.

## Books

They are from the one run of [decision 48](../decisions/048-books-that-only-grow.md#measured): `standard` at 40,000
transactions a second, with 20 million accounts. Each indexer kept up.

| Books | To start them | Then, for each transaction of the chain | So for a day of full load | Indexer's memory |
| --- | --- | --- | --- | --- |
| SQLite, every venue | 25 s, 0.6 GB | 210 bytes | 730 GB | 410 MB |
| SQLite, the largest venue | 1 s, 30 MB | 80 bytes | 280 GB | 210 MB |
| PostgreSQL, every venue | 80 s, 3.3 GB | 660 bytes | 2.3 TB | 270 MB |

At that load, books of every venue pause about every 16 minutes to bring 20 million balances forward, and then catch up.
With SQLite that took 7 s. With PostgreSQL it has not been measured.

## Thin uplinks

These are single runs of `submit` against 7 validators on one busy machine, with the venue's packets limited by `tc`.
[Decision 86](../decisions/086-a-window-for-the-venue.md) has the options.

| Payments of 22 bytes | 2 Mbit/s | 10 Mbit/s | 100 Mbit/s |
| ---: | ---: | ---: | ---: |
| 25,000 | 9 s | 2.8 s | 0.6 s |
| 1,000,000 | | 31 s | 9 s |

Below about 170 Mbit/s, a cycle whose copies would take over half a second to upload goes without standbys.

An [ordered cycle](../decisions/082-cycles-run-in-order.md#what-order-costs) is also bound by its carrier's uplink. At 150 validators
with 1 Gbit/s each, that is about 27,000 such payments a second, by arithmetic.

A `settle` of the standard workload averages 19 bytes. A reference adds its length and one byte.
