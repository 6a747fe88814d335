# The books never got past a frozen first host

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients froze the first of two hosts. `psql` reached the second after `connect_timeout`, and `index` never did.

## The cause

The driver applies that limit only to the TCP connection, which a frozen server still accepts.

## The fix

Each address is tried in turn, with the limit on its whole handshake.

## The test

`a_frozen_postgresql_is_passed_over_for_the_next_host`.
