# Attacking the last fixes for clocks and disks

An independent check of the rules for overdue drafts, the override for lost disks, a convict's reads, and the store's start. All runs are of real validators in memory, or of the store on a simulated disk.

## What broke
Each is mended, and has a test that failed before.

| Attack | What happened | Page |
| --- | --- | --- |
| The override, beside one pruned disk | Wiped archives contradicted its heights. So did other validators, beside one liar. | [A pruned disk](../bugs/disks/the-override-contradicts-a-pruned-disk.md) |
| A failed sync, a start on a full disk that copies on writing, and a power cut | A height was lost that the start had returned. | [A failed call](../bugs/disks/a-failed-call-passes-for-an-answer.md) |
| Fast clocks are put right, and the chain stalls within 40 rounds | A draft of 70 s committed after 90. | [A7](../bugs/time/A7-clock-jump.md#a-draft-that-was-signed-before-the-time-stuck) |

## What held
| Fix | What was run |
| --- | --- |
| Overdue drafts | 150 chains of 1, 4 and 7 validators, some with no pause between rounds. Five times in each, `f` clocks leapt either way by up to three days, the chain froze for up to five minutes, and some or all validators started again. A new draft and a plain batch always committed within 10 s. `only_starts_end_a_good_trade_while_at_most_f_clocks_are_wrong` runs these with `TIMES=50`. |
| A convict's reads, and a start without the override | 150 chains of 4, 5 and 7, each with 14 restarts or changes of links. One validator kept losing some or all of its log, and in half of them was a convict. No header differed, no certified read went back, the chain always resumed, and the chains with no convict had no twins. That script was not kept. |
| A bad sector in `watermark`, or in a last segment of one block | The start stops. The error did not name the segment, and now does. With the segment removed the validator has forgotten, and with the watermark removed it remembers. Both keep their heights. |

By reading only: `f` liars cannot have drafts refused where clocks are right, since both rules need the chain's time to get ahead of a validator's own clock. No fault was found in the fall of the agreed time, or in compacting before pruning.

## What A7 leaves
| Remainder | Verdict |
| --- | --- |
| A quorum's fast clocks, and one slow clock after a stop | The arguments hold. Honest validators see the same in two runs that need opposite answers. |
| A draft of over a minute, and validators that have just caught up | The arguments held only while a draft had no date. [It now has one](../bugs/time/A7-clock-jump.md#a-draft-that-was-signed-before-the-time-stuck), which this check did not see. |
| A draft that was acknowledged in time | The argument holds. |
