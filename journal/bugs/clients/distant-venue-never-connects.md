# A venue with a round trip of 1.6 s never connected

**State:** mended
**Cost:** a validator that stalls a handshake holds a request for up to 5 s more

## How it showed

An independent test of the core delayed a venue's packets by 800 ms each way. Every validator was out of reach.

## The cause

TCP and TLS shared 3 s, a health check gave them 2 s, and the dial counted against the request's own 5 s.

## The fix

Each step of a dial has 5 s, and a request has its time after that. A slow check marks the validator down, but goes
on, and waits for twice the measured round trip.

## The test

`a_venue_whose_round_trip_is_1_6_s_connects_by_tls`, in `crates/node/tests/api`.
