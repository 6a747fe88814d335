# Recovering a journal

**State:** superseded by [080](080-paying-once-by-number.md)
**Area:** clients
**Decision:** A venue recovers a lost journal from encrypted labels on its batches.
**Cost:** A trade between two venues took three commits, and recovery needed old heights.

*All of this has been removed: see [paying once, by number](080-paying-once-by-number.md).*

## The problem
[A venue's journal](026-never-paying-twice.md) was the only place that tied a cycle's id to its nonces. An [internal review](../README.md#reviews) of
68054f5 paid twice in three ways (its findings, which `check/attacks/test_lost_journal.py` repeats):

- **A mistyped `--journal` paid again**, with a warning and exit 0. We had let a new journal start on a used key, so that
  nobody would get into the habit of passing a flag.
- **Our own steps for a lost journal paid twice.** They said to wait 20 s, and a draft lived for 120.
- **The steps ended with a person reading a statement.** A payment by mandate between two other venues' accounts is on no
  statement of its signer, so it looked unpaid.

We had asked whether the chain could *refuse* an old id. It cannot, and we stopped there. That was the wrong question: the chain need only
let the venue *find* its ids again. We had also dismissed ids in the log, because a liar's "not there" proves nothing. But the
state has the exact set of a venue's used nonces, with a proof. A venue that demands a receipt for each of them knows that it has
seen every batch, and need not read the rest of the log.

In each table below only the chosen row was built. The others were reasoned.

## Where the id goes
| Option | |
| --- | --- |
| In a transaction's reference | References are the venue's own, and appear on its counterparties' statements. |
| In one more `noop` in each batch | It needs no new format, but uses a nonce and a position, shifts every outcome by one, and holds only 64 characters. |
| A hash of the id | Every venue reads the log, and "monday" is easily guessed. |
| A keyed hash of the id | Hides it, but a recovery could not say which ids are unfinished, or which nonces a half-paid cycle still owns. |
| **A label on the batch, encrypted under the venue's key** | Chosen (93404f2). It is signed and logged, and no rule reads it. |

A label holds the id and the cycle's *outline*: its nonces, and a digest of its transactions. So one committed batch is enough to
refuse the id for other transactions, and to pay just the missing ones on the nonces that they had. It adds about 115 bytes to a batch,
which is 0.6% of a full batch of 19-byte settles. Its IV is a keyed hash of its text, because a counter would be rolled back with the journal,
and a random one would keep a recovered drafter from signing the very batch that its cosigners hold.

## A signature that was never sent
A label helps only with what has committed. A signed draft can lie with a counterparty, and a cosigner uses no nonce of its own, so the
chain showed nothing of either.

| Option | |
| --- | --- |
| Wait for the longest life that a draft can have | Both sides may agree on any life. And a journal that nobody knows to be old would still sign the trade again. |
| Put the cosigner's label in the batch | The digest would change with each signer, so the drafter could not sign first. It still shows nothing until the batch commits. |
| Search the log for batches that we co-signed | It reads all of the log, and has no ids for what it finds. |
| **Commit a note before the signature leaves** | Chosen. A note is one `noop` on the signer's own nonce, whose label has the id, the outline and `valid_until`. |

So every signature that exists shows in the signer's used nonces. A journal that has forgotten one is behind like any other, and a
recovery knows exactly how long to wait. **The price is real.** Drafting and co-signing each take one commit longer, so a trade
between two venues takes three commits where it took one, out of a draft's 10 s. And a cosigner can no longer sign on a machine with no network.

## A copy that nobody knows to be old
If all that a restored copy has forgotten is still on its way, the chain agrees with the copy. It then gives a repeated id
other nonces, and both attempts can commit.

| Option | |
| --- | --- |
| Wait 25 s whenever a journal is opened | Every command would take 25 s. |
| Commit a note before every cycle | Doubles the time of a cycle, which is the number that matters. |
| A second file with a counter | It is restored from the same backup. |
| **The file states its own inode and the time of its last write** | Chosen. No program can set a file's change time back, so a copy knows that it is one, and is recovered before it is used. |

A false alarm, as after `mv` or `chmod`, costs 25 s and nothing else. A snapshot of a whole disk restores the change time too, so
that case is left to whoever restores it.

## Nothing may still commit
A recovery sends nothing. It waits until a certified time has passed the 20 s for which a `Venue` may sign, and 5 s for clocks, and then until each
noted trade has committed or expired. Using up the forgotten nonces would be quicker, but the venue does not know how many there were, and
a cosigner cannot use the drafter's. A recovery that signs nothing can also be killed and run again with no record of its own.

## How we know
Our own runs, of 3a4b5cf's change, in the dev profile, on 32 cores with a load average near 90.

```sh
.ci/attacks target/debug test_lost_journal.py test_hard_recoveries.py test_many_lost_journals.py -rP
```

The six tests of `test_lost_journal.py` all fail with the program and package of 68054f5, each by signing or paying again.

`test_many_lost_journals.py` has 67 venues each lose or roll back a journal three times, with drafts outstanding, cycles half paid, and a
counterparty that keeps every signed batch to send later. The command and the Python package take turns on each journal. Every id is then
repeated, and the log alone is judged. Runs took 3 to 12 minutes. The one with nothing switched off gave:

| Journals lost | Rolled back | Refused as behind, when nobody had recovered | Held batches that committed, and that expired | Ids | Payments | Paid twice, or not at all |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 73 | 128 | 71 | 241 and 316 | 826 | 132,575 | **0** |

We then switched off five defences of the Python package, one at a time, with the tests of 783cb51.

| Switched off | The test that was written for it | `test_many_lost_journals.py` |
| --- | --- | --- |
| Notes | Not run | Several ids were paid twice. |
| The check for a copy | 200 were paid where 100 were due. | **Passed** |
| The wait of 25 s | The same. | Not run |
| The wait for noted trades | A kept trade committed after the recovery had ended. | **Passed** |
| Asking `f + 1` validators for the used nonces | One old read hid that the journal was behind. | Not run |

We had expected the random test to catch both of those that it passed. The first needs a copy none of whose forgotten batches has
committed, and the package uses a journal in under a third of the calls. The second cannot pay twice, by our reading, since the note ties
the id to the trade's nonces: that wait is what makes a recovery's report final. So the random test does not replace the aimed ones.

The last defence had lost its test without our noticing. That test opened a new journal, and a new journal now waits for the present, so
it passed with the defence off. Rust and Python now each have a second one, for a journal with entries.

`python check/trade.py target/debug DIR 4`, which kills commands and validators during trades, kept every promise with notes in place. It
settled 50 trades, where [an earlier run](../reviews/earlier-checks.md) settled 175. The notes and the busy machine both slow it, and we have not told them apart.

## What is left
[An independent check](../reviews/trying-to-cheat-a-venue.md) then paid twice in three more ways, which are mended.

- A recovery needs the heights at which the key settled. If every validator has pruned them, and the venue has neither a copy nor exported
  history, the key cannot settle through a journal again. We prefer that to a flag that pays twice.
- It asks for one receipt and one height for each forgotten batch, one after another. After months without a copy, use `--history`.
  The Python package cannot read exported history.
- A cosigner that takes a second id for the same trade still pays twice. Only its own books can tell.
