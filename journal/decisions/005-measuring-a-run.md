# Measuring a run

**State:** in force
**Area:** tools
**Decision:** The lab times and checks a run from outside the validators, and averages their costs over the time for which each was up.
**Cost:** The lab shares its cores with the validators. The other options were weighed on paper only.

## The problem
The lab shares 32 cores with 150 validators, must not flatter them, and must check all that they
say. The options below were weighed on paper; only the chosen ones were built. Figures are my own.

## The mean validator
In `crash` a third of the validators are dead for two thirds of the timed part. Dividing their total
CPU by 150 would take 22% off the figure. Counting only those that are up throughout leaves nobody
when all are restarted. So every amount is kept with the time for which its process ran, and the
mean is the sum of amounts over the sum of times. Liars are left out, since a silent one is cheap
and a flooding one is not the product.

## Traffic
Linux keeps no count of bytes sent for a process: `/proc/PID/io` leaves out `send`. The loopback's
total mixes in the venues and everything else on the machine. The node's own counter is the
measured thing's own word. So the lab borrows each socket with `pidfd_getfd` and reads `TCP_INFO`,
every 10 s. What a connection sent between the last scan and its closing is missed.

The links have since moved to UDP, for which Linux counts nothing by socket. So their share is now
the node's own counter after all, and only the API's is read from the kernel.

## Replay during the run, not after
The plan was to do the heavy checks afterwards. But validators prune, and at 150 on one disk each
can keep only a few hundred megabytes. Spooling the log to a file would do, at the price of more
disk and a slower end. Replaying as it comes turned out to be cheap: with 10 validators at 40,000
tx/s the whole lab, 60 venues included, used 0.16 cores (`generate standard --validators 10
--seconds 15`, busy machine). It is also the stronger check. The log is in hand before anyone is
killed, so what they serve afterwards must chain on to it.

A read can arrive after the replay has passed its height. Reads are therefore of 33 accounts, the
busiest in a sample of the trace, whose whole history the replay keeps.

## Leaving nothing behind
`PR_SET_PDEATHSIG` was the first idea. It fires when the *thread* that started the child ends, needs
`unsafe`, and makes the standard library fork a process that holds the trace and a whole state,
where it would otherwise spawn. It also deletes nothing. Instead validators join the process group
of a one-line shell that waits on a pipe and then kills the group, and a second deletes the folder.
The first real test was unplanned: the kernel killed the lab for lack of memory
([copies after a stall](003-copies-after-a-stall.md)), and neither a process nor any data was left.

## One path for one machine and for many
Each machine ends with a record that grows with lines and seconds, not with transactions, and the
report is always made by merging records. A run on one machine merges one. So the code that reports
on real machines is exercised by every test.

## What it does not see
- Reads are samples. A validator that goes backwards and forwards again between two escapes, which
  is why one that is coming back is read ten times a second.
- A commit without a quorum is noticed through a receipt, a read or the log. One that no validator
  shows before the heal is not.
- The replay uses the project's own serial reference, so a misreading of the rules that both
  executors share would pass.

## A wrong guess about ports
Each network first claimed a block of ports with room for the largest committee, which left 43
blocks. Two process tests once failed at their start while the machine was busy, and their output
was lost. Starting 54 runs together reproduced a failure of that shape: 13 found no block. Blocks
now hold 15 validators and a large network takes several, and all 54 start. The range also moved
clear of the ports that the API's tests take. That either was the cause is likely, not shown.
