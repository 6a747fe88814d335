# A lab that says what it knows

**State:** in force
**Area:** tools
**Decision:** The lab reports a violation only when two things that it saw disagree, and otherwise says that it could not check.
**Cost:** A run can end with no verdict.

## Broken, or could not check
In the [internal review](../README.md#reviews) of 4b490fc the lab reported 29 breaches of `one_log`, when it had only failed to
fetch the last heights. It had assumed that a network with a quorum would serve its whole log, so
that whatever lay beyond was lost. With no quorum it assumed the opposite, and passed with a warning.
Both were guesses.

Now a violation needs two things that were seen and disagree. The rest is `unchecked`, and fails the
run with another exit status. Does a chain that loses its last heights get off lightly? If it goes
on, it makes other heights with those numbers, and that is a violation. If it halts, the run fails as
unchecked. It never passes.

A lost machine is the same case. `merge` used to refuse, and the review had to work its figures out by
hand. It now gives them, and names the validators that may have been one fault too many.

## Whose duplicates
`duplicate_share` counts only copies that honest validators carried, or liars could set it at will.

| Way to count | Trouble |
| --- | --- |
| From the log | A height does not name its carriers, and should not grow for the lab's sake. |
| Each validator counts its own | The 49 that a run kills take their counts with them. |
| **Each counts everyone's, in the heights that it orders** | One number for each validator in `/v1/status`. |

The committed transactions are counted over the same heights, so a validator that missed some does
not bend the share.

## The disk
The lab gave each validator a share of the free disk as `retention_mb`, and took that for a bound. It
was none: nothing is pruned before a checkpoint, and a run of 70 s has no checkpoint. The export was
not counted at all.

A run now forecasts its log from the trace, and makes checkpoints more frequent if that is what it
takes to fit. These are our own runs of `standard` unless said, one each, on a busy machine. The peak
is `du`, sampled three times a second.

| Run | Forecast, MB | Peak, MB |
| --- | --- | --- |
| 7 validators, 2,000,000 accounts, 40,000 tx/s, 30 s | 169 | 162 |
| Its export | 206 | 195 |
| 31 validators, 1,000,000 accounts, 10,000 tx/s, 30 s | 357 | 252 |
| `single-signed`, 4 validators, 2,000 tx/s, 20 s, no delays | 50 | 32 |
| The first for 70 s with `--disk-mb 300`: a checkpoint every 500,000 transactions | 294 | 260 |

It is high where the machine slowed the rounds, and where start-up took less than the 15 s allowed.
Liars who stuff the log are not forecast. If they fill the disk, the run is unchecked.

Keeping the least history by default would need less disk still, and was not chosen. Checkpoints in
the timed part would change what is measured, and the last check asks validators for old receipts,
which they would no longer hold. `--disk-mb` makes that trade for whoever wants it.

A restart on a machine with a load of over 100 found one more fault, in the lab: it started validators
while the killed ones still held their folders' locks. It now waits for them.

## Tests that notice
The review planted 35 faults, and 24 passed every test. Fourteen whose code the second design keeps
are in `crates/lab/mutants`, and `scripts/mutants.sh` shows each to be caught. Eight of those had
passed before: the timestamp as a maximum, a stale answer to the challenge, a checkpoint with no
certificate, a forger asked again, history and answers without a budget, another disk format, and a
transaction run six times. That last passed because `max_executions` was assigned from the constant
that its test compared it with. Each execution after the first is now noted where it happens.

The review's search for forks replaced our gentler one, and keeps its assertions. In 400 graphs it
compares 42,575 heights, through 3,988 indirect commits, 4,524 indirect skips and 3,551 jumps to
another view's height. It fails if it ever meets too few of those.
