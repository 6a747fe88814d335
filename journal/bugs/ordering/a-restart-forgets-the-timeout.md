# On the next core, a restart forgets the timeout, and liars prolong a stall

**State:** mended
**Cost:** none

## How it showed
[An independent attack](../../reviews/halting-the-next-core.md) took one honest validator down beside `f` abstainers. Heights stop, as they may, and `T` grows to sixteenfold.
It comes back with a sound disk, so the chain should have its pace within 10 s.

`tidewater-lab measure waylay+outage --preview core --rate 0 --fault-at-s 2 --trace`, with:

| | From its return to the first height |
| --- | --- |
| `--validators 10 --away-s 120 --seconds 400`, seed 2 | 102 s. Two honest winners lost their terms, beside four lying ones. |
| `--validators 16 --away-s 120 --seconds 170`, seeds 0 to 7 | About 4 s in four, and 58 s in one. With `--seconds 400`, the other three took 66, 93 and 121 s. |
| `--validators 64 --away-s 388 --seconds 800`, seeds 0, 4 and 2, chosen so that it returns in a liar's term | 37, 65 and 312 s. One, one and ten honest winners lost their terms. |

## The cause
This is from reading. The backoff is neither stored nor learnt from peers, so the validator starts with the base `T`. Each term then lasts 13 to 18 s, which is over its own `8T`, so it never doubles.
[Decision 090](../../decisions/090-a-leader-is-timed-in-rounds-too.md) supposed that all would meet at the ceiling.

It votes 250 ms into each term, and the honest tickets come a beat later, which is now a second. So it [votes for a liar's empty anchor](early-voters-spoil-a-lot.md), and the winner is one vote short.
By arithmetic that works in `f` terms out of `f + 1`. At 64 our liar spoiled 12 of 15.

## The fix
Each vertex says what its author's `T` is, and a validator rises to that of `f + 1`. `T` also grows far more slowly in such an outage. [Decision 114](../../decisions/114-a-term-opens-on-a-quorum.md) has the options.

## The test
`next_halts::the_chain_goes_on_once_an_honest_winner_follows_a_long_outage`, in the simulator, failed before. The same plan with plain abstainers recovers.
