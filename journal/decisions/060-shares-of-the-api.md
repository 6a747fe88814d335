# Shares of the API

**State:** in force
**Area:** api
**Decision:** In each pool of the API a party holds no more than it leaves free, and work is charged by weight and waited for.
**Cost:** Strangers at one address are one party, and so are all behind a proxy.

## The problem
With [callers known](059-knowing-who-calls.md), each limit could be cut up. But the pests did harm in three different
ways. They **held** something (`bodies`, `idle`, `slow-log`), they **used the one thread** (`forged`, `pages`), or they
**used the machine**: `pages` made a validator's CPU seven times what it was, for a few kB/s of requests.

## What was chosen
**Holding: no more than you leave.** Equal slices would give each of 120 parties too little for one large request.
The queue already had a better rule, that of a switch's shared buffer, and every pool now has it. Connections are the
exception, since a newcomer has no name yet: one always gets in, and whoever has the most loses their oldest.

**Work: charged in weight, and waited for, not refused.** A refusal is an invitation to ask again, and `slow-log`
comes back 20 ms after each. A party in debt just waits, and its sockets are not read, so TCP holds it back and the
validator spends nothing. That is beneath TLS and HTTP/2, so it also bounds floods of frames that no handler sees.

**One job at a time for each party**, on a worker if it is heavy. A line for the workers is then a round robin.

**Strangers have their own of everything**, and one rate that busy addresses divide. We thought of letting them use
spare CPU at a low priority. That protects a machine of one's own, but not 150 validators that share one, and a test
network's anonymous clients would starve whenever it was loaded.

**A new connection's first 16 kB and first credential are paid for apart.** Otherwise a venue behind the same address
as a pest would wait in the pest's debt to say who it is.

## The result
Our own figures. Seven validators, a million accounts, 40,000 tx/s on `world` for 30 s, with one kind of pest from the
15th. Each group of runs was side by side with its own `standard`. "Before" is 3eb5436 on a machine that others kept
busy, and "after" shared it only with our other runs, so compare each with its own `standard`.

```sh
tidewater-lab generate standard w --validators 7 --accounts 1000000 --seconds 30 --seed 13
printf '[[pests]]\nat_s = 15\nkind = "bodies"\n' >> w/scenario.toml
tidewater-lab run w --out o --patience-s 10
```

| Pest | Before: p99, ms | MB | µs | After: p99, ms | MB | µs |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| None | 772 and 756 | 98 | 1.3 and 1.5 | 760 | 95 | 1.8 |
| `bodies` | 26,100 | 183 | 2.0 | 750 | 104 | 1.9 |
| `forged` | 1,279 | 101 | 7.1 | 774 | 103 | 2.0 |
| `pages` | 882 | 188 | 10.2 | 770 | 106 | 2.2 |
| `idle` | 878 | 122 | 1.4 | 758 | 94 | 1.8 |
| `slow-log` | 811 | 286 | 3.4 | 761 | 99 | 2.2 |
| `wide` | 1,475 | 205 | 4.7 | 806 | 105 | 2.2 |
| `noops` | 1,950 | 170 | 4.1 | 859 | 106 | 2.1 |
| All seven | | | | 841 | 137 | 2.6 |

In each run after, all 30 newcomers got in, half of them strangers. The CPU of the two `standard`s cannot be compared:
the machine's load moves it by as much, and other work lies between the commits.

`wide` and `noops` are valid, so the API could do little about them: see [the pace](058-a-pace-for-each-venue.md).

## Wrong guesses
- **Workers are free when idle.** With tokio's pool, `pages` left the p99 alone and took a validator from 117 MB to
  225, worse than before. With huge pages off it was 81 and 91. Jobs went round the pool's threads, and each thread's
  heap took a huge page for every size of buffer that it had seen. We use the last worker first, write buffers of a few
  sizes, and no longer join a page's heights into one. That gave 109 and 120.
- **A page was bounded by its transactions.** One `settle` can be 256 kB, so it was not bounded at all. It is by bytes.

## What is left
- Strangers at one address are one party, and so are all behind a proxy.
- Thousands of addresses can fill the 256 seats in which a connection says who it is. Venues that are connected are not
  touched, but one that dials anew may have to try again. Venues' addresses are [now remembered](../bugs/api/S5-floods-from-many-addresses.md).
- The weights are estimates, and were not fitted to measurements.
