# A validator canvasses for its callers

**State:** in force
**Area:** clients
**Decision:** From protocol 13 a validator puts its callers' challenges in one Merkle tree, and its peers sign the root. A client of more than 24 validators gets its lease that way, and asks everyone only if that fails while a call waits.
**Cost:** Two messages between validators, and one route. With 2,000 venues each validator makes about 150 signatures a second and checks 100, on its ordering thread. Where over `f` are silent, an unanchored answer can come 5 s later.

## The problem
[A lease](118-a-lease-on-the-newest-epoch.md) needs a quorum's signatures on a fresh challenge, every ten seconds. 2,000 clients so made 54,000 requests a second, and no client could [do without its connections](700-a-client-keeps-a-panel.md).

## The options
Only the last was built.

| Option | Verdict |
| --- | --- |
| Renew only when a call needs it | A venue that pays every 3 s saves nothing. One that wakes dials 101 validators before its first receipt counts. |
| Ask just a quorum, at the last moment | It saves half, and keeps 200,000 connections. |
| A longer lease | The manual promises ten seconds, and old signers wait only that long. |
| A receipt for a new batch shows that the epoch runs | It has `f + 1` signatures, which one retired key and the liars can make. |
| Validators sign the epoch and the time | It trusts the client's clock. |
| Validators call each other's APIs | It needs no new message, but 22,000 more connections, through ports that operators may have closed to each other. |
| **One tree of challenges, as in Roughtime, signed over the links** | Chosen. |

## Why the lease is as strong
The client checks the path from its own challenge to the root, and a quorum's signatures on that root, each made in its newest epoch. Nobody could know the root before the challenge was drawn. So each signature was made after that, exactly as before, and the old argument holds word for word. The lease still runs from the drawing. The signature has the old kind, which a validator would already put on any digest for any caller.

A canvasser can only fail: by silence, an old tree, or too few signatures. The client then asks two more, by lot from its panel. A hidden hand-over means that no quorum signs, so every canvasser fails or shows it.

An answer is let through as `anchored: false` only after the client has asked every validator itself, as before. A failure in the background lets nothing through.

A client no longer hears every validator's hand-overs in each renewal. So it may not learn of a rival hand-over that only a minority holds, while a quorum confirms its own. That was a race before too, since a canvass ended with its first quorum. A client that awaits a `--trust`ed hand-over still asks everyone.

## No storm
A stall fails every canvasser at once, for every client. So the background renewal never turns to everyone by itself. Only a waiting call does, after 2 s, or up to 5 s while all answers are late, and with 20 ms between dials. No receipts come in a stall, and when it ends the canvassers work again.

A validator has one canvass under way. It begins at most four a second, or one if all callers are only renewing. A peer gets eight signatures a second, and each challenge costs its venue 64 KiB of its allowance.

## Links stay at 7
The two messages are sent only in an epoch of protocol 13, which no older program runs. The node answers them itself, as it does a caller's challenge, so the simulator and the liars do not see them. Lying canvassers and false signatures are tested with stand-ins.
