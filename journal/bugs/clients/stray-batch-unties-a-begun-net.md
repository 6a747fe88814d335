# A stray batch had the client untie a whole net, if its cycle had begun

**State:** mended
**Cost:** one more read before a net is untied

## How it showed

An independent test of the clients found it by reading. A batch that was signed outside a `Venue` took one slice's nonce, and the other slices were then paid apart.

## The cause

The leaf named this cycle as the id's, so the client took the used nonce for a slice that another machine had paid.

## The fix

It fetches the batch that took the nonce. If that is no part of a cycle, the answer is `stranded`, and the client unties nothing.

The first test put the stray on a middle slice, and the last slice was still paid. That was [a bug of the ledger's rule](stray-batch-splits-a-net.md).

## The test

`a_stray_batch_does_not_untie_the_net_of_a_cycle_that_has_begun`, in `crates/node/tests/api`.
