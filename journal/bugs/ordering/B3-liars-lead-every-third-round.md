# B3: Liars that led every third round halted the chain

**State:** mended
**Cost:** protocol: the ordering state holds a drawn seed. The graph may hold 294 rounds at 150 validators, and not 192. In a stall every vertex is echoed, and in protocol 11 is 81 bytes longer.

## How it showed
The liars of `cordon` were both primaries and the leaders of every third round of the rotation. They sent nothing but their anchors, each to two honest validators.
In the simulator, at 100 validators, there was no height from 5.8 s to the end of the run at 607 s, and the last round took 102 s.

## The cause
An undecided slot waits for the one three rounds later, so `f` lying leaders cost `3f` rounds. That is inherent in the commit rule. But rounds doubled in length from the 64th
uncertified one, and the graph took none past the 160th. Both numbers are below `3f + 12` at 150. And the rotation was the same on every chain and for all time,
so an attacker could choose whom to corrupt years ahead.

## The fix
- **[Lockstep](../../../docs/design/protocol.md)** replaces the slowing of rounds. It keeps an even pace for a whole rotation, and the graph holds that many more rounds.
- **The rotation is one cycle,** and no longer a new shuffle every `n` rounds. A cycle of `n > 3f` always has three honest leaders in a row, so `n + 2` rounds are enough.
  With the shuffles no number was proved, and the longest stretch that was found was 198 rounds at 150.
- **Its order is drawn** from the digest of the first anchor, and again every 1,024 rounds. Liars that are chosen before a draw lead `k` turns in a row at one place in `3ᵏ`.

The liars of the first case, who were chosen before the draw, now keep a batch waiting for 3.6 s.

What we weighed and left:
- *A draw at every height* changes who leads rounds that are already played, and gives a lying leader a thousand times as many tries.
- *A draw from the timestamp* leaves a leader few choices, but they can be worked out in advance and steered to.
- *The chain's id* adds nothing, since every digest covers it.

## Other schedules that were tried
These were prototypes, on one seed of the simulator with `--scaled` limits. Each figure is the longest cycle, in seconds. Both primaries lie in the first three columns.

| After the scheduled rounds | `cordon`, chosen after the draw, at 31 | With three such turns | Picked at random, 12 seeds: mean, worst | Silent, and about to lead, at 64 |
| --- | ---: | ---: | ---: | ---: |
| One leader in each round | 56 | 14.1 | 4.5, 7.9 | 26 |
| One leader for three rounds in a row | 68 | | | 118 |
| The same, with backups | 36 † | | 4.8, 7.5 | |
| **A leader in each round, with backups** | 56 | 14.1 | 4.5, 7.9 | **2.3** |
| Leaders in every third round only, with backups | 36 † | 14.3 | | |
| The same, with a short pause before that round | 18 † | 12.8 | | 2.9 |

† The attack broke off before every liar had had its turn. In the one run that we traced, the liars had become suspects. A more careful liar would get all `f` turns, so these are no gain.

[Backups were kept](dark-leaders-cost-a-round-each.md). Three rounds in a row gain nothing, since a liar still costs three rounds. The short pause would save about a quarter of each turn. But step 3 of
[the argument](../../../docs/design/protocol.md) needs every honest vertex to be public before the next round, so we left it.

## The test
`the_pause_does_not_double_before_every_validator_has_had_its_turn_to_lead` and `the_rotation_is_drawn_from_the_first_anchor_and_again_every_1024_rounds` fail without their fixes.
`cordoned::liars_that_are_chosen_before_the_draw_do_not_lead_every_third_round` runs the attack at 64 validators, and guards the draw. It passes under the old pacing too, which took about 100 validators to halt.

## The second fix
An attacker that corrupted validators of its choice after a draw still stalled the chain, for 56 to 78 s at 31 validators, 166 s at 64, and 276 s at 100. A lying leader could also try digests for the draw.
In protocol 11, [later rounds are led by lot](../../decisions/175-leaders-by-lot-in-a-stall.md), which nobody can foresee or grind. The same attack now gets 2 to 13 s at 31 validators.
`the_lowest_true_ticket_leads_and_a_lower_false_one_does_not` and `liars_that_are_chosen_after_the_draw_do_not_lead_every_third_round` need it.

## The third fix
Liars that were both primaries still got the first twelve rounds, which took about 8 s. A leader that spoils a slot is now [refused its next ones](../../decisions/490-refusing-a-leader.md), and in 11 seeds at 31 validators `cordon` stopped the heights for 2.2 s at most.

## What is left
Liars can still reach the lots, if enough of the leader set lie or if they spoil honest leaders' slots. They then get a further turn with a chance of one in three, again and again, which is [C5](C5-waits-over-six-seconds.md).
They know their own lots, and can choose when to strike. By calculation, at 150 the best moment in an hour gives 3.9 such turns on average, where a known order gave 8.7.

Two leads were read, and are no bugs. `Pacemaker::overtime` ignores lots, but it is used only outside lockstep, where no round is led by lot. A withdrawn parcel takes no enclosed message with it, since only the round lane encloses.

`liars_that_are_chosen_after_the_draw_keep_no_cycle_waiting_for_long` allows 6 s, and took 8.1 before.
