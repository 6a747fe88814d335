# C3: A restarted validator fetched rounds from each near liar in turn

**State:** mended
**Cost:** every other request for whole rounds goes to a peer that may be far away

## How it showed
In the simulator at 55 validators, the 18 nearest peers of one that restarted each answered after 560 ms, with one round (`dribble`). It was current after 9.0 s, and the chain waited for it.

## The cause
It asked the nearest peer that it had not yet asked, and took any gain for success. Liars can be the nearest, or seem so.

## The fix
Only every other request goes to the nearest. The rest, and any that follows a failure, go to a peer that is drawn by lot. The rounds that it lacks are also [a fixed gap](B8-catching-up.md) now.

## The test
`returning::whole_rounds_are_not_sought_from_each_liar_in_turn`, in the simulator. Its limit of 7.6 s is worked out in its comment. It takes 4.5 s, and 11.2 s with this fix and that of B8 switched off.
`asking::whole_rounds_are_asked_by_turns…` replaces a test that pinned the old order.
