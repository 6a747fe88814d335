# A budget for dials, and trials for silent connections

**State:** in force
**Area:** clients
**Decision:** A late health check keeps its connection. A client replaces one silent connection at a time, and more only if the new one answers promptly. Each link has an equal part of the client's budget for dials.
**Cost:** A validator that returns is dialled up to 4 s later. A dead connection that no trial reaches is kept for 15 to 30 s.

## The problem
[A storm of handshakes](../bugs/clients/late-checks-start-a-storm-of-handshakes.md) sustained itself, because a client whose checks failed did many times the work of one whose checks passed. But a connection can really be dead and silent, as when a firewall forgets it, and only a new one shows that.

## When to give a connection up
Only the first two and the last were built.

| Option | Verdict |
| --- | --- |
| After 2 s | The storm. |
| After 15 to 30 s, by lot | It ends the storm, [at full size too](../measurements/why-the-national-auction-collapsed.md). But a venue whose firewall restarts pays nothing for 15 s, where it took 2. |
| After 2 to 30 s, by lot | A pause of 4 s closes 7% of all connections, and among four the first new one comes after 8 s. |
| `TCP_USER_TIMEOUT`, since a busy machine's kernel still acknowledges | It also ends a connection that a validator holds back on purpose. It sees no further than a proxy, and only Linux has it. |
| **One trial in 2 to 4 s, two more for each that is answered promptly, and the rest after 15 to 30 s** | Chosen. Under overload a trial is late too, so it earns none. Behind a new firewall the trials double with each dial. |

At first any trial that was answered within 2 s counted as prompt, and the next ones went at once. So the end of a pause set off a short cascade, just before the late checks were answered. The test's count of dials failed that way in 7 runs of 40, and now fails in none of 200. A trial now has 250 ms beyond its round trips, and the next ones wait as long.

## How to bound dials
| Option | Verdict |
| --- | --- |
| One token bucket for the client | An outage empties it just before all must be dialled: 150 validators would take half a minute. And liars that hang up spend what honest validators' links need. |
| Fail at once during the backoff | The caller is told of a failure that may be over. |
| **An equal part for each link, and the caller waits for it** | Chosen. The longest gap is 25 ms for each validator or 2 ms for each venue, between 0.5 and 4 s. A finished handshake counts eight times, in a backoff of its own, so refused dials do not delay the first that succeeds. |

With jitter, a client of 150 validators that all refuse makes about 53 dials a second. With all well it makes about 40 requests.
