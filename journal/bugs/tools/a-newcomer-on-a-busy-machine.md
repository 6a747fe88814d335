# On a busy machine, the lab said that a newcomer did not get in

**State:** mended
**Cost:** a validator that is slow for every caller, or slow to restart, no longer counts as turning newcomers away

## How it showed
`views_stay_whole_through_a_crash_and_a_snoop_learns_nothing` failed once under load, and passed unchanged. With six at once on one core it failed 60 times of 60, always on the warning that a newcomer had no height in 3 s, and never on a leak.

## The cause
It was a timed test in disguise. Whenever a scenario has a pest, the lab sends visitors, and gave each 3 s of the wall clock to connect and read a height. Tests allow no warning.

## The fix
After its 3 s, a visitor is given as long as the same validator takes over 20 reads by a client that is already in, or a minute. On an idle machine that adds milliseconds. It tries again after the library's own timeout. A validator that has just restarted is visited once it serves that client.

So a flood that starves every caller turns nobody away. The report therefore counts visits over 3 s, and has a target of none for those with a key. No test asserts that, since it would be timed.

**A first attempt failed.** It gave a visitor 15 heights beside its 3 s, on the guess that a machine which starves a caller starves the chain too. Six of six runs on one core still failed: heights went on while every read took seconds.

## The test
The same test, whose visitors are thus more patient, six at once on one core. It passed 12 times of 12. Without the second try after a timeout, it passed 4 of 6.
