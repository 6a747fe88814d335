# A start loads on every core, redoes its log, and links meanwhile

**State:** in force
**Area:** storage
**Decision:** Helpers check a checkpoint's pieces and read the log ahead. Heights that the validator has checked before are redone from their logged outcomes. The links are made, and the heap is warmed, while that goes on.
**Cost:** 15 to 40 MB more at a start. Peers count a validator as linked for up to 5 s before it answers. A start checks the results of only its last 64 heights, and the state root.

## The problem
[One thread did everything in turn](../measurements/where-a-start-goes.md): the checkpoint, the log, the heap, and only then the links. That page also has each change's gain.

## Redoing
Deciding a transfer is most of its cost, and the log has its outcome. So the start moves what that outcome says, by the code with which the executor takes back a wrong guess. Nets, amendments, issuers' batches and decrees still run in full.

**What the full replay protected.** A height from a peer is logged before it is executed. If execution then contradicts it, the validator halts, and must halt at every later start. Our first draft redid every height, and would have taken the contradicted state after a restart. But at most 64 heights are logged and unchecked, so the last 64 of the unbroken run are executed in full. So are heights that an operator has restored, until the validator has run beyond them. A hand-over's tools redo nothing.

An archive's mended heights may be redone without ever having run here. That happens only if it loses the peer's checkpoint that it took above them, whose state it had already believed.

## Linking early
Nothing is answered during the load, so no guard changes. What peers send is kept, since a greeting has a witness and comes only once on a link.

| Option | Verdict |
| --- | --- |
| Only listen early | The kernel ends TCP's handshake, but our own dials and all of TLS still wait. |
| Keep links through any load, and drop what is stale | It needs a rule for each kind of message, and one wrong rule loses a witness. |
| **Keep everything, and close all links after 5 s or 32 MiB** | A long load is then as it was, and the second that it loses is a small part of it. |

We overlooked that [a start which is bound to fail takes the links of its replacement](../bugs/operations/a-failing-start-takes-the-links.md).

## Not built: voting while the log is replayed
It would make the time until a vote independent of the state's size. These stand in its way.

- **Ordering stops 64 heights above the last certified one,** and a validator certifies only what it has given to execution, which queues 64 more. That is 8 to 16 s. Longer needs a validator that logs heights and executes them from the log later.
- **A signer of a hand-over must answer no challenge.** Only the replayed state says that it has signed.
- **Damage is found only by reading.** The validator would have begun from a height that it cannot reach, and would have to start again inside its process.
- The API must stay closed until the council's state is known, so clients could show no witness.

## Other things that were not built
- **More checkpoints.** [They cost terabytes a day](450-checkpoints-by-the-states-size.md).
- **Sorting the movements by account before applying them.** At 250 million accounts over half of the redoing thread's time is waiting for balances, so this is next. Every net, amendment and draw would first have to flush them.

## A wrong guess
We expected hashing to matter. The state root is computed once, and all hashing is under a tenth of a start.
