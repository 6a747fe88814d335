# On the least uplink, a cycle is uploaded many times over

**State:** mended
**Cost:** on 2 Mbit/s or less, a large part leaves a dark or slow carrier some seconds later

## How it showed
An independent test of the clients sent 1 MB with `--unordered` and with `--in-parts`, at 0.55 Mbit/s behind a queue of 150 kB. That took 69 to 114 s, and five to eight times the bytes. A whole net took 30 s. Nothing was paid twice.

## The cause
This is from reading, and the share of each part has not been measured. A new client takes its uplink to be wide, and begins the whole cycle towards five validators. It gives that up after a second, but its sockets still send what they have taken. Then the window falls no lower than 2 Mbit/s allows. So a part can be overdue while it is still uploading, and its copy makes both later. Only a net's copies waited for the upload that was under way.

## The fix
Any part that fills the uplink goes to one validator at a time, and [is copied only when its upload stops or is late](../../decisions/275-pings-acknowledge-an-upload.md). Its request no longer times out while it moves, for up to 10 s more. The same 1 MB takes 23 to 28 s, and 1.6 to 1.8 times the bytes.

## The test
`an_unordered_cycle_crosses_the_least_uplink_less_than_three_times`, in `crates/node/tests/node/api/uplink.rs`. `a_censored_cycle_on_the_least_uplink_is_paid_by_its_second_copy` holds the fix in check.
