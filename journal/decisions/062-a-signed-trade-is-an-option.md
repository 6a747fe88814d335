# A signed trade is an option

**State:** in force
**Area:** clients
**Decision:** A co-signed batch has a bounded life, and the review says what option a signature gives away.
**Cost:** A draft must be signed and settled within that life.

## The problem
[Our first design](057-co-signing.md#who-signs-first) had the drafter sign first, so that the last cosigner could send the batch at
once and "leave nobody a free option". That was wrong. An [internal review](../README.md#reviews) of 68054f5 kept a fully signed trade for **594 s**
(its figure), although the cosigner signed last and sent at once. The drafter put its used nonces in 4,096 runs, so the batch was
dropped. A dropped batch is in the log with its signatures. When prices suited it, the drafter joined two runs and sent the batch
again. The cosigner's review had said only that the drafter could cancel.

## Every way that we found to hold a signed trade
| Who | How | At 68054f5 | Now |
| --- | --- | --- | --- |
| The drafter | Fills its runs of nonces | Until `valid_until`, and the review was silent | The same, for at most 20 s, and the review says so |
| The drafter | Uses up its own rate limit, so that the batch waits in queues (by reading) | The same | The same |
| The drafter | Names an unused nonce in `after` | The example signed it | Refused, unless the cosigner allows it |
| The drafter | Picks a far `valid_until` | 600 s were accepted | 20 s, unless the cosigner allows more |
| The drafter | Lets it expire, and drafts it again when it likes | The libraries signed any number of renewals | Refused, unless the cosigner allows it |
| The drafter | Finds a cosigner whose clock is fast (by reading) | 600 s plus the error. A draft that seemed to have expired was signed as one of 0 s. | No signer's clock is read |
| The last cosigner | Keeps it unsent | 120 s, and the drafter was not told | 10 s, and `draft` says so |
| The last cosigner | Finds a drafter whose clock is fast (by reading) | 120 s plus the error | No signer's clock is read |

Any signer that pays can also make the trade fail, by emptying its account first. That uses up the nonce, so it cancels the trade
and does not hold it.

## Remove the option, or bound it
These were reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| Exempt co-signed batches from the limit on runs | Two venues together could then grow the state without bound. A reserve of runs for co-signed batches can be filled in the same way. |
| Have a drop kill a co-signed batch for good | Every dropped digest would be state, and a batch that waits in a queue is never dropped. |
| Have the cosigner check the drafter's runs first | The drafter fills them afterwards. |
| Let a cosigner cancel | The cancellation races with the drafter's batch, and needs a new kind of transaction and state. |
| **Bound `valid_until`, and say plainly what it gives away** | Chosen. It is the one rule that ends every way in the table, and any that we have missed. |

So the option remains. It is short, and both sides are told of it before they sign.

## Whose clock
The bound was `valid_until` less the cosigner's clock. But a cosigner may review a draft on a machine with no network, which is the machine
most likely to have the wrong time, and the ledger reads only the heights' timestamps.

A draft already had room for a certified read of the drafter's nonces, to prove an expiry. Now it must have one. The draft's
*life* is `valid_until` less that height's timestamp. The chain's time never falls, so no more than that can be left. A drafter
cannot forge a later height, and an earlier one makes its draft look longer. The drafter counts from a certified time as well: the
highest of `f + 1` validators' latest, so that one liar cannot make its drafts expire at birth.

It has two costs. A draft that was made for an hour is refused as one of an hour, even in its last second. And each first draft
asks `f + 1` validators for a header, which is one more round trip.

## The numbers
A draft lives 10 s, and a cosigner accepts 20 s. Those are choices and not measurements. A cycle has waited up to 4.7 s when a third
of the validators went quiet (the review's figure), and the exchange itself needs some of the time. People who read a draft need
minutes, so both must ask for that.

## How we know
The change is 0fca8cc. `check/attacks/test_free_option.py` has six tests, and each fails on 68054f5 with that commit's program and Python package. One
fills the runs, and tries to use the signature just after the time that the review stated.

```sh
.ci/attacks target/debug test_free_option.py test_cosigners_money.py
```
