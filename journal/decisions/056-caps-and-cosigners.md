# References, cosigners and caps in the ledger

**State:** in force
**Area:** ledger
**Decision:** References, cosigners and caps are encoded so that a batch without them keeps its bytes and digest.
**Cost:** An amendment to a long page of profiles could cost far more than it weighed.

## The problem
The [internal review](../README.md#reviews) of 4b490fc found that a trade between two venues needed an unlimited mandate, with which one could
empty the other's account and its funder, and that a transaction had no name of its venue's own. The new rules were
given to us, and are in [the ledger's document](../../docs/reference/ledger.md). Two things were asked of their encoding and their
execution: a batch that uses none of them keeps its bytes and digest, and `standard` costs no more.

All figures here are our own, from one machine of 32 cores that others were using, at a load of 30 to 70. So where
we could, we counted instructions with callgrind and did not trust a clock.

## Bytes that cost nothing when they are absent
| | Marked by | Why that was free |
| --- | --- | --- |
| A reference | A first byte of 128 plus its length | Kinds of transaction end at 8 |
| Cosigners | A zero where the count of transactions goes | That count is never zero |
| Decimals | `ff` and their number after the asset's name, in the chain id | No UTF-8 text has `ff` |

An `option` for each would have been plainer, and would have changed every digest. Decimals are in the chain id although
no rule reads them: a cosigner reads amounts with them, and two genesis files must not make one draft read as 98.50 and
as 9,850.

**A signature can be wrong in a new place.** A validator that had checked a batch knew it again by its digest and its
last 64 bytes. With cosigners, a liar could have had a batch with a blank cosignature acknowledged by those who had seen
the true one. It is now known by all its signatures, and `unchecked-cosignature.patch` plants the fault. Each
cosignature weighs 512, as a signature does, and a reference weighs its bytes.

## Where a meter is listed
| | A read of the account shows | The longest page, with 60 venues |
| --- | --- | --- |
| Only in the meter's own profile, with an index in memory | Nothing: an unlimited mandate looks like a capped one | 20 KB |
| **In the account's profile too** | Which mandates are capped, and by which meter | 300 KB |

We built only the second, and the sizes are worked out on paper. That a mandate is unlimited is the one thing that its
keeper most needs to see, and the executor's versions of profiles then cover meters with no new code.

Its price is what a hostile venue can make of a long page, which is hashed whole when one profile in it changes:

| One venue, in every block | Transactions | CPU a block, at 3eb5436 | At b41867d |
| --- | ---: | ---: | ---: |
| Changes a mandate in each of 1,000 pages whose neighbours all differ | 1,000 | 24 ms | 21 ms |
| The same in the 16 pages that its quota can fill with meters | 16 | | 16 ms |

```sh
journal/measurements/scripts/costly_amendments.py meters w && tidewater-lab exec w --threads 1 --block 1024   # less `meters-setup`
```

**So an amendment can cost far more than it weighs, and did before:** 21 µs, and now 1 ms, for a weight that stands for
a third of a microsecond. The quota bounds the second for each venue, and a few such venues together could keep execution
busy. This is open. We guessed that the cost was in copying profiles, and hashing a page in place gained nothing (21 and
18 ms). The likely cure is smaller pages with the meters under a digest of their own, and a weight for
each amendment. Encoding each profile only once has since [cut the cost](../measurements/sixteen-threads.md#amendments-that-cost-more-than-they-weigh).

## The two facts that the executor rests on
**No amendment reads a balance.** It is given a `Register`, which has profiles and venues and nothing else.

**A first execution names all that a second can read.** We thought of a token that only the naming step could make, but
it would have to be stored for each posting. We thought of falling back to serial execution when the fact fails, but that
path could never be tested. So `tests/footprint.rs` decides each generated transfer 12 times on made-up balances, and
demands that it names the same ones each time. With the meter of an unneeded credit line left unnamed
(`unnamed-meter.patch`), that test fails, and so does the differential one.

An outcome does not list the meters that moved. They follow from the profiles and the signers, so taking back a wrong
guess looks them up again, and a ledger with no meter at all skips that.

## What it costs
Instructions for each transaction of 256,880, with one thread and 2 million accounts:

| | Parse | Unpack | Speculate | Sum |
| --- | ---: | ---: | ---: | ---: |
| `standard`, at 3eb5436 | 691 | 521 | 712 | 1,924 |
| `standard`, as first written (7e1e7db) | 682 | 527 | 855 | 2,064 |
| `standard`, with the rare checks out of the loop, and a quicker test for a repeated account | 655 | 527 | 765 | 1,947 |
| `capped`, likewise | | 556 | 1,169 | |

Reading a posting's two integers with one check of the length saved 6, and was not kept.

Four validators on `world`, 40,000 tx/s for 21 s, 2 million accounts. Each pair of rows ran side by side, three or four times:

| | Cycle p99, ms | CPU, µs a transaction | Memory, MB | Sent, kB/s |
| --- | --- | --- | --- | --- |
| `standard`, just before the new rules (901eca7) | 501 to 613 | 2.47 to 3.52 | 125 to 128 | 789 |
| `standard`, just after (7e1e7db), before any of that was won back | 500 to 619 | 2.50 to 3.61 | 127 to 130 | 789 |
| `standard`, later | 506 to 545 | 2.52 to 3.05 | 136 to 139 | 789 |
| `capped`, on that same build | 505 to 557 | 2.75 to 3.16 | 134 to 138 | 860 |

The later build has other changes too, among them TLS and the tables for signatures. Three more pairs, run one after the
other, gave 2.80 to 3.10 µs for `standard` and 2.86 to 3.75 for `capped`. With four validators the ledger is a larger share
of the whole than with 150.

```sh
tidewater-lab generate capped w --validators 4 --seconds 21 --accounts 2000000 && tidewater-lab run w --out out
```

With 20 million accounts, `tidewater-lab exec` gave 1.0035 executions a transaction for both workloads on one thread, and
1.007 for both on four. The least CPU of seven runs was 342 ns for `standard`, against 345 at 3eb5436, and 409 for `capped`.

## Is it right
The reference is held against a model that follows the document word by word, and against the Go check's own ledger. One
author wrote the new rules in all three, so they guard against slips and not against a misreading. The executor equalled the
reference on 100,000 generated blocks, in which three worlds in four start with meters and three batches in ten are co-signed:

```sh
TIDEWATER_BLOCKS=100000 cargo test -p tidewater-executor --test differential
```

## A rule that was wrong: a cosigner's money lifted a cap
Every credit moved the actor's meter, so that a capped venue which pays money back gets its room back. In a co-signed batch the
actor and the payer need not be the same venue. An internal review of 68054f5 had South pay West 1,000,000 in a batch that North
drafted. North had a mandate on West's account with 500 of room, so it was the actor, and it then took **1,000,500**.

The three implementations agreed, because the rule itself was wrong. Our random attack could not see it either: it held the keeper's
loss against the room, and the keeper had lost only 500 net. The money that it was owed by someone else was not counted.

| Remedy | |
| --- | --- |
| Give room only for money that the actor itself pays | In a multilateral net nobody can say whose money a credit is. |
| Never give room for a credit | A market maker's net cap would become a gross one. |
| **In a co-signed batch a credit moves no meter** | Chosen, in a209a9b. It reads only the list of signers, so the executor's two facts hold. |

The price is that a capped venue which pays money back in a co-signed batch gets no room for it. It can pay in a batch of its own.
`check/attacks/test_cosigners_money.py` and two cases in `crates/ledger/tests/limits.rs` failed before the change.
