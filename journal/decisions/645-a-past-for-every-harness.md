# Every harness can give its chain a past, and the storm judges clients against the verified log

**State:** in force
**Area:** tools
**Decision:** Each harness lives through its past anew, with real decrees. One variable gives that to the existing tests. The storm takes outcomes from the log, and has no ledger of its own.
**Cost:** A past takes 8 to 16 s of real processes. The storm would not notice a wrong outcome that the product's own audit shares.

## The problem
Of 70 bugs that independent tests found in `1e0b66df`, 44 needed a private chain, a decree or hundreds of callers. Nearly all our tests began on an open chain at its genesis. And our own recorded check used none of the product's clients, where the wrong answers were.

## The past
| Option | Verdict |
| --- | --- |
| Save a chain once, and copy it for each test | A validator notices a copied folder, and four that do so never sign again. A seated validator's ports are also in its hand-over. |
| Prepare a folder, and start `localnet` on it | The same trouble with ports, since each start claims the first free block. |
| Seat a new key under the number 0, so that no test needs changing | Numbers would equal seats again, and that confusion is a kind of bug that we are after. |
| Live through it in each test | Chosen. `localnet` has a hidden `--past`, so Rust and three Python suites share one definition. |

The guards found a real chain by its ceremony, so they have a second definition, in commands. Their tests name machines by folder, so the heir has the folder `v0` and the number 9.

An old test brings no key to its reads. In the further runs a test chain therefore lets strangers read as auditors, and the guards add the auditor's key. Venues' own calls take the private paths.

The lab prunes nothing in its past, since it checks every height, and its players cannot change keys, so the venue with a new key is the admitted one. The simulator drops its steady load, whose venues know only the founders.

**Wrong guess:** that most old tests would pass, and the few failures be bugs. In the suites of commands, nearly half name validator 0, count from the genesis, or need an open chain. [The review](../reviews/the-tests-on-a-chain-with-a-past.md) has the counts.

## The storm
The independent test that it comes from had its own decoder and ledger, in 200 dense lines.

| Option | Verdict |
| --- | --- |
| Keep that ledger | A fourth statement of the rules, after the ledger, its model and the Go check. It knew no meters, halts, administrators or restarts, and each new protocol would need it again. |
| Take outcomes from the log, and derive balances, movements and each id's fate from them | Chosen. It still shares nothing with views, statements, books and lookups. |

So its planted faults against certificates, signatures, outcomes and validators' raw reads are gone. The Go check's tests plant those. So is its bound on waits, which would be a timed test.
It cuts links with the Go check's shim, and needs no namespace for each validator.
