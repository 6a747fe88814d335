# After a restart, co-signed batches that were signed later expired over and over

**State:** mended
**Cost:** that of [a time that heals](../../decisions/097-a-time-that-heals.md)

Batches no longer have dates.
[The ported tests](../../reviews/tests-of-a-time-that-heals.md) show it. The rest of this page is of protocol 9.

## How it showed
In the lab, two or all of four validators started again under a trace with co-signed lines. In three runs those lines waited for 41 or 61 s, even ones that fell due 10 s after the chain had resumed.
One run went for 55.6 s without a receipt, and the lab gives up after 60. Nothing was paid twice, and no answer was false.

## The cause
A standstill [ends every co-signed batch that is dated before it](A7-clock-jump.md#a-draft-that-was-signed-before-the-time-stuck), and one with no date counts as made a minute before it expires.
A `Sender` cannot write a date, since that goes in a part, which would use up an id of each cosigner. It signs for 20 s. So each signing passed for 40 s old, and up to three in a row were ended.

## The fix
It signs such a batch again for the whole minute, so that the date is true. The same three workloads then waited for 21 s at most.

## What is left
The first signing still lasts 20 s, and is ended if a standstill came in the 40 s before it. So is any other client's undated batch of under a minute, though an honest validator took it.
A restart of processes alone [no longer records a standstill](starts-end-good-drafts.md), so this now takes a stuck time or the starts of machines. The lab was not run again since.
A first signing of a minute would spare those, but a batch that is open at the standstill would then wait for 60 s and not 20. A date for batches with no part would change the format. Neither was tried.

## The test
Two tests looked at the date, and went with it. `no_clock_keeps_out_a_batch_whose_sender_has_every_key`, in `crates/node/tests/api/cosigning.rs`, demands the receipt.
