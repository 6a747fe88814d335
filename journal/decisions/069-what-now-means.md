# What "now" means

**State:** in force
**Area:** clients
**Decision:** A read of the present takes the higher of `f + 1` validators' heights and a height stamped after the call.
**Cost:** It waits for about one commit, and a stalled chain has no present.

## The problem
A certificate shows that a height is final. It does not show that the height is recent. At 68054f5 a command that wanted the present
asked one validator for its latest header, verified it, and stopped there. An [internal review](../README.md#reviews) made the nearest validator answer
with height 1. `tidewater statement` then said "0 movements, verified up to height 1" and exited with 0, just after a payment. Every
signature was true. That was the command by which a venue decided what to pay again.

The tests that we then wrote found the same fault in `account`, `nonce`, `audit` and `export-accounts`. So the rule now has one home
in each library: `Client::latest_header` in Rust, and `Client.latest` in Python.

## The options
Two things can show that a height is recent, and each has a hole.

- **Ask `f + 1` validators, and take the highest.** One of them is honest. But it may be behind, and a receipt needs only `f + 1`
  signatures, of which `f` may be the liars' own. Even `n − f` answers can leave out the one honest signer. So no number of answers
  that a client can wait for is sure to include the last payment.
- **Wait for a height that is stamped later than the call.** A timestamp is never ahead of every honest validator's clock, so that
  height committed after the call, and follows every receipt that existed then. But this trusts the caller's clock. If that is an hour
  slow, a liar can offer a height that is an hour old.

We ran all four combinations against a stale liar, at four validators. Each cell says whether a new client saw a payment whose receipt
had just been verified.

| The present is | With an honest validator that is behind | With a caller's clock that is far behind |
| --- | --- | --- |
| One validator's latest, as at 68054f5 | Missed | Missed |
| The highest of `f + 1` | Missed | Seen |
| A height stamped after the call | Seen | Missed |
| **The higher of those two** | Seen | Seen |

The last row is `pytest sdk/python/tests/test_liars.py -k the_present`, with the client of a213b4c. The others change a line each in
`Client.latest`: `enough = 1` asks one validator, and returning `highest` at once ignores the timestamp. With both a slow clock and an
honest validator that is behind, the chosen rule can miss a payment too, by no more than the lesser of the two lags.

## What it costs
- A read of the present waits for about one commit, and asks 50 validators of 150 for a header. We have not timed that. A program
  that reads many accounts finds the present once, and then reads with `at_least`.
- **A stalled chain has no present,** because a caller cannot tell a stall from being cut off with only liars to talk to. The commands
  on which a payment may be decided fail. `account` and `nonce` still answer, since they are most wanted in an outage, and say that they
  are not current. [The promises](../../docs/promises.md) have the table.
- A client that can reach only one honest validator can still prove a state and follow the log, but cannot read the present. An older
  test, with three of four validators dead or lying, did just that, and now reads with `at_least`. We could have fallen back on the
  timestamp alone. But whoever can cut a venue off could then choose the weaker rule for it.

## The books
`books balances --at now` always failed at 68054f5: it took this machine's time, which the books cannot yet have passed. It now waits
up to 3 s for an indexer to pass that time, which is the rule of the timestamp.

If none does, recent books still answer, so that `index --until now` followed by `--at now` works. Our first version said so only on
standard error, and blamed a missing indexer. That was wrong twice: a liar can hold a running indexer back, and a script that reads
JSON never saw the warning. The answer itself now has `"current": false`.

## What is left
By reading: the Rust client leaves a validator that gives the log more slowly than the chain makes it, but stays with one that gives
it at exactly the chain's pace. Such a liar makes no answer false, but a reader that starts far behind then stays far behind.

## How we know
`check/attacks/test_liar.py` puts a lying proxy before the real commands. Of its 16 tests, 15 fail with the program and the Python
package of 68054f5. The other damages answers at random, which did no harm then either.

```sh
.ci/attacks target/debug test_liar.py
```
