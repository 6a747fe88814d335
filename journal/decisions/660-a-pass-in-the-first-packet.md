# A pass in the first packet

**State:** in force
**Area:** api
**Decision:** A client puts a MAC among the ALPN names of its TLS hello, under a secret that its key shares with the validator's. The connection then has a member's place for its handshake. A key that the charter lacks adds its sealed papers, which a worker checks under a budget.
**Cost:** One key exchange for each dial, and one for each venue at a validator's start. Handshakes with a pass have their own thousand a second, and forged papers can keep one worker busy with 4,000 checks a second. Whoever watches the wire can tell that two connections to one validator have the same key.

## The problem
Until its handshake ended, a venue at a new address looked like [a flood](../bugs/api/S5-floods-from-many-addresses.md), and 500 fresh addresses a second kept it out. Old clients and old validators must work with new ones, and a key may be in an HSM that only signs.

## The options
Only the last was built. The others lost by argument.

| Option | Verdict |
| --- | --- |
| More places, or a faster line | It only raises the flood's number. |
| A signature in the hello | It suits every key. But a forged one costs as much to refuse as a good one, and the wire would show which venue calls. |
| A ticket from an earlier connection | It is cheap, but a process that has just started at a new site has none. |
| A proof of work | A flood has more processors than a venue. |
| **A MAC under X25519 of the two keys** | Chosen. It needs no earlier contact, no clock and nothing on disk. A forged one costs a look-up. |

The Ed25519 keys serve for X25519 too, as other systems' do. The shared point is hashed with the chain id, and never leaves either end.

ALPN is the one part of a hello that our TLS library lets a client fill, and that every server ignores if it also finds `h2`. The validator looks for the pass's mark in the unread bytes, so no TLS state exists before a caller has a place.

## Keys that the charter lacks
An HSM's deputy and a read key are not known beforehand. Their pass has the key, and its papers sealed under the same secret. That takes an exchange and a signature or two to check. So it is checked only if the caller still waits after 50 ms, off the API's thread, while the caller also keeps its place among strangers.

Left to try: a validator could remember the read keys that it has met. An HSM's signatures are deterministic, so one could seed a lasting key for passes, which validators would learn at the first contact. Both need forgetting when a venue's key is replaced.

## Copies
A hello is not encrypted, and the library gives no way to bind a name to its key share. So each pass has a stamp, and a validator takes it once, if it is among its member's 32 highest. A copy then buys at most one connection, and one more after each restart or change of epoch. A stamp from a wrong clock can make that member's other passes worthless until then, which leaves them as they were before.

Saving addresses alone would do nothing for a standby site, which is when a venue most needs to get in.
