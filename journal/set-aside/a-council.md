# A council: decrees, charters and hand-overs

## The problem
A review of `68054f5` tried the chain as a consortium would, and everything worked until something had to change. A stolen key was stolen for ever. A new venue,
a new asset or a fix to the protocol each needed a new chain, and on that way a final receipt was lost and an id was paid twice.

We started from a written design: a council that signs decrees offline, a new graph for each epoch, and hand-overs that every verifier follows. It had been modelled and reviewed, and not built.
This page is about the decrees, the ledger and the verifier's rules, and about where we left that design. The rules as they are.

## A decree holds its orders, and not the next charter
The design had a decree carry the whole next charter, so that a verifier need only read it. We worked out both ways on paper, and built only the second.

| Bytes, from the encoding, with names of 12 and addresses of 60 | Whole charter | Orders only |
| --- | ---: | ---: |
| One new venue, among 150 validators and 60 venues | 19,000 | 400 |
| The same among 256 validators and 5,000 venues | 252,000 | 400 |
| 49 of 150 validators replaced | 22,000 | 9,000 |
| The most venues that a chain with a council could have | About 5,000 | 65,536 |

A batch holds 262,144 bytes. So with whole charters, a genesis that the ledger accepts could have had a council that can never change a key.
The log, and a councillor, need the orders anyway, and then a charter beside them is a second truth that someone must compare with the first.

The price is that each verifier applies orders, which is about 30 lines. To keep old verifiers working across upgrades, they refuse only what *cannot* be applied, and leave what is *allowed* to the
ledger. Parameters are numbers by name, so a new version can add one. The largest change there can be, 85 validators with the longest names and addresses, takes less than a quarter of a batch, and a test holds it to that.

## A trusted digest is a pin, not a starting point
The design let a verifier start from a hand-over whose digest it trusts. With orders only, it could not: one hand-over does not give a charter. But validators keep every hand-over, each is about 7 kB,
and each names the one before. So every verifier starts from the genesis, and `--trust` only demands that the list contain that digest. That refuses exactly the same forgeries, with one way of verifying and not two.

## The state changes epoch after the last height, not in it
A decree names the latest hand-over, so the ledger must know that digest. It is the digest of the epoch's last header, which covers the state. So the state at that height cannot hold it.

| Option | Why not |
| --- | --- |
| Name the last *decree* in its place | A trusted digest would then not fix where the epoch ended. A quorum of retired keys could move that, and forge the heights in between. |
| Install the charter in the last height, and the digest before the next | Two steps for every replayer to get right, and a state in between that is of neither epoch. |
| **Do both before the next height** | Chosen. It is one call, `State::follow`, with the header before. A checkpoint at the last height is an ordinary one. |

## All of it is under the state root
Sui once could not close an epoch because restarts had lost some state. Here the charter, the serial, the assets, the suspended venues and every pending decree are one value, whose digest is in the state's summary and whose bytes are a snapshot's last piece.
It is hashed only when a decree passes.

Every pending decree is kept, and not only the newest, because a quorum may already be ready for an older one. So the bound of 64 refuses more, and never drops one.

## What attacking the design found
| Attack or slip | Now |
| --- | --- |
| **`rekey` and `resume` in one decree,** which is how anyone would write it. The design made `resume` act at the next height, and the key a day later. The thief would have had the venue back for that day. | That `resume` waits for the new key. `review` warns of a separate one while a new key is pending. |
| **A thief's mandates outlive its key.** A suspended venue cannot revoke them, and once it is resumed the holder is as quick as it is. | No new rule. The holder is a member too, and [the runbook](../../docs/operators/running.md) suspends it for that moment. |
| A draw on a funder is a debit that no posting names. | It fails as `suspended` too. |
| **Execution checks a decree's signatures on its one thread,** in about 50 µs each. At the weight of an ordinary batch, a venue could have put 20,000 false decrees in a height: a second. | It stops at the first false one, and a batch weighs 4,096 more for each. A full height of them is about 3,500 checks, or 0.2 s, which is what that weight is taken to cost anyway. |
| A suspended venue could put its batches between everyone else's, and cut a block into stretches too short to run in parallel. | They and the decrees are set aside, and their results are put in place afterwards. |
| Once the number of venues can grow, a liar can add empty leaves to a snapshot's manifest. The root stays the same, no piece matches, and honest peers are blamed. | Empty leaves are refused. |
| `/v1/council` needs no credential. A fresh header in each answer would show any stranger the chain's volume, second by second. | The same answer is given until the council's state changes. |
| Memory for balances was reserved for the genesis's venues only. Reserving for every 32-bit number would take 45 GB of address space for each state, and the simulator has hundreds. | It is reserved as before, and moved if it ever fills. |

The design did not say whose `f` bounds the new validators. It is the new committee's, so that those who stay are a quorum of it.

## The cost when nothing changes
Every debit must now ask whether its account's keeper is suspended. The machine was too busy for a clock to show a few percent, so we counted instructions, over 232,439 transactions:

```sh
tidewater-lab generate standard w --validators 4 --accounts 2000000 --rate 40000 --seconds 5
valgrind --tool=callgrind tidewater-lab exec w --threads 1     # read Executor::execute and Executor::root, with what they call
```

| Instructions for a transaction | Commit | Executing | The root |
| --- | --- | ---: | ---: |
| Before | `34ef07c` | 797 | 925 |
| Asked of each debit by mandate, in the loop over the postings | `f91bcea` | 831 | 925 |
| **Asked once for each `settle`, with a second pass while any venue is suspended** | `f91bcea` with the change of `88b491c` | **806** | 925 |

We had guessed that the first way would cost nothing, since it tests only debits by mandate, against a set that is empty. It cost 4%, and the second costs 1%.
We did not measure time, nor the second pass.

## How it is tested
- The ledger's model has the rules a second time, as the document words them. 60 seeds of 40 heights run random decrees, most of them bad, with changes of epoch and restores from snapshots. Every outcome and every kind of order must come up.
  The executor's differential test runs the same decrees. Neither found a difference.
- `vectors/epochs.json` has a chain of three epochs, and 40 true and forged hand-overs and headers.
- 18 planted faults, one for each rule that carries a promise, were all caught at `6aeae4e`: `scripts/mutants.sh decree-replayed suspended-swept hand-over-without-council` runs three of them.

## On real processes
The lab's first run of `epochs-crash` found what the simulator had not. With seven validators, cycles that were sent to a leaver took a second longer than the others.
We traced each request of the slow lines. The leaver refused at once, and four standbys held the batch for 130 to 580 ms, as they should. But none of them carried it for over a second.

A standby that is short of slots for parcels adds a second to its holds, since that is a sign of overload. A new graph has no past rounds, so there every busy carrier is short of slots. That sign is now ignored in a graph's first 16 rounds.

```sh
tidewater-lab generate epochs-crash w --validators 7 --accounts 20000 --rate 1000 --seconds 45 --network internet
tidewater-lab run w --out out     # read change_ratio
```

| `change_ratio`, by the debug build of `03cf81a`, six runs at once on a busy machine | |
| --- | --- |
| Before | 1.36, 1.91, 1.93 |
| **After** | **1.24, 1.19, 1.26** |

We did not measure what that costs a chain that is overloaded when its epoch changes.

## What is left
- A validator that a decree seated cannot sign new addresses. An order for that would be small, but it would begin an epoch.
- Any decree that passes spoils every other that is going round for signatures. That is the price of one serial, and it means that a suspension cannot be signed in advance.
- A decree that passes while an epoch is already closing has the outcome `ok`, and its charter is void. Only `tidewater epochs` shows that.
