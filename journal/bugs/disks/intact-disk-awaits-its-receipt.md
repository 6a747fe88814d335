# A validator with an intact disk waited for ever for a receipt that it had helped to commit

**State:** mended
**Cost:** a validator that serves no reads yet may take up to a second to answer `POST /v1/witness`

## How it showed
`check/rest.py images` failed in 11 of 18 runs. Three of four validators commit a payment and are killed at once. Two go back to old images, and all are shown the receipt. The third returns with its disk intact, and answered `awaited`: in 9 runs for good, and so did the others. Only a hand-over brought the height back.

The check was first given a wait before the kill. A review found that this left out the hardest case.

## The cause
A receipt is given before its height is in any log. The intact disk has its own certificate for the anchor, but the commit rule needs a quorum's, and the images had lost theirs. No new round could replace them.

In the other 2 runs it had ordered the height, and answered before it had executed it.

## The fix
At a start or in a stall, a certified header of the next height stands for the missing certificates. The validator takes the closing rule's next height, if that has the header's ordering state. That state names the anchor's slot, and only one vertex of a slot can have a certificate.

Only the next height is taken so. Of several, the header would vouch only for the last one's ordering state, and a wrong earlier one would halt an honest validator.

A starting validator that has ordered the height answers once it has executed it.

Signing a header only after its height is synced would not do. The two signers may be the very two that lose their disks.

## The test
`a_lone_intact_disk_gives_the_height_of_a_receipt_that_it_had_not_logged`, in `crates/validator/tests/validator/witnesses.rs`. `check/rest.py images` is again as it was at `402024df`.
