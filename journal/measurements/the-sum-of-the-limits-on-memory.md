# Sizes, and the sum of the limits on memory

This is the working behind [the sizes that operators are told to allow](../../docs/operators/starting.md#machines). It is for the default chain.

## Sizes

For 40,000 transactions a second of `standard`, and 20 million accounts. Bandwidth and disk grow about in step with the load.

| | Needs | From |
| --- | --- | --- |
| Memory | 430 MB, and 640 MB while it catches up. [Real balances](../../docs/operators/running.md), venues and liars add to that. **Allow 8 GiB,** which covers [the sum of all limits](../../docs/operators/running.md), with a stall of weeks. | [Runs](runs-with-parcels.md) with 150 validators, up to `f155741` |
| More memory, for a larger genesis | About 130 bytes for each further account, and 250 for each further number that `open_quota` allows, at the worst. Beyond 112 venues, an account with mandates of its own also takes 100 bytes, and 3 for every 8 venues. | [The same sum](../../docs/operators/running.md) |
| Bandwidth to peers | 10 Mbit/s each way on average, and up to 20 with liars. It comes in bursts, since a carrier sends each parcel to everyone at once: use a link of 1 Gbit/s. | The same runs as for memory |
| Bandwidth to venues | 7 Mbit/s for each that follows the log from this validator | 20 bytes a transaction |
| The default 16 GiB of history | About 3 hours. A venue or an export that is away for longer needs an archive. | 1.6 MB/s with 150 validators |
| An archive | At most 140 GB a day, or 52 TB a year, and less where it [compacts](../../docs/design/storage-and-links.md) | The same |
| Exported history | 60 GB a day, or 22 TB a year | [17 bytes a transaction](../decisions/049-history-as-files.md#measured), and the certificates |
| [Books](../../docs/venues/books.md) | From 280 GB a day for the largest venue | |

### Memory

This is all that 49 liars of 150, with a hostile venue, can make a validator hold at once. It is worked out from the limits, and only the first row is measured.
**The sum is nearly twice the target of 800 MB,** though no liar that we have written comes near it.

| What | Its limit | MB |
| --- | --- | ---: |
| The ledger and the program | The usual 430, less what is touched at the start for the rows below to use | 276 |
| Messages that have come in part | For each peer, one of 2 MiB, and 218 KiB on each other lane | 152 |
| Messages that wait for the next step | 4 MiB in all, and what one more link then gives | 8 |
| Answers and relays that peers have not read | 32 MiB in all. Beyond that, one answer and 1 MiB for each peer. | 188 |
| Our parcels and words, sent again on a new link | For each peer, about 1.4 MB | 71 |
| Our broadcasts that peers have not read | 16 MiB on each of two lanes, in one copy for all | 34 |
| Relayed vertices that wait to be checked | For each peer, 2 MiB | 103 |
| Parked vertices | For each peer, 1.3 MB | 65 |
| Twins | For each peer its stock of 1.8 MB, and [77 MB once in a conviction](../../docs/design/protocol.md) | 167 |
| The rest of the graph | 62 rounds | 44 |
| Invented acknowledgements and words | For each peer, 2.5 MB | 121 |
| Parcels that are not ordered | For each peer, 1 MiB unchecked and 3 MiB checked | 205 |
| Parcels that are ordered | 64 MiB in all, and one more height | 84 |
| Batches that are decoded, or wait to be executed | 8 MiB and 16 MiB in all | 26 |
| **All at once** | | **1,544** |

The rest comes on top. It is for 60 venues, 20 million accounts and the default settings.

| What | Its limit | MB |
| --- | --- | ---: |
| The table above | | 1,544 |
| Profiles and meters, measured | Every account differs, and every quota is spent on meters. This covers [real balances](../../docs/operators/running.md). | 2,000 |
| A second copy, during a checkpoint | Its own: 520 MB of pages and 730 of balances, if all change before they are written. A peer's takes 800. | 1,250 |
| Catching up | 48 MiB of heights and one more, as much again for mending, 2 MiB from each peer, and one overlong item of 82 MiB | 670 |
| The API and the queue | [Their own limits](../../docs/reference/api.md), and 4 MiB for each venue that leaves a body unfinished | 410 |
| The API's connections, measured | 1,280, each of which has had 256 HTTP/2 streams. Each venue may add four, or 1.25 MB. | 400 |
| Responses that venues leave unread | Beyond those limits, each venue and its readers have 0.5 MiB and one more: [a piece of a height](../bugs/api/unread-heights-outweigh-the-pool.md), of 2 MiB, or a receipt of up to about 6 MB in JSON | 800 |
| A stall | Liars can add 3.6 MB for each round in which no height is certified, until the graph is full. Weeks of that add 943 MB, and [a century](../bugs/ordering/stall-uses-up-the-graph.md) the rest. | 2,210 |
| **Everything at once** | | **9,284** |

With a stall of weeks and not of a century that is 8,017 MB, and 8 GiB is 8,590. The kernel's buffers are not counted, nor about 25 MB for the second API thread, the latest heights and the queue of log lines, and nor are [more public twins than the 15 MB that we expect](../bugs/ordering/liars-grow-the-stocks.md#what-is-left). A hidden chain of each liar is 14 MB for every 32 uncollected rounds. No run fills every row. These had **only 4 GiB set as the limit of the process** (`ulimit -v`):

| One real validator | Most resident, MB |
| --- | ---: |
| Of 150, while 49 liars fill its links: it fetches the costliest ledger | 2,566 |
| The same process then fetches a later checkpoint of it | 3,369 |
| It is killed, and starts again | 2,437 |
| Alone, while 60 venues give every account a funder and spend every quota through the API, and at its next start | 2,312 |

[Small runs of an overload, `pests` and a stall](../reviews/attacking-floods-expiry-and-archives.md#with-a-limit-on-the-process) passed under that limit too.
CI repeats the table's first three rows, with `cargo build --workspace --bins && cargo test --workspace --test processes memory:: -- --ignored --nocapture`. To limit a validator, use `MemoryMax=` or a container's limit. `ulimit -v` also counts what the allocator has only reserved.

## Starts and restores

A validator reads the file of opening accounts at each start until it has a checkpoint. After a lost disk it reads it only if it is an archive, or no peer has a checkpoint for it. With 20 million accounts that takes
[about 10 s, and 250 to 800 MB](../decisions/051-opening-accounts-in-a-file.md#measured). An emptied archive that executes restored history takes about 40 minutes for each day of full load.

On ordinary traffic, the transactions that run again after a wrong guess (`executed_again_total`) and those that are finished serially (`executed_serially_total`) are each about 1% of `executed_total`. With one thread nothing runs again, and all are finished serially.

The default `venue_window_mb` of 8 gives a venue that is alone about 300,000 settles a second across the world.
