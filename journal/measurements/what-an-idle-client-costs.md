# What an idle client costs

These are the runs behind [the panel](../decisions/700-a-client-keeps-a-panel.md) and [the canvass](../decisions/701-a-validator-canvasses-for-its-callers.md). The two were measured together, since neither frees a connection without the other.

## The limit
An idle client must check a quorum's 101 signatures once in each lease, which takes about 3 ms in 5.6 s. With one request to keep each of 24 connections open for a minute, that is about 1 ms a second. It made 37 requests a second: 27 for the lease and 10 checks. It also looked at all 150 links ten times a second.

## At 150 validators
One quiet EPYC of 32 cores held the validators, on the network `world`, and 32 clients with TLS on a chain of 2,000 venues. The builds ran in turn. A client's CPU includes the emulation of its delays.

```sh
cargo run --release --example idle_cost target/release/tidewater-lab 150 32
```

| For one client | Before | The first panel |
| --- | --- | --- |
| CPU in its first 16 s, ms | 629, 610, 559 | 209, 216, 193 |
| Then, ms a second | 15.2, 14.7, 13.9 | 3.6, 3.1, 3.1 |
| Connections | 146, 148, 145 | 30, 30, 32 |
| Cores waited for the host, s | 19, 3, 0 | 5, 8, 1 |

Each then sent its first cycle, one venue from each of eight regions. The dark 49 were two regions and over half of a third, for 6 s or more.

| First cycle after idling, ms: the median and the longest | Before | The first panel |
| --- | --- | --- |
| 100 transactions | 668 / 769, 653 / 695, 643 / 702 | 662 / 718, 676 / 702, 676 / 692 |
| 50,000 | 692 / 769, 667 / 710, 666 / 768 | 691 / 775, 699 / 777, 693 / 710 |
| 100, with 49 dark | 1,004 / 1,095, 1,006 / 1,048, 998 / 1,021 | 994 / 1,022, 1,007 / 1,024, 994 / 1,016 |
| 50,000, with 49 dark | 1,015 / 1,052, 1,013 / 1,036, 1,012 / 1,044 | 1,010 / **1,220**, 1,007 / **1,207**, 1,011 / **1,139** |

The three in bold are venues in dark regions, which had to dial their further carriers.

With fewer checks while idle, three later runs on such a machine took **2.8, 2.7 and 2.6 ms a second,** with 30 or 31 connections. The target of 2 is missed. Those runs did not alternate with the first panel's, and timed no cycle. They count seconds 16 to 31 of a client's life, and no later time was measured. A profile of the first panel was flat: a sixth signatures, and the rest the wakes, timers and sockets of its checks and of the emulation.

## Dark regions, on real processes
The same kind of machine ran the build from before and the final panel in turn.

```sh
tidewater-lab generate dark-regions w --validators 100 --accounts 1000000 --rate 20000 --seconds 24 --private
tidewater-lab run w --out out --tls
```

| | Before | After |
| --- | --- | --- |
| Cycles' p50, ms | 822, 813, 803 | 812, 804, 821 |
| p99 | 1,229, 1,143, 1,165 | 1,092, 1,057, 1,053 |
| The longest | 1,688, 1,545, 1,490 | 1,318, 1,446, 1,298 |
| The lab's cores, with 60 venues | 0.98, 0.96, 0.92 | 0.65, 0.63, 0.66 |
| Cores waited for the host, s | 59, 8, 0 | 44, 4, 8, with the idle runs above |

## Faults, in the simulator
Its venues run the client's routing, but a dial takes them no time. These are cycles' p99 in ms, on three seeds.

```sh
tidewater-lab measure standard crash dark-regions besieged --validators 100 --scaled --rate 26000 --seconds 20 --fault-at-s 8 --seeds 0..3
```

| | Before | The first panel | With the nearest watched |
| --- | --- | --- | --- |
| `standard` | 940, 739, 871 | 933, 803, 875 | |
| `crash` | 1,176, 1,208, 1,126 | 1,172, 1,179, 1,090 | |
| `besieged` | 1,641, 1,745, 1,826 | 1,587, 1,765, 1,779 | |
| `dark-regions` | 1,258, 1,199, 1,367 | **1,312, 1,531, 1,443** | 1,244, 1,264, 1,392 |

## On an overloaded machine
These are single runs at a load average of 70 to 125 on 32 cores, so only their counts mean much. All were private, with TLS, except the gateway's.

| Run | Result |
| --- | --- |
| An idle gateway of 50 validators, before and after its health check changed | 17 ms a second with 54 sockets, and 2.4 with 29. Twelve seconds of stall cost it 4 sockets. |
| `epochs`, 31 validators | It passed, and no client asked any validator for its own confirmation. |
| `restart-all`, 31 validators | The same, and every client ended connected to everyone. |
| `auction`, 40 validators and 400 venues, the first panel | The burst took 35 s. Clients asked for 5,031 confirmations, and all ended connected to everyone. |
| `auction`, 48 validators and 300 venues, with waits that follow lateness | 14 s, and 115 confirmations. The build from before was stopped unfinished after 200 s. |
