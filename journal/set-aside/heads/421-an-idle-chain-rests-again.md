# An idle chain signs a round a second

This is about [heads](../heads.md), which are not in the product.

**State:** set aside
**Area:** ordering
**Decision:** A validator that has had nothing to do for 30 s signs once a second, unless anyone has signed the next round.
**Cost:** An idle chain's latest header is about 4 s old. So a query of the books for `now` takes that long. One liar can keep the full pace.

## The problem
An idle validator among four near ones wrote 7 GB a day: a block of 4 KiB for each of 20 rounds a second. A sync cannot write less, so only fewer rounds help.
[The next core rested](../../decisions/091-an-idle-chain-rests.md), and that went with it. Its lesson is kept: a validator that follows whoever signs needs no flag, and the first payment loses nothing.

## What it gains
`tidewater localnet --validators 4`, by one validator's `write_bytes` in `/proc` from the 45th second to the 75th. Both ran at once, on a machine that was too busy for 20 rounds a second.

| | Written in a day |
| --- | ---: |
| Before | 4,683 MB |
| Resting | 365 MB |

A payment after a rest is no slower, since it waits for no round to end. Eight took 4,360 ms in all, against 4,800 on a busy chain, among 16 validators across the world (`resting::`, in the validator's tests).

## Why a second, and why 30 s
- **Stamps may differ by 2 s.** The first anchor after a rest takes its time from vertices that were signed before it. After a longer rest its acknowledgements would be late, and the first payment would take three more rounds.
  So 150 idle validators still write about 5 GB a day each, by arithmetic, where they wrote 40. To get that under 0.5 needs rounds of 10 s, or a log that leaves out others' empty vertices.
- **Resting at once** would save little more, and would put every payment of a quiet chain on this path.

## What took a rest for a fault
An independent test found the last two, and the rest were found by reading.

| | Now |
| --- | --- |
| Slow rounds are a complaint against the primaries | A rest ends their timing |
| 600 ms without a round or a height is a stall | A rest is not counted |
| A silent leader is not waited for, and speaks up to avoid that | Silence during a rest means nothing |
| A fresh read waits for a vertex of its validator | It wakes that validator until that vertex is ordered |
| A draft's deadline is counted from the latest header | The client asks for a fresh one if that is 1.5 to 10 s old |
| `tidewater_wait_seconds` feeds an alert | It leaves out slow empty heights |
| `books` waited 3 s for the indexer to pass the present, and called every answer not current | It waits 7 s |
| A read at first woke the chain for 30 s, and an idle gateway reads every 10 | It costs about four rounds |

A reader of the log counts itself behind at 3 s, so on an idle chain it now and then tries another validator. We left that, since a longer limit would help liars.
