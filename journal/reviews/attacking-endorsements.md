# Attacking endorsements

Someone with no part in [the endorsing of twins](../bugs/ordering/liars-grow-the-stocks.md) read [rule 5](../../docs/design/protocol.md) against the code, and wrote liars for what looked weak. They were scripts beside real validators in memory.
**That halted the rounds once,** through the one exception that the argument had allowed. Nobody else has attacked its fix, and nothing was run on real processes.

## What broke
| Fault | Shown at | State |
| --- | --- | --- |
| [A delayed proof lets a liar fill an honest peer's stock](../bugs/ordering/a-delayed-proof-fills-an-honest-stock.md) | 16 validators, with a small stock | Mended |
| [A restart gives the liars new stocks](../bugs/ordering/restarts-forget-the-stocks.md) | One validator among seven | Mended later |

## What held when it was run
Once each.

| Attack | Validators | Result |
| --- | --- | --- |
| Chains of twins that outweigh every stock, vouched to no holder, one, `f` or all. The holders, the victims, both or neither restart from their logs, some twice. Eight variants. | 16 | The heights went on in all |
| 49 liars keep their stocks full of small twins, which sort before those in an honest peer's full stock | One among 150 | The first of those was refunded after **110 s**. The questions took 2.6 MB a second in all, and the longest step 12 ms. |
| Questions and answers about rounds and authors that cannot exist | One among seven | Nothing changed. This is now a test. |

The 110 s are a wait and not a halt: liars can put new twins ahead only as their stocks are freed. It was left. Equal turns for the stocks would start sooner, but then free an honest one at a fiftieth of the pace.

## By reading only
- *Refunds.* Whatever is refunded is in an honest vertex's history, or has been echoed by a quorum. So it is no more than liars could already have made everyone fetch.
- *A restart loses no endorsement.* The log brings back a validator's own history and what it echoed, and peers repeat their vouches on each new link.
- *The cost of a message.* A question or an answer names at most 256 twins, each of which costs a few look-ups. Eight questions of a peer are answered in a second, and no answer is longer than its question.
- *Twins that were sent and dropped* are left out of a peer's answers until one is whole. The asker's next request is about what it has parked, which fits one answer, so they are sent again.

## A weak check
`goes_on_with` in the tests of `stocks` asked for four more heights. After a long stall those can all come from rounds before the attack, and the halt above first passed it. It now asks twice, in every test that uses it.
