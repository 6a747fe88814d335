# A restart in a stall gave the liars new stocks of twins

**State:** mended
**Cost:** the log has a new kind of entry, of about 60 bytes, for each twin and each refund; a restart no longer empties a stock

## How it showed
In a script with one real validator among seven, in a stall. Two liars had it accept 469 twins each, and then no more. After a restart it accepted 468 more of each.

By arithmetic that was 90 MB for each restart at 150 validators, beyond [the limits on memory](../../../docs/operators/running.md). It was freed when those rounds were collected. Liars cannot cause the restart.

## The cause
The log did not say who sent a twin. So those that it brought back were held, and counted against no [stock](../../../docs/design/protocol.md).

## The fix
The log records each charge, ahead of its twin, and each refund. A start repeats them. So the stocks are then as they were at some moment before it, and no rule is new that could fill an honest one.
If damage takes a refund, peers are asked about that twin again. If it takes a charge, that twin is free, as all were before.

Two rules that need no log were rejected. Charging a twin to its author is not enough, since liars can send each other's. Charging it to every peer would fill the honest ones' stocks, and that is a halt.

The folder's version was not raised again, since version 4 has not been released. A folder from before the fix still opens. A program from before it takes the new entries for damage.

## The test
`endorsing::a_restart_gives_liars_no_new_stocks`, which was an expected failure. Beside it are `a_restart_takes_back_no_refund`, `refunds_that_the_log_has_lost_are_asked_for_again` and `a_twin_that_the_log_has_lost_costs_nothing`.
The store's part is `parcels::charges_for_twins_come_back_in_order_until_their_round_is_collected`. No vector pins the new entry, and real processes were not run.
