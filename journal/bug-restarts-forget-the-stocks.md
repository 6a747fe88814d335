# A restart in a stall gives the liars new stocks of twins

**State:** open
**Cost:** none

## How it showed
In a script with one real validator among seven, in a stall. Two liars had it accept 469 twins each, and then no more. After a restart it accepted 468 more of each.

By arithmetic that is 90 MB for each restart at 150 validators, beyond [the limits on memory](../docs/operations.md#memory). It is freed when those rounds are collected. Liars cannot cause the restart.

## The cause
The log does not say who sent a twin. So those that it brings back are held, and count against no [stock](../docs/protocol.md#bounded-history).

## The fix
None has been tried. The log should name the sender beside each twin, which changes the data folder's format.
Charging a twin to its author is not enough, since liars can send each other's. Charging it to every peer would fill the honest ones' stocks, and that is a halt.

## The test
`endorsing::a_restart_gives_liars_no_new_stocks` is expected to fail.
