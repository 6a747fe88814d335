# On a busy machine, the lab said that a newcomer did not get in

**State:** mended
**Cost:** none on an idle machine; where heights are slow, a newcomer may wait longer before the lab warns

## How it showed
`views_stay_whole_through_a_crash_and_a_snoop_learns_nothing` failed once under load, and passed unchanged. With six at once on one core it failed 60 times of 60, always on the warning that a newcomer had no height in 3 s, and never on a leak.

## The cause
It was a timed test in disguise. Whenever a scenario has a pest, the lab sends visitors, and gave each 3 s of the wall clock to connect and read a height. Tests allow no warning.

## The fix
A visitor is given up on once 3 s **and** 15 heights have passed, or after a minute. A machine that starves the visitor starves the chain too. On an idle one 15 heights take under 3 s, so the limit is as it was.

## The test
The same test, unchanged, six at once on one core.
