# Attacking the waits at a start

An independent check of [the wait for a peer's heights](../bugs/disks/images-contradict-a-peer-without-vertices.md) and of [the override's wait for a certificate](../bugs/disks/time-ends-the-wait-for-the-only-disk.md).

## What broke, in memory
- [Liars that echo a lone peer](../bugs/disks/liars-echo-a-lone-peer.md) reopened a fork. Mended.
- [A liar could keep a start from ending](../bugs/disks/new-certificates-stretch-a-start.md). Mended.
- [A liar can drip lost rounds](../bugs/disks/dripped-rounds.md) to delay the override. Open.

## What held
**Restarts on real processes.** The checker's `every-fault` ran at 800 transactions a second, on a busy machine and not with a release build. It kills `f` validators and all, also beside liars, and wipes disks. No promise was broken.

| Validators | | Starts | Until cleared to sign |
| --- | --- | --- | --- |
| 4 | before these fixes | 22 | 0.5 s at most |
| 7 | after them | 41 | under 1 s for 28, 2 to 3 s for 12, and 5.4 s for one while links were cut |

When all seven were killed beside two liars, six waited the whole 2 s, though every peer had answered. The same seed before these fixes also took 2.5 s to resume there.

**The override's steps** in [the operators' guide](../../docs/operators/running.md), on four processes. Its own script passed. Three wiped validators with `wait_for_height` signed nothing for the 15 s that the only disk was away, and logged why.
They went on within about a second of its return, with the last payment kept, and each restarted without the override. With `wait_for_height = 0` they went on without that disk in 2 s.

**The two new messages,** in memory. 9,000 certificates, most of them damaged, caused no panic, with the override or without. 100,000 requests for one in 10 s drew 604 answers, or 180 kB.

## Left, by reading
- A start asked each peer for its certificate once. That [has since been mended](../bugs/catching-up/a-certificate-is-asked-for-once.md).
- No liar on real processes showed a true certificate and held its heights back.
