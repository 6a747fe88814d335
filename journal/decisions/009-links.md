# Links between validators

**State:** partly superseded by [041](041-packets-of-our-own.md)
**Area:** links
**Decision:** Links authenticate with the validators' raw keys, the lower number dials, and a full queue ends the link.
**Cost:** Every message has its own allocation.

Nothing here was a close contest, so these are reasons, with the few figures that we took.
`docs/links.md` says what the transport does. This page is from when a link was one TCP connection:
[it no longer is](041-packets-of-our-own.md).

- **Raw keys, not certificates.** The genesis already names every key, so X.509 would add only a
  parser that strangers can reach. The chain id goes in as the ALPN name, which the handshake signs.
- **The lower number dials.** If both dial, a restarted validator is back at once, but crossed
  connections need a tie-break that both sides reach alike. A pause of at most 0.6 s between dials
  does nearly as well with no such state. A dial makes no TLS session until TCP connects, so dead
  peers are cheap. 150 processes with empty ledgers, started together, had their links in 0.5 to
  1.1 s (six starts, our own figures, judged at three of the validators).
- **A full queue ends the link.** Dropping single messages would break the one thing that the
  validator assumes, that a link loses nothing while it is up. On reconnecting it repeats what
  matters.
- **A partition holds messages, and drops none,** for the same reason. The link then dies of
  silence, as a real one would. It follows a timetable by the wall clock, so honest validators in a
  fault test are the real program, on one machine or several, without root.
- **Every message has its own allocation.** Slicing a shared read buffer saves a copy, but a
  300-byte vertex would pin 64 KB for 32 rounds.

## What we got wrong
- The first read budget was an equal share of 512 MB a second: 3.4 MB at 150 validators. An honest
  validator whose vertices are full sends 5 to 10, so it would have been throttled under exactly the
  load that fills them. We found that on paper, before any run did. A share is now at least 12 MB.
- The history thread had its own budgets and queues for each peer, which duplicated the
  validator's. It is now a plain bounded queue.
- The test of a crowd of strangers hung on its first run. Its listener had the standard library's
  backlog of 128 and not the node's 1,024, so once the lobby's rate limit was reached, the test's one
  thread blocked in `connect` and never turned the mesh again. The test now opens its ports with the
  node's own code. Its numbers and its checks are unchanged.
