# A net did not get through the least documented uplink

**State:** mended
**Cost:** on a thin uplink, [a silent validator can hold up a full `net` batch](silent-validator-holds-a-net.md); a request of one batch has 16 µs more for each byte

## How it showed

An independent test of the fixes saw one slice paid in 200 s at 0.5 Mbit/s, with `--in-parts`, and at `402024df` too. A whole net was never paid.

## The cause

A full slice takes 4.4 s there, and a request had 5. The crowded link also made validators seem down, so the client sent them copies of the same slice, which all ran out of time together.

## The fix

A batch that cannot be cut has time for its bytes. Copies of a `net` that fills the uplink go one at a time, and parts that time out beside each other are admitted again. 100,000 trades now take 138 s, of which their bytes need 120.

## The test

`a_net_gets_through_the_least_uplink`, in `crates/node/tests/api/uplink.rs`.
