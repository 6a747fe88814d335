# An hour as a curious venue

An independent check acted as one venue of [a private chain](../../docs/design/privacy.md), from **22:58 UTC on 8 January 2027 to 00:00**. It read the code for gaps, and tried them on four real
validators on loopback. The programs were built at 22:22, so **it ran none of the mends.** Its scripts are not in the repository.

**The venue did learn more than the manual listed, and one liar made a statement omit a line.** Once strangers were shut out, no route gave the body or the reference of a trade that moved none of the venue's accounts.

## What broke

| | Finding | How it was shown | State when this was written |
| --- | --- | --- | --- |
| 1 | **One liar hides lines** from `statement --follow` and the gateway's events. | A mock before one validator sent true, whole heights in place of views. The client asked which accounts were its own, and kept the answer. A payment to an account that was opened later in that page never showed. The books had it. | A mend was written. |
| 2 | **A chain that is set up by the manual is open to strangers.** | After `genesis assemble --test --private` and `setup`, a venue left out its key and printed another's statement. `strangers_may_read = false` stopped that. | Open. The manual now gives that step. |
| 3 | **A lapsed or voided pledge still shows the balance.** | The former pledgee could not debit the account, but read the exact amount of a later payment to a third venue. | A mend was written. |
| 4 | With `parcels`, **the time of `/v1/answers` tells any venue's used ids.** | Naming 2,000 nonces took 12 to 16 ms for each of 12 used ids, and under 2.5 ms for each of 28 others, on a busy machine. | Open |
| 5 | With `parcels`, **a cosigner can test any of the drafter's ids** until the trade's deadline. | Nothing holds a parcel's `last_nonce` to its batches, and validators ignore a parcel whose `last_nonce` is used. The cosigner sent the trade in 12 parcels, and the headers' `order` showed which were ordered. All 12 answers were right. | Open |
| 6 | With `parcels`, a cosigner finds an id that the drafter used in the trade's height. | `/v1/answers` gives the trade's receipt for a range of nonces only if no lower one was used in that height. | Open |
| 7 | An auditor that a decree had granted made `audit` and `status` panic. | They read the key inside a runtime. `audit` worked with `--epochs`. | `bc874397` is meant to mend it. |

These smaller leaks were not listed, or were understated:

- `localnet --private` puts every opening balance and keeper in the genesis.
- The genesis has a plain digest of the file of accounts. With three accounts and the supply, guessing gave both other balances in 0.9 s.
- A funder's keeper sees the signer and the reference of each trade that draws on it.
- A line has its position and its index in a `net`, so a payee learnt that 41 trades came before its own.
- A mandate shows the account's restriction, with the venue and the end of a pledge. A draw names the funder.
- An administrator reads the venue's past too. A suspended key also reads headers, epochs, assets and the council's state.
- Until another venue has had a batch, a venue can compute the seed. It then confirmed guesses at its neighbours' leaves in the tree of nonces.
- Asking for another's page took about 30 µs longer if the page had 1,000 runs of profiles than if it had two.
- No command proves a payment from one view. `index --history` on the payee's exported views does, and shows all its other lines too.

## What held

| Tried | Result |
| --- | --- |
| 18 transactions, a `net` of six trades and two reads, aimed at each of 14 accounts that differed in one secret, and then `issue` and `redeem` as the issuer | They told only existence, the asset, a refusal of credits and a meter. |
| A capped mandate, against two funders that both held more than the cap, by `settle`, by a chain of funders and by four nets | The outcomes were equal. |
| 21 paths, some oddly spelt, as a venue, a read key, a stranger and a suspended key | None had another's reference. The auditor's answers did. |
| `Tidewater-Share` as an auditor or another venue, and a delegation with its venue changed | Refused or ignored |
| 26 requests that were open while the chain became private, and four while an auditor was revoked | None got a later trade. |
| Siblings in a proof of nonces, after another venue's batch | All changed, and the guesses failed. |
| A view's size beside four very different batches of others | It was the same. Its path follows the number of batches. |
| A draft's bytes | They had neither the drafter's balance nor its used nonces. |
| Another's true digest at `/v1/answers` | The reply's bytes were those for a false one. |
| 13 forgeries of views: lines dropped, added, swapped and moved, another's view, and heights skipped, swapped and repeated | The statement and the books equalled the honest ones. |
| One bit flipped in each of 117 of a view's 367 bytes after its header | The statement was true each time. |
| An old answer about a page, and another venue's exported history | Refused |
| A stall, a directory with another's account, and a cosigner whose drafter has withdrawn | As the manual says |

The README's first trade and the co-signed trade ran as written with `--private`. With `--no-strangers` too, one `tidewater account` on each page needs `--key`. An auditor was granted and revoked by decree, with finding 7.

**A wrong guess.** Finding 1 was first tried by replaying an old answer, since that read asks for no height. The client raises the floor to what it has verified. No replay was needed.

## Not tried

More than four validators, load, a real lying validator or its questions, the peers' port, the operator's port, and watching packets. Nor a chain that a hand-over made private, a migrated one, re-keying,
PostgreSQL, Python's statements, parcels of several pieces, or timing across a real network.
