# Attacking rule 7, the growth of waits, and dripped rounds

An independent check of the three fixes in 58d678c. It was short, and used no real processes. [The tests that they changed](checking-the-changed-tests.md#the-tests-that-changed-with-rule-7) were checked too.

## What broke
- [The limit on dripped rounds contradicted receipts](../bugs/disks/a-slow-holder-is-contradicted.md), with no liar. That fix is undone.
- [Old answers got convicts cited](../bugs/ordering/old-answers-get-convicts-cited.md) within `f` faults. Mended.

## Rule 7
By reading, liars alone cannot bring it about. Convicts and those who say that they have forgotten are counted as one set, only a proof convicts, and a peer speaks only for itself. A lost disk that is among the `f` is counted once too.
The rule only chooses parents, so it cannot fork. What liars can do with it beyond `f` faults was not run.

[The model check](../../docs/testing.md) passes, without its deep run. It has rule 7 switched off, so that shows only that the other rules are as they were.

## The growth of waits
[That fix](../bugs/ordering/slow-leaders-earn-a-liar-long-waits.md) held. In the simulator, 144 runs were each made with and without it, at four and seven validators, on two seeds. All were safe, and every batch was answered.
The first four rows have no liar, or `f` that play `silent`, `slow`, `hoard`, `unseat` or `seesaw`, for 300 s. The last two have `hoard`, `split`, `clique`, `cordon`, `outlast` or `drag`, and a storm of 199 s.

| 24 runs each, before → after | A batch's median wait, in the median run | The longest wait | Anchors skipped |
| --- | ---: | ---: | ---: |
| Everything up to 1.5 s late | 4.4 → 4.5 s | 28 → 17 s | 572 → 1,292 |
| Up to 5 s late | 10.2 → 11.0 s | 35 → 39 s | 447 → 698 |
| Hosts up to 3 s apart | 9.3 → 9.2 s | 38 → 38 s | 469 → 574 |
| Up to 8 s apart | 24.2 → 23.6 s | 103 → 111 s | 334 → 394 |
| Up to 5 s late, with the other liars | 10.8 → 11.0 s | 35 → 36 s | 415 → 556 |
| The 30 s after that storm | 0.6 → 0.6 s | 3.7 → 6.8 s | |

So on a slow network more anchors are skipped, and batches wait about as long. In the worst pair of runs on such a network the longest wait doubled, from 8 to 15 s. After the storm one run waited over 6 s, beside `hoard` at seven, where it had waited 1.9 s.
No liar was written against this rule. By reading, waits that stay too short cannot halt the chain, since lockstep's pause grows without them.
