# A term of the next core opens on a quorum, and its timeout is shared

**State:** on test chains
**Area:** ordering
**Decision:** The lot and every timer run from when a quorum is in the term. Vertices carry their author's `T`, which doubles quickly only while some validator looks slow.
**Cost:** A lying winner has `T/3` from the quorum before it is timed, where it had `T/4` from each validator's own entry. A head has one more byte.

## The problem
[An attack](../reviews/halting-the-next-core.md) found that liars could [lure validators into a term early](../bugs/ordering/early-voters-spoil-a-lot.md), or [wait for one that had restarted](../bugs/ordering/a-restart-forgets-the-timeout.md),
and take their votes. Both have one root: a vote cannot be taken back, and each validator closed the lot by a clock and a `T` of its own.
Sweeps also failed on runs of lying leaders, since `T` doubled for the third, fourth and fifth.

## The lot
Only the last option was built.

| Option | Verdict |
| --- | --- |
| Let a vote move to a lower ticket | It changes the proof of safety and the model. |
| Show the next term's ticket in this one | No wait at all, but liars would learn whom to attack a term ahead. |
| Send the wishes to everyone on entering | 76 heads to 149 peers, from each of 150 validators. |
| Wait `T/6` from a quorum | By arithmetic too short: the winner may need two delays and a round, which is 485 ms across the world. |
| **Follow `f + 1` into a term, and wait `T/3` from a quorum, but only for those who are up** | No new message. After a crash the lot closes with the last ticket, which is sooner than before. |

Reading the new rule as an attacker gave four more changes.
- A winner that entered last could wait `T/2` for parents before it showed its ticket. It now signs first.
- Validators may close the lot `T/3` apart, so the early ones would have wished before the late votes came. All timers now start after that.
- A winner that had to fetch a hoarded history lost its term. Everyone now fetches it, and times the leader only from then.
- Liars could feed a winner secret proofs, one for each fetch. It takes none once it has its parents. No liar in the lab does this.

## The timeout
| Option | Verdict |
| --- | --- |
| Store it | A validator that was away would still be wrong, in either direction. |
| Derive it from the terms since the last commit | All would agree, but each commit would drop `T` to its base, and a far validator would stall the chain anew. |
| Take the median of the others' | Liars could keep the honest split in halves. |
| **Rise to that of `f + 1`** | Liars can keep at most `f` honest validators too high. Those vote as soon as `f + 1` others have, so they spoil nothing. |

[Decision 108](108-ending-a-barren-term-sooner.md) showed that liars can always pose as a slow network. But when nobody even looks slow, a longer `T` only helps liars.
So with no late vertex, `T` doubles after 8 terms, then 32, then 128. It still grows without any evidence, so liveness does not depend on the test.

## Figures
Simulated, by `tidewater-lab measure NAME --preview core --fault-at-s 2`. "Before" is from the attack's pages.

| | Before | After |
| --- | --- | --- |
| `forestall --validators 64 --rate 100 --seconds 4 --seeds 2`, longest cycle | 6.5 s, three terms lost | 2.8 s, one |
| `lead-hoard --validators 64 --rate 100 --seconds 8 --seeds 1` | 3.1 s, two terms lost | 2.4 s, one |
| `lead-stall --validators 31 --rate 200 --seconds 6 --seeds 1..4` | | 1.4 to 1.7 s for one lying leader, and 6.2 s for four |
| `forestall`, the same | | 2.3 to 2.8 s for one, and 8.6 s for four |

## What failed on the way
`after_a_stall_of_any_length_the_chain_has_its_pace_within_ten_seconds` failed with 67 heights of 80, since other lots now seated a far leader. It still doubted two honest validators
after ten minutes of 97% loss. [Decision 107](107-a-round-waits-briefly-for-its-anchor.md) had only capped such doubts. Now none comes of rounds that crawl. The test is unchanged.
