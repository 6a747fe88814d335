# Validators that had been cut off helped liars to settle an old draft

**State:** mended
**Cost:** protocol and format change: up to three more bytes in the acknowledgement of a draft; availability: a draft needs `n − f` validators that acknowledge it, where `f + 2` could be enough, so liars and one far validator keep it out; speed: a draft waits for those, drafts and plain batches take turns at a carrier, and liars that carry a draft can have suspects cited and echoed at any size of committee (up to 52 ms more at the median, at 7 and 13 validators; larger ones were not measured)

## How it showed
In memory. A quorum's clocks were 100 s fast, and were put right in a stall that lasted until they reached the chain's time. In each of three cases liars then had a draft commit that was over 100 s old, and long past its life.

1. Two validators of seven, with right clocks, were cut off from before the time went ahead, for fewer than 32 rounds. They saw an ordinary stall.
2. They were cut off for longer, and then two of the three that knew of the loss were.
3. Nobody was cut off, but the stall came before any honest validator had certified a height that was ahead. A liar could have, with one honest signature.

## The cause
Only [monotonic clocks](A7-clock-jump.md#a-draft-that-was-signed-before-the-time-stuck) know of such a loss. But `f` liars and any two others could have a parcel ordered, and those two need not have seen the time before the stall.
A validator also counted from when it held a height's certificate, which may be long after a liar did.

## The fix
| Option | Why not |
| --- | --- |
| Hold drafts back after every stall | Liars can make stalls. |
| Hold them back for 16 heights after 32 skipped rounds | That was the rule. Cases 1 and 2 pass on either side of it, and it is gone. |
| Every parcel needs a quorum | Every payment would wait for the furthest validators. |
| **A parcel with a draft needs a quorum, and validators count from the stamps** | Taken. |

- A parcel's id says whether it holds a co-signed batch, and such a parcel is ordered only on a quorum's acknowledgements. Each validator takes the id from the parcel, so a false one gets at most `f`.
- Whenever a validator signs, it notes the latest time that `f + 1` have stamped in its graph. No height that it helps to commit can be later. Its running time counts from there.
- The quorum that committed the height of a draft's date, and the quorum that acknowledges the draft, share an honest **witness**. It saw that time before the draft could exist. So it acknowledges only within 2 s of the draft's life, by a clock that nobody sets.
- An acknowledgement of an overdue draft waits until the chain's time has passed it, or a standstill has ended it. Before, one with a late stamp was given as harmless, but it would count towards the quorum.

The flag is a spare bit of the weight, so a chain with no drafts has the bytes that it had. As a byte of its own it changed every vertex's digest, and so the drawn leaders. Two of the simulator's tests in `heights_go_on.rs` then failed:
one waited 2.1 s where 2.04 s is allowed, and one had cycles of up to 5.4 s under `spoil`. So those bounds depend on the draw, [as is known](../ordering/C5-waits-over-six-seconds.md).

The honest are a quorum, so they suffice, [unless one is seconds away](far-validator-keeps-drafts-out.md). If liars keep some from being cited, [the remedy for that](../mempool/shunning-keeps-a-batch-out.md) now runs for a draft at any size.
A carrier packs drafts and plain batches apart, by turns, and after a lapse it packs each venue's drafts apart. So a draft that is held back holds up no other venue's for more than one lapse.
A lapse still narrows that carrier's window, and a draft may pass a plain batch of its own venue, or be passed.

So only witnesses need remember, and a process that starts again [does](starts-end-good-drafts.md#the-fix). Standstills and reports of lost time stay. A whole quorum can forget in a boot, and without a standstill validators would disagree about old dates for ever.

[An independent check](../../reviews/attacking-the-witnesses-of-a-draft.md) attacked this, and measured it.

## The test
In `crates/validator/tests/validator`, case 1 is `two_that_were_cut_off_for_a_few_rounds_do_not_help_liars_to_an_old_draft` in `drafts.rs`. `drafts/quorum.rs` has cases 2 and 3, a false id, a witness that starts again, and progress.
The quorum, the stamps, the note, packing apart and the echoes were each switched off in turn, and each time one of these tests or more failed.
The simulator found no violation in 300 seeds at 4 to 16 validators, nor in 520 with the flag as a byte of its own. Its starts keep no note, and it does not judge a draft's age.
`shunning.rs` has `a_draft_is_ordered_although_some_who_acknowledge_it_cannot_be_cited`.

## What is left
A witness whose machine starts again during the stall knows nothing. [One that starts later has its note](a-boot-forgets-a-known-loss.md). That stays under [A7](A7-clock-jump.md#what-is-left). Take seven validators, of which 0 has just been booted, 1 and 2 are silent, and 3 and 4 missed the last heights. Those three honest ones cannot tell these apart:

| What is true | So they must |
| --- | --- |
| All clocks are right. The chain stalled for 100 s, and made those heights a moment ago. 1 and 2 have since died, and nobody lies. | acknowledge a draft of that last height's date, or [progress](../../../docs/promises.md) is broken. |
| The clocks of 0, 1 and 2 were 100 s fast when those heights were made, and the stall came after them. 1 and 2 are cut off, and 5 and 6 lie. | not acknowledge it. |

If 0, 1 and 2 were also booted just before those heights, none of them saw a leap, and every disk and clock is the same in both. We keep progress, since the first takes only a boot beside `f` dead.
