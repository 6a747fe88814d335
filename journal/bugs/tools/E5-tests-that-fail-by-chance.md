# E5: Two checks could fail by chance

**State:** mended
**Cost:** none

## How it showed
A liar's process sometimes exited with 2 at SIGTERM, which broke two runs of an independent check.

`receipts_hold_when_every_machine_with_validators_dies_and_resumes` failed once, and its output was not kept. When every sync is made to take
0.5 s it fails with `the network was not ready at --start-at`. That is the likeliest cause, and the only one that was found.

## The cause
Two of the liar's threads wrote the tally through one draft, so one could rename it from under the other.

The test gave its network a fixed 10 s to start, and a start takes some twenty syncs in a row.

## The fix
The tally is read and written under a lock.

The lab now says at once that the network missed its start. The test then sets up a new one, further ahead. That is before the fault, and
before anything is judged. The run that is judged is as it was, and still may have no warning.

## The test
`two_threads_can_write_the_tally_at_once`, in `crates/adversary/src/process.rs`, and
`a_network_that_misses_its_start_says_so_at_once_and_can_be_set_up_again`, in `crates/lab/tests/processes/machines.rs`.

## Found later
None of these was seen to fail on a commit that was kept.

| Test | What it left to chance | Now |
| --- | --- | --- |
| `a_quiet_venue_is_served…` and `strangers_and_busy_venues…` | A step of over 5 ms of the processor's time made the venue busy. | In these tests a step counts for 0.2 ms at most. |
| `a_venue_moves_to_the_quiet_thread…` | The same, since its 100 requests came at once. | A trial in which the venue stays counts unless a request took over 2 ms, and a new server is then tried. Pauses between them made it [less strict](../../reviews/checking-the-changed-tests.md#the-tests-that-changed-since-6daeed9). |
| `machines::receipts_hold…` | A network that hung at its start was set up again, like a slow one. | A late one must first commit, on five of its seven. A slow one is still set up again, since the lab fixes the time of its start beforehand. |
| `commits_agree_under_collection…`, both | They demand an indirect anchor, which 53 and 56 seeds of 150 had, and the first a skipped one, which 57 had. They played 3 and 12. | Each plays 24 seeds, and the old ones must still show those cases. |
| `a_crash_in_the_middle_of_catching_up_by_heights…` | Its crash fell in the catching up on 4 seeds of 7, and it played 3. | It plays 12, with the same demand of the first 3. |

None of those 300 runs under collection broke a promise. So when a change of schedule made that test fail, it lacked a case, and nothing suggests a bug. Those three are deterministic for any one commit.

Two tests of the lab have failed on a loaded machine, and their output was not kept. Neither failed in 20 runs at a load of 150, so these causes come from reading.

| Test | What it left to chance | Now |
| --- | --- | --- |
| `a_validator_that_stops_unbidden…` | It had about 6 s to search `/proc` twice and for the validator to die, or the run ended first. | The lab is held still until the validator's last thread has ended. |
| `a_network_that_misses_its_start…` | It took a validator for gone once its command line was. A thread that waits for the disk still holds the ports, which the next network needs. | It also waits for the ports. |

Two tests of the API failed in one run of CI at `e43b389`, beside other work that took the load to 400 on 32 cores.

| Test | Why | Now |
| --- | --- | --- |
| `a_venue_that_crashes_resumes_without_paying_twice` | It gave up on a cycle as soon as that was sent, and made the validators honest again. A request that was still on its way then committed, once, where the test had meant it to reach nobody. | They go on sitting on that one cycle until it is resumed. The test also demands that resuming another cycle does not send it. |
| `an_ordered_cycle_commits_in_order_though_it_overflows_the_queue` | It ran out of its 60 s. It needs about 5 s of the processor's time, and takes 11 s. | As it was. Given a fifteenth of one core it takes 49 s, both now and at `6daeed9`, and twelve runs on a half to a fifteenth of the time all passed. So we put it down to starvation. |
