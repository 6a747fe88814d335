# A client keeps a panel of validators

**State:** in force
**Area:** clients
**Decision:** Among more than 24 validators, a client stays connected to a sample of about 24 that is stratified by distance. It only knocks at the rest. Large cycles and outages widen the panel for five minutes.
**Cost:** A venue's first large cycle waits two round trips more if its own region is dark. A first read of the present dials 75 validators. An idle client finds a dark region in seconds, and not in one.

## The problem
Every client [kept and checked a connection to every validator](076-quiet-validators.md). At 2,000 venues that is 300,000 connections, and [an idle client took 15 ms of CPU a second](../measurements/what-an-idle-client-costs.md). The connections did four jobs:

| Job | Now |
| --- | --- |
| Find the nearest validators | A knock: a socket is opened and closed, with no handshake. |
| Have a warm way past dark or lying ones | The panel has members at every distance. |
| Renew the lease on the epoch | [One member canvasses.](701-a-validator-canvasses-for-its-callers.md) |
| Show a witness to a validator that starts | The panel, and everyone after an outage. See below. |

## The options
Only the last was built. The others lost by argument.

| Option | Verdict |
| --- | --- |
| Keep every connection, and check less | It saves CPU, but no handshake, memory or descriptor. A start still costs 150 handshakes. |
| Dial on demand, and close when idle | A cycle that meets a dark region pays two far round trips more for each try. |
| The nearest few, and everyone as soon as one is late | Lateness is what a burst causes, so that is [the storm](600-a-budget-for-dials.md) again. |
| 24 by lot | One venue in 30 has nobody in its own region. |
| **24 by lot within each distance** | The rules that choose standbys by rank work on it unchanged. |

The first panel is drawn by lot, so that a first cycle already has far standbys. Knocks then add the nearest. A member that fails, lies or is suspected gets a substitute that is as near, at most one in two seconds.

## Witnesses
The promise is that a receipt which each image is shown before it signs is never contradicted. The manual adds that our clients post it on each new connection. Both hold as they did. What an idle client does unasked was never promised, but it should not get worse:

- **If most of the panel's connections end, the panel becomes everyone.** That is the manual's case, in which images start after an outage. Each is then dialled and shown the witness as before. Slowness ends no connection, so it cannot set this off.
- **A member that is down is never dropped,** and is checked in every lap of 15 s, as before. So it is shown the witness when it returns.
- **One honest image is enough,** since a validator that is shown a witness at its start [passes it on](085-witnesses-and-ripe-checkpoints.md), and images that fork must reach each other.
- A fork needs 52 honest images of 150, beside 49 liars. A panel misses them all with a chance under `(98/150)^24`, or 1 in 27,000, for each client that holds the receipt. If they include any whole region it cannot miss, unless another is equally far.

That last chance is the one thing that is weaker. It needs a third of the committee to be restored at once, cut off from all the rest, and helped by every liar. A client never won that race for certain either, since a start may sign after 2 s and a dial may wait for 4.

A client says `forked` once `f + 1` validators have. So the panel also becomes everyone if a quarter of it says that.

## The gateway
Its health check read the present every ten seconds, from 99 validators, which would have kept all those connections. A payment needs no such read. The check now takes one validator's header, if it is stamped later than this machine's clock, and later than the last true present by as long as has passed. It reads the present every ten minutes, and after any check that fails, so a stall costs it 75 dials once. A gateway that only reads still reads the present each time, since that is its job. So beside a slow clock a liar gains the half second by which that present was old.

## Wrong guesses
- **We thought that the panel's sweep made the slower rotation harmless.** In the simulator the p99 of `dark-regions` rose by 50 to 330 ms. Nearly every venue in a dark region now met it with a cycle, where the rotation had warned most in 0.3 s. A client that is working now checks one of its three nearest every 300 ms.
- **We expected signatures to be most of what an idle client still cost.** They were a sixth, and checks the rest. An idle client now checks a member that is up in one lap of three.
- **In an overloaded run every client ended up connected to everyone.** Busy members ranked behind validators that had never been tried, and canvassers were given up after 2 s. Now the panel stays first while most of it is late or busy, and the waits grow with the median lateness.

## What is left
- A read of the present needs `f + 1` validators' words, and asks 99. A canvass could carry those too.
- A start still knocks at every validator twice.
- A chain of protocol 12 has no canvass, so its clients keep every connection, and save only checks.
