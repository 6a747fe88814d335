# After one false alarm, a peer's stamps revealed no pause for ten minutes

**State:** mended
**Cost:** protocol 11. A parcel with too few timely acknowledgements waits one more round, if the timely parents are no majority either. While peers' clocks leap, the time is asked for up to ten times a second

## How it showed
A review of the changed tests found it admitted in the design. In memory, two validators of seven stamped falsely for a few seconds. Three others were later paused for 3.5 s with their clocks, and a payment then ran at the time from before the pause.

Working out the fix showed a second way, in a written graph of 31. Five paused validators had lagged, and signed three rounds without seeing any later stamp. With ten liars they had a parcel ordered at a time 60 s before it came.

An independent test of the core found a third on real processes, in 3 pauses of 27. A peer's answer came before its stamp, which then did not seem to leap.

## The cause
A leap in any one peer's stamp stopped all signing until the clocks had been read. A liar could have done that in every round, so each peer got one alarm in ten minutes.
And a parent's stamp was trusted because it came after an acknowledgement, although its author need not have heard from anyone since its pause.

## The fix
A leap in a stamp or an answer puts only that peer's vertex in doubt. A validator signs once a majority of all validators are among its parents and free of doubt. The honest suffice for that, so no limit on alarms is needed.

So every honest stamp has been checked against a right one of the round before, or against the clocks. Unless a majority are timely parents, an acknowledgement must therefore precede the parents' parents.

## The test
`a_peer_whose_stamp_once_leapt_in_vain_still_reveals_a_pause`, in `crates/validator/tests/validator/backdating.rs`, and `paused_laggards_and_liars_cannot_backdate_a_parcel`, in `crates/consensus`, each failed before its change.
`liars_whose_stamps_keep_leaping_hold_up_no_round` guards what the limit was for.
