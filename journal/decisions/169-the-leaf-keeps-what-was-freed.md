# A venue's leaf keeps the nonces that were freed

**State:** superseded by [245](245-the-ledger-never-forgets-an-id.md)
**Area:** clients
**Decision:** From protocol 11, freeing ids moves their used nonces to a list in the venue's leaf. A client demands a
receipt for each such nonce of an id before it uses that id. Where the leaf has no list, it reads the verified log.
**Cost:** Up to 165 KB more in a robbed venue's leaf, which is hashed at each height where it pays. One read of the
old log for each journal, after a freeing under protocol 10.

## The problem

[The search of history](145-a-freed-id-is-looked-up-first.md) could prove a use, and never that there was none. So
[one liar could have an id paid again](../bugs/clients/a-liar-hides-a-freed-payment.md). And with no archive up, every
later id of the venue was `not_held`, even one that nobody had ever used.

## Options

None was measured.

| Option | Why not |
| --- | --- |
| Have the ledger free nothing | A thief can use up every id with 2^20 batches, and the manual's steps use its ids again. |
| Have the ledger refuse a cycle that it has paid | It would keep a digest for every id for ever, and an edited file has another digest. |
| Believe "none" only of `f + 1` | A large chain has three archives, so every venue would pass `--trust-free-from`. |
| Keep the digest of the old leaf, or prove it at the base | Somebody must then store the leaf itself, through lost disks and pruning. That is what the state is for. |
| Put the nonces in the hand-over | A decree's hand-over is derived without the state, and a private chain would show them. |
| Always read the log | It is exact, but costs the whole history, and needs an archive. |
| Keep them in the leaf | Chosen, with the log for what the leaf lacks. |

## The rules

Each freeing has its own list. One merged list could not show that an id was used in two series, so a liar could
give the thief's receipt and hide the venue's. The lists are bounded together. Dropping the oldest costs time and no
safety, since the log then answers.

A leaf with no list has the bytes that it had, so nothing of protocol 10 moves. The first try kept a list in the hand-over
that begins protocol 11, but a released vector pins that very state, so the ended epoch decides. What counts as the venue's own use is
[as before](145-a-freed-id-is-looked-up-first.md#the-rules).

## Successors

A successor has no old receipts, so nothing there can tell a thief's use of a freed id from the venue's. Carrying the
lists over would change `used_before` to `not_held`, and no more, for a new format of the genesis. So such ids are
exported as used. The venue reads `used_before`, which is true and claims no payment, and checks the old chain.

If a successor frees ids that its genesis carried over, the leaf shows them, and they are `not_held`. Under protocol 10
neither its leaf nor its log does, and a client cannot tell a successor from any other chain that began with a file of
accounts. There every freed id that the log does not show is `not_held`, until the venue passes `--trust-free-from`.
