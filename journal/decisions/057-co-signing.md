# Co-signing without trust

**State:** partly superseded by [062](062-a-signed-trade-is-an-option.md) and [080](080-paying-once-by-number.md)
**Area:** clients
**Decision:** The drafter signs first, and a cosigner reviews and records what it signs, with no network needed.
**Cost:** The choices were reasoned and tested, and not measured.

## The problem
The ledger lets several venues sign one batch. That alone is not a way to trade. A venue pays at most once because its
nonces and its journal say so, and **a cosigner has neither**: the batch uses the drafter's nonces, so a drafter who gets two
signatures for one trade is paid twice. And a cosigner must know what it signs, on a machine that may have no network.

These choices were reasoned and tested, not measured. Reviewing a draft still needs no network. Signing one now does, so that
the signature [outlives a lost journal](065-recovering-a-journal.md#a-signature-that-was-never-sent).

## Who signs first
| | |
| --- | --- |
| The drafter last | It holds a complete batch, and can wait until `valid_until` to see how prices move. The cosigner cannot tell who wrote the draft. |
| **The drafter first** | The last cosigner can send the batch at once. A draft proves who wrote it. The drafter can still cancel, by using the nonces, but has to win a race. |

The second row was too hopeful: the drafter can hold the batch all the same. [A later page](062-a-signed-trade-is-an-option.md) has
how, and replaces the limit of ten minutes below.

The digest leaves the signatures out, so a draft is just a batch with blanks for some. It has the same identity and the same
answer all the way round, and the journal's format did not change.

## What the journal refuses
| A drafter tries | The cosigner's journal |
| --- | --- |
| The same trade on other nonces, or one unit more, under the same id | `id_reused` |
| The same nonces with a later time | Wants proof that the first has expired. The draft carries that, so no network is needed. |
| One batch for two equal trades, so that both look settled | Signs a digest under one id only |
| A draft that stays valid for a year | Refuses more than ten minutes |
| The same trade under a second id | **Cannot tell.** The id must come from the cosigner's own books. |

We first thought of making an expired draft final, with a new id for each try. Then nothing would stop a new id from being
signed before the proof was in.

## Two things that are not symmetric
**An expired draft is finished for a cosigner, and not for its drafter.** The drafter's nonces are still a gap, and a venue
with 4,096 runs can commit nothing more. So a counterparty that merely ignored enough drafts could stop it. The draft stays
in `unfinished` until it is renewed or withdrawn, and `withdraw` fills the gap. A cosigner has no gap, and a drafter that
never comes back must not leave it an open item, so its id is finished, and is the only kind that can be opened again.

**Waiting is out of turn.** Our first version held the id's lock while it waited for another signer, so a program that resumed
its unfinished ids at start would have blocked the very call that brought the signature. Without the lock, a draft can be
renewed and paid during the wait, and the waiter then sees its batch "superseded", by its own trade. So it looks at the journal
again before it answers. `one_who_waits_on_a_draft_that_is_renewed_is_told_of_its_payment` fails without that.

## Plain words
A batch names accounts by number, and whose they are is in the state. The genesis does not know accounts that were opened later,
or any at all if it names a file. So a draft carries a proved read of each, of which only the asset and the keeper are used, since
those never change. A drafter can leave a proof out, and the debit then reads `YOU MAY PAY`. So does a debit of a venue that does
not sign, since it may rest on the reader's mandate.

The file is binary, so that nobody reads it in an editor and believes what is not signed. `sign` takes the digest that `review`
showed, so the file cannot be swapped in between.
