# Netting 100,000 trades

These ran at `8b18653e`, against `tidewater localnet --validators 4` on loopback, with the default protocol. The programs had assertions on, and the machine was busy, so the times are rough.
Each trade has four postings and a reference, and each run has new trades.

| Through | Trades | Seconds | Settled |
| --- | --- | --- | --- |
| `submit --net`, the whole command | Among 5,000 Zipf-skewed members, who hold just their net. 2% have no cash. | 1.03, 1.02, 0.92 | **81.8, 81.4, 80.5%** |
| Python's `Venue.net`, with the outcomes | Among 1,000 members who hold plenty | 0.76, 0.75, 0.72 | All |
| [The example venue](../../sdk/python/examples/venue.py), which nets a day of 16 cycles and reconciles 2,000 accounts | The same | 5.5, 5.8, 6.0 | All |

The Rust library was not timed by itself. Its test, `a_cycle_of_100_000_trades_nets_once_through_the_library_or_the_command`, passed in 3.5 s, which includes starting a network and two runs of the command.
The example's test of a short member, who settles once funded, passed too.

**Such a cycle is not netted in one commit.** With [gathering](../set-aside/gathering.md), which is not in the product, the first row's trades settled 98.6, 96.4 and 98.1%, in 0.6 to 0.8 s.
