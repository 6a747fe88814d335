# Leaders that went dark just before their turns stalled the chain for a round each

**State:** mended
**Cost:** protocol: a round of the rotation has `f + 1` slots, and not one

## How it showed
While trying other schedules for [B3](B3-liars-lead-every-third-round.md). The leader set and the next leaders of the rotation, `f` in all, fell silent together. Nobody lied, so an attacker need only cut
them off, and the order is public for two minutes. In the simulator a cycle waited 26 s at 64 validators. By arithmetic it is about 90 s at 150.

## The cause
A round of the rotation had one slot, so each silent leader cost a round. From the 13th on those rounds go in [lockstep](../../../docs/design/protocol.md), and take up to 2.9 s.

## The fix
The next `f` in the order are the round's backups, so one of its leaders is honest. The commit rule already ranks a round's slots, and is unchanged. The same case now takes 2.3 s, and 2.5 s at 100 validators.

A leader of the rotation that is a suspect is now passed over for its backup, as a primary is, unless its anchor is public. So the liars of `cordon`, which were idle until their turns, stalled the chain
for 4.6 s and not 56 s. That is no defence. They now sign in every third round, and stall it for as long as before.

## The test
`cordoned::leaders_that_all_go_dark_just_before_their_turns_keep_no_cycle_waiting_for_long` is that case, and fails with one slot.
