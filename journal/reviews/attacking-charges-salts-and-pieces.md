# Attacking charges, salts, pieces and the inbox

Someone with no part in these four fixes read each against the code, and tried what looked weak, once each. Validators were scripts in memory, or threads of one process.
**One fault was found, and is mended:** [a response could end inside a height](../bugs/catching-up/a-cut-height-looks-like-a-lie.md). Nobody else has attacked that fix.

## [Logged charges](../bugs/ordering/restarts-forget-the-stocks.md)
- *Run.* The log was cut after each of six entries around the first refund, and the validator was started twice. The stock was never more than one twin over, and endorsements freed it. This is now a test.
- *Read.* A charge and its refund have their twin's round, so pruning and compaction keep them for as long as they keep the twin. A refund that is lost is made again, from the graph or from peers.
- *Versions, read.* The bytes of the other entries are unchanged, so a folder from 659ad09 opens, and its twins are free. That program does not refuse a newer folder. It passes over the charges,
  and concludes that it has forgotten if one follows its last own vertex. That is safe, but counts as a lost disk.
- The fuzz target `folder` had no seed with a charge, or with words. It has now. No vector pins a charge.

## [Salts](../bugs/disks/an-old-peer-opens-reads.md)
- *Run.* Both honest peers started again after they had answered, and the liar named a new salt in every round. Reads opened within ten rounds of the new challenges. This is now a test.
- *Read.* A liar can change only its own salt. But a peer that is cleared sends its challenge once on each link. If that is dropped, or if the peer answered that it had forgotten, it does not count until its link is made anew.
  That keeps reads shut only while liars keep the validator from being cited, and fewer than `f + 1` of those whom an anchor cites do count.

## [Pieces](../bugs/api/unread-heights-outweigh-the-pool.md)
- *Run.* A venue read a height of 20 MB over TLS, by HTTP/1.1 and HTTP/2. The bytes were right in binary, and all 48 MB of JSON came.
- *Read.* Two readings of a height can differ only in the certificate, which is never cut. Compaction changes no height. The books read through the Rust client, which verifies each height and asks again after a broken response.

## [Parcels in the inbox](../bugs/catching-up/a-busy-validator-fetches-what-it-has.md)
- *Read.* Only a parcel with the wanted digest ends a fetch. After any other, peers are asked in the same step, and the inbox is not searched for it again. Its test has the case of a twin.
