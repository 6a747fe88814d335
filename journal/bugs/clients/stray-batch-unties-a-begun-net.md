# A stray batch had the client untie a whole net, if its cycle had begun

**State:** mended
**Cost:** one more read before a net is untied

## How it showed

An independent test of the clients found it by reading. A batch that was signed outside a `Venue` took one slice's nonce, and the other slices were then paid apart.

## The cause

The leaf named this cycle as the id's, so the client took the used nonce for a slice that another machine had paid.

## The fix

It fetches the batch that took the nonce. If that is no part of a cycle, the answer is `stranded`, and the client unties nothing.

The first test put the stray on a middle slice, and the last slice was still paid. That is [the ledger's rule](../../../docs/reference/ledger.md#slices) for a cycle that has begun: it cannot tell the venue's stray batch from the venue's own signing in parts. The manual's third rule forbids such batches.

## The test

`a_stray_batch_does_not_untie_the_net_of_a_cycle_that_has_begun`, in `crates/node/tests/api`.
