# What a damaged journal keeps

**State:** in force
**Area:** clients
**Decision:** Store each batch again with its receipt, put one changed byte right, and save every batch and receipt that still verifies.
**Cost:** A journal grows up to twice as fast.

## The problem

A journal may hold the last copy of a receipt. A cycle's batches were one entry and its receipts another, which pointed into the first. So one flipped bit in either cost up to 1,024 receipts. Signings beyond a flaw were dropped too, since the lost entry might be their cut-off.

## The options

| Option | Why, or why not |
| --- | --- |
| Rebuild a lost batch from the repeated cycle | Its digest covers a random 32-bit number and a deadline, which may be the very bytes that were lost. Not built. |
| Answer with a receipt that has no batch | It shows that the nonces were used, and not for what. A different cycle would be called paid. Such a receipt is saved as a file instead. |
| An entry for each batch | It narrows the loss, and does not end it. |
| **Store the batch twice** | The format already allowed it, earlier releases read it, and it deletes code. |
| **Locate one changed byte by the checksum** | It also serves what earlier releases wrote, and entries that have no second copy. |
| **Search a spoilt entry for batches and receipts** | Each carries its own signatures. |

Wider damage looks like one changed byte about once in 2^24 for each byte of the entry, which is nearly always at 30 MB. A wrongly mended batch would then be signed again and paid, so a mended entry counts only if its signatures hold. Entries with no signature are short: for a cut-off the chance is under one in a million.

A signing with a deadline may have lost its cut-off. Taking the deadline for it would withdraw a cycle whose lifetime had merely ended, and ignoring it would pay late. So the copy records the doubt, and the venue must give the cut-off again. That is checked just before sending. A check when the call begins could miss a `--give-up` that reopens the id in between.
