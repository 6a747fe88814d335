# A7: A clock that was fast for a second left the chain's time a year ahead

**State:** partly mended
**Cost:** protocol and links change; availability: the chain waits up to 30 s after a quorum's clocks leap, and beside `f` dead for as long as the others' clocks differ at a start; a signer whose clock is over 2 s slow must reach a moving chain to sign a draft

## How it showed
Two clocks of four were a year fast for two seconds. One of the two stands for a liar. When all were right again the chain's time was still a year ahead, and stood still.
A draft of "at most 10 s" settled after 40.

## The cause
A height's time is a median that `f` liars and one clock can set, and its maximum is kept for ever. The maximum has to stay, or a batch that was proved
expired could commit. So the time must never get ahead, and yet honest validators signed whatever their clocks said.

## The fix
| Option | Why not |
| --- | --- |
| Limit how fast the time may rise | After a stop of a day it lags, and drafts outlive their review. |
| Take a lower rank than the median | Liars then hold the time back, with the same result. |
| Refuse vertices from the future | A round that needs the fast validator's vertex waits for a year. |
| Check the wall clock against the monotonic one | It believes a clock that is wrong from the start, and lags for good after a suspension. |
| **Check it against the monotonic clock, and let only a quorum overrule that** | Taken. |

A validator keeps an **agreed time**, in `crates/validator/src/clock.rs`. It begins at the last height's, and runs on by the monotonic clock. The wall clock is signed only up to 2 s past it.
When the two are far apart, as at most starts, the validator asks its peers.

- The agreed time rises to the latest time that a quorum's clocks have reached. So `f` liars need `f + 1` fast clocks to move it. After a start it rises at once, by a day if need be.
  Later, a leap must first last about as long as it is large, or 30 s, since a shared time source can mislead everybody for a moment.
- If no quorum has leapt, and `f + 1` peers say that it is no later than the agreed time, this clock is the wrong one, and the agreed time is signed.
- Otherwise nothing is signed. Of the three answers "yesterday, today, today", the first may be a liar's after a day's stop, or the only right one beside a liar and a fast clock.
  The wait ends when rounds have stalled for as long as the answers differ. If the later time is the wrong one, the chain's time then stands still for no longer than that.

The test of a day's stop showed a second way past an expiry. The first anchor after a stall may have mostly parents from before it, and so their time, while its history also has
acknowledgements from after it. So `f + 1` of a parcel's acknowledgements must be stamped at most 2 s after the height. Whatever commits was then in an honest validator's hands within 2 s of its expiry.

[An independent check](attacking-the-fixes-for-disks-and-clocks.md) found four bugs in the first form of these rules. Two let a batch commit a day after it had expired, and two stopped a chain with `f` dead validators and no liar.

Where the time is stuck ahead all the same, a new draft would outlive its review. A signer cannot simply refuse a draft that is dated ahead of its own clock, since every draft is to
a slow one, and a machine that is an hour slow must still trade. What tells the two apart is that a stuck time does not move. So if a draft is dated over 2 s ahead, the drafter and each
cosigner take the latest time that `f + 1` validators offer, and sign only if they see a later one within 5 s.

## The test
`crates/validator/tests/validator/clocks.rs`, and `check/attacks/test_stuck_time.py` for the command and the Python package.

## What is left
- If a quorum, liars included, starts with fast clocks or keeps them for over 30 s, the chain's time still goes ahead and stays there. No rule can mend that while time never falls:
  those validators see just what they would after a real stop of a year with `f` others dead, and then the time must follow them at once.
  `the_time_comes_back_after_a_quorum_has_started_with_fast_clocks` is expected to fail.
- A draft that was signed before the time stopped still outlives its review, until a signer withdraws it. So can one whose signer hears only liars and validators that lag from before then.
- A batch that validators took before it expired can still commit after a stall, at a time from before it. Nobody can know that a stall will come between a vertex and its commit.
