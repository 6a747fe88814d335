# Guessing that a credit covers it

**State:** in force
**Area:** ledger
**Decision:** Speculation guesses that an account which its window credits is not short, and a window runs in order unless guessing has lately paid.
**Cost:** One more step in each window, of 3 ns a transaction. A short market maker now runs almost wholly in order, and only its hashing is parallel.

## The problem
In `onward` a fifth of the trades sell what an earlier trade bought. Each was guessed to fail, repair gave up, and eight threads were slower than
one. Since a failure names its shortfall, every failure on a busy account reads an exact balance, so `short-maker` had come to lose too.

## The rule
If an account is short before the window and is credited in it, then "short by this much" is wrong whatever happens. "It holds enough" may be right.
So each run first notes its credits in a Bloom filter of 4 kB, and a short read asks the filters up to its own. No result depends on the answer.

The short windows that used to follow a conflict are gone. They guessed on one thread, at twice the cost of not guessing. In their place the executor
rests for 1, 2, 4 and up to 32 windows, and it never guesses on fewer than four threads.

## Figures
`tidewater-lab exec DIR --threads N`, with 20 million accounts and blocks of 5,000. The table gives the reference's time over the executor's, with the
root, as the median of three, before and after. The machine was a 32-core virtual EPYC that was otherwise full, so the runs had real-time priority, and
single runs differ by a third. `onward` is a review's script of the same shape as the lab's workload.

| Threads | `standard` | `short-maker` | `capped` | `onward` |
| --- | --- | --- | --- | --- |
| 1 | 0.9, 0.9 | 0.9, 1.0 | 1.0, 0.9 | 0.9, 0.9 |
| 2 | 1.2, 0.9 | 0.8, 1.1 | 1.1, 0.9 | 0.9, 1.2 |
| 4 | 1.9, 1.9 | 1.0, 1.3 | 1.7, 2.2 | 1.0, 1.6 |
| 8 | 2.7, 2.8 | 1.2, 1.4 | 2.7, 2.3 | 0.9, 1.9 |
| Target at 8 | 5 | 2.5 | 2.5 | 2.5 |

In three earlier sets of three, `onward` had medians of 2.6 to 2.9 on eight threads. Each of its transactions now runs once, where 79% were finished serially.

## The limit
On eight threads, `standard` spends these wall ns on a transaction: filters 3, speculation 27 to 39, validation 10 to 15, repair 8 to 10, and the root 31.
Five times the reference would be about 50 in all, and the root takes 31 of those. Memory is the limit. A third of speculation's samples wait for
balances, and another third stand behind stores to lanes that other cores have read.

| Tried, each by itself | Result |
| --- | --- |
| Read no balance at all, and guess that every debit holds | Speculation falls from 31 to 16 ns on `onward`, which is 4.0 times the reference. This is the bound for any design in which a partition's owner alone reads balances. It would run every draw, sweep and failure again, which is a tenth of `standard`, so it needs a second parallel pass. Not built, since even its bound misses 5. |
| Take back all of each lane's cache lines, and not the first 32 | Perhaps 3 ns, within the noise. Kept, since it is simpler. |
| Prefetch each lane 15 entries ahead of its end | Nothing |
| Prefetch balances 24 transactions ahead, and not 12 | Nothing |
| Never give up on `short-maker` | 9% run again, at 700 ns each, since all that repair reads is on other cores. That is 1.4 times the reference, as resting is, with half as much CPU again. |
| A fixed rest of 16 windows | One burst in `capped` ran 12% of it in order. Doubling gives 2 to 6%. |

A `net` runs on one thread, at about 200 ns a trade, so `netting` gains only in hashing: 1.1 times.

[A later trial](343-screening-side-by-side.md) has figures from an idle machine, and a design with no lanes.

## Wrong guess
We expected the filters to help `short-maker`, whose maker is always credited. They make every one of its failures a second execution, as the exact read did before.
