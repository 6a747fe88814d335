# The next core never told a laggard to take heights, if nobody could show it a commit

**State:** mended
**Cost:** none

## How it showed
By reading, and then in a script. Of four validators, one sleeps for 10 s. The others change term, and all lose power before the new term commits. Two of them come back, with the sleeper. The chain never commits again.
It was never released, and 3,000 random seeds had not found it.

## The cause
A core logs the proof behind its lock, and no certificate for its commit mark, since that promises nothing. So after everyone has restarted, nobody can show a commit. The core told its host that it was left behind only when
it held such a certificate. The sleeper could not hold the new anchors either, since its peers had dropped the old ones, and its hold was needed.

Our first script passed. In the old term, the sleeper's own lock completes a new certificate.

## The fix
A validator is also left behind when `f + 1` commit marks are far ahead of its own.

## The test
`a_laggard_is_told_to_take_heights_although_nobody_can_show_it_a_commit`, in `crates/ordering/tests/ordering/pace.rs`.
