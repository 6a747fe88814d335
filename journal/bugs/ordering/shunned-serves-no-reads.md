# Liars kept a validator that had come back from ever serving reads

**State:** mended
**Cost:** none

## How it showed
In a script with 64 validators and default settings, of which 21 lied. One honest validator was away for 3 s and started again. A minute later it had every height and signed in every round, and it still served no reads.

In every other round one more liar showed a large vertex to it alone, and [so nobody could cite it](../mempool/shunning-keeps-a-batch-out.md). Each of its vertices was collected as soon as the hidden one beneath it was.
Nothing in that needs `n = 3f + 1`, a twin or a slow network.

## The cause
A validator served reads only once a vertex that it had signed since its start was ordered, or a read could go backwards. But the rounds need only a quorum, and nothing promises that an honest validator is ever cited.

## The fix
Once its first new vertex has been collected, another proof will do: a height whose anchor cites `f + 1` vertices that are later than what their authors answered to this start's challenge.

One of those is honest, so the anchor was signed after this start, and its height is later than any that was served before. Every anchor cites `f + 1` honest validators, so the liars need not answer.
That proof rests on at most `f` peers lying, and its own vertex does not. So it comes second. At first [a peer on an old image](../disks/an-old-peer-opens-reads.md) misled it too.

Liars can still keep a validator from being cited. It then cannot lead, and its parcels are ordered all the same.
A challenge that was dropped [is now repeated](../disks/a-dropped-challenge-keeps-reads-shut.md).

## The test
`one_that_comes_back_and_is_never_cited_serves_reads`, in `crates/validator/tests/validator/shunning.rs`, fails without the fix. `one_that_is_never_cited_serves_no_read_that_goes_back` pins the first height at which it may serve.
