# Checkpoints by the state's size

**State:** in force
**Area:** storage
**Decision:** From protocol 12 on, the intervals between checkpoints double until the log between two is as large as one of them. Everyone but execution reads the header's mark.
**Cost:** A start replays up to twice a checkpoint's bytes of log, and a folder must hold that much. The worst case on disk grows with the state too.

## The problem
A checkpoint fell every 8 million transactions, every 1,024 MB of weight and every 4,096 heights, whatever its size. Accounts that were opened in no order take 13.3 bytes each in one: 8 for the profile, and the rest for the balance.
An ordinary transaction takes 20 bytes of the log and weighs 47. So 250 million accounts at 200,000 tx/s had a checkpoint of 3.3 GB every 28 s. That is 10 TB a day, beside 0.35 of batches, and still 0.6 TB on an idle chain.
Only two are kept, so a peer also had under a minute to fetch one.

## The options
Only the last was built. The figures are arithmetic.

| Option | Verdict |
| --- | --- |
| Write only the pieces that changed | A piece has 65,536 accounts, so at any real rate every one has changed. |
| Store the profiles by a dictionary | It saves 45%, where 97% is needed, and old checkpoints would need a second reader. |
| Due when the log since the last has reached the size | The textbook rule. But a header does not say where the last one stood, so every way into a state (a hand-over's snapshot, an export, an audit) would have to bring that, or compute another header. |
| Multiply the intervals by the accounts over ten million | A checkpoint has 5 to 30 bytes for an account. One factor is either too slow for ranges, or too quick for distinct profiles. |
| Multiply them by the size over 100 MB | A venue can move the size across a boundary by amendments. Between the factors 31 and 32 it could dodge all but one checkpoint in 31. |
| **Double them** | Chosen. A larger state's checkpoints are then among a smaller one's, so nothing can be dodged, and the rule needs only the state. |

The size is exact for profiles, whose lengths are noted as their pages are hashed, and 5 bytes for each balance.

**A wrong first draft** doubled all three intervals. The three counts add up, so transactions and weight together gave 1.37 times the checkpoints of either. Allowing for that made the interval of weight 10 to 20 times the size,
and that interval is what a hostile venue can make every validator keep. So a large state counts only weight, at 2.5 to 5 times its size.

A parameter below its default is not doubled. Whoever lowers one wants a short log, and tests and the lab rely on that.

## What it gives
At 200,000 tx/s, with 150 validators and eight heights a second. Batches write 346 GB a day, and the log about 26 more.

| Accounts | A checkpoint, MB | Before, GB a day | Now | Most transactions to replay, millions |
| --- | ---: | ---: | ---: | ---: |
| 10 million, in no order | 133 | 415 | 128 | 22 |
| 250 million, grouped | 1,400 | 4,370 | 307 | 87 |
| 250 million, in no order | 3,300 | 10,300 | 345 | 174 |

[A start at the worst point](../measurements/where-a-start-goes.md#250-million-accounts) was timed later.

**An idle chain still writes checkpoints,** up to 8 kB a height and 200 bytes for each validator. Its log must be pruned, and a validator that has lost its disk must check every height since the last one.
