# Eight venues could keep every new address out, with connections that did nothing

**State:** mended
**Cost:** once remembered addresses hold over half of the strangers' places, they lose connections among themselves

## How it showed
Members proved themselves at 64 addresses, which eight venues and their readers can do. They then held four idle connections from each, with no credential.
An honest venue at a new address got in 0 times of 8. Before [the fix for S5](S5-floods-from-many-addresses.md) it got in 8 times of 8.

## The cause
That fix spares four connections of each remembered address, and did not limit their sum. With all 256 places spared, a newcomer was the one that had the most, and evicted itself.

## The fix
While over half of the connections are spared, the one to go is one of theirs, and nobody waits for it. The same run then let the venue in 8 times of 8.

## The test
`remembered_addresses_leave_room_for_a_new_one`, in `crates/api/src/server/connection_limit.rs`.

## What is left
What S5 leaves. By arithmetic, 17 hostile venues with 257 addresses in all can now evict a venue's only connection from a remembered address before its credential. That took 32 before.
