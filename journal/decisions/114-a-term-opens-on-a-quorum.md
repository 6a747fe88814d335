# A term of the next core opens on a quorum, and its timeout is shared

**State:** superseded by [230](230-one-core.md)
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
- A winner that had to fetch a hoarded history lost its term. Everyone now fetches it, and meanwhile times only the commits.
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
| `dark-leader --validators 31 --seconds 12 --seeds 8001..8004`, p99 | 1,406, 1,476 and 1,593 ms | 1,116, 1,241 and 1,140 ms, with other lots |

## Who fell among liars
[A leader had fallen](../measurements/the-next-core-at-its-gate.md) in each of three runs of `liars` on 150 real processes. The lab's report now names each leader and wish.
We ran the same seeds for 40 s on 32 quiet cores, with the old rules and the new in turn. Each run has other keys, and so other lots.

| Seed | Old rules, cycle p50 / p99 in ms | New rules |
| --- | --- | --- |
| 8107 | 1,178 / 2,175 | 1,365 / 2,144 |
| 8108 | 1,285 / 2,075 | 1,246 / 2,131 |
| 8109 | 1,474 / 2,953. A liar fell, on `late_anchor`. | 1,118 / 1,603 |

**No honest leader fell under either, so the earlier falls are not explained.** That machine had waited for its host's CPUs in neighbouring runs. In the crate's tests, pausing everyone
did unseat honest leaders, since silence was the one timer that counted no rounds. It now does: see `a_pause_of_everyone_unseats_no_leader_although_liars_always_wish`.

## Slow rounds after a crash
Beside `f` dead, rounds at 150 take about 117 and 215 ms by turns, which is the usual 165 on average. The slower ones came of a doubt: an honest vertex was missed while links came up, and
the leader then waited `T/12` in each of 64 rounds for a parent that could not come. It no longer waits when only a quorum is up.

## What failed on the way
A second independent attack found four faults within half an hour. Two were in these very mends. Its plots are the tests in `plots.rs`, and the figures are at 64 validators across the world.

| Plot | Before | Mend | After |
| --- | --- | --- | --- |
| We first restarted *every* timer while a proved history was fetched. Liars fed the followers secret proofs. | No height for 12 s with two lying leaders, and 33 s with three | Nothing puts off the commit's timer. | 4.0 and 5.5 s, as without the proofs |
| The bound on a barren chain read the last term's opening, so a winner that had parents early broke its chain. | 5 of 8 honest winners lost | There is no bound until the term opens. | None of 8 |
| Liars made a leader owe slots that few held, and claimed them too, so its first tries went to liars. | 8 of 10 well-placed leaders fell | It fetches each debt when it becomes certain, and asks up to `f + 1` at once when one holds it up. | None of 10, and none of 12 with other holders and more slots |
| Liars gave one secret proof to the winner alone. The others did not know whom to ask for its history. | 7 of 10 honest winners lost | The others take the proof from the first anchor, or sooner if the winner must fetch. Only such a proof spares it. | None of 8 |

We also tried no sparing at all for a history. `lead-hoard` then cost a second term again, in one seed of four.

`after_a_stall_of_any_length_the_chain_has_its_pace_within_ten_seconds` failed with 67 heights of 80, since other lots now seated a far leader. It still doubted two honest validators
after ten minutes of 97% loss. [Decision 107](107-a-round-waits-briefly-for-its-anchor.md) had only capped such doubts. Now none comes of rounds that crawl. The test is unchanged.
