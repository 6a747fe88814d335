# Fencing a journal

## The problem
[Four independent checks in a row](../reviews/trying-to-cheat-a-venue.md) made a venue pay twice or believe something false. Nearly every way had one cause: the
chain took a batch from any journal that had the key. So [a recovery](../decisions/065-recovering-a-journal.md) had to infer that older batches were dead, from a wait of 25 s and from
clocks, and had to ask that every other program be stopped. Each mend was another guess about a clock, and nothing could stop a program that was only frozen.

The usual answer to a writer that may come back is a fencing token. Ours is a venue's [generation](../../docs/reference/ledger.md). A batch names one for each signer, the ledger takes it
only while they are current, and a recovery first commits a *fence*, which begins the next. In each table below only the chosen row was built. The others were reasoned.

## Where a signature names its generation
| Option | |
| --- | --- |
| Beside each signature, outside the digest | A drafter would not need to know its cosigners'. But a dead batch could be signed again under the same digest, so a proof that it never commits would not be final, and a liar could pass off the dead copy for the live one wherever batches are known by their digests. |
| As an optional term, "unless this nonce is used", with a fence that uses a reserved nonce | It needs no new state. But a thief who has filled the venue's 4,096 runs could then block every recovery. |
| **In the digest, one for each signer** | Chosen. The drafter reads its cosigners' generations, in place of the header that it read for the time. A cosigner signs only for its own, and never for the next, which would come to life at its recovery. |

Generation 0 takes no byte, in a batch or in the state. So a chain on which nobody recovers has the same batches, roots and log as before, and no vector changed but for new cases. After a recovery
each of the venue's batches is 6 bytes longer.

## What a fence is
| Option | |
| --- | --- |
| A transaction, with a nonce and a receipt | Which nonce? The recovery does not yet know which belong to a half-paid cycle, and one that it took from there could never be paid. One far ahead would cost a run for each recovery, and a thief can use those up. |
| A batch that names a higher generation raises it, as a term does in Raft | Two recoveries that race would both commit, and share a generation. A thief could name the last one. |
| **A batch that acts when it is admitted, and is then dropped** | Chosen. It is a compare-and-swap that adds one, so a replay does nothing, and a thief at a million fences a second needs 580,000 years. |

A fence has no position and no outcome, so the executors, statements and books never see one, and a suspended venue can still recover. The venue's leaf records the digest of the fence that
acted, which a random nonce makes unique. So one proof tells a recovery both that the generation is its own and exactly which nonces the older ones used. It no longer needs the present, or
`n − f` answers.

## What the others are told
A new kind of final answer would have had to prove two venues' leaves, in three languages. We widened `expired` instead: a nonce is unused, and the batch's time *or its venue's generation* has
ended. A sender that is in the later generation signs again, as after any expiry. One that is not has its proof of being fenced, and signs nothing more.

A batch that only a cosigner has fenced gets no early proof. Its drafter waits until it expires, as it would for a cosigner that never signed, or withdraws it. **The price is that a cosigner
can now cancel** what it has signed, though only all of it at once, and only until it commits.

Validators count a fenced batch as dead, so liars cannot fill parcels with them for nothing. They learn generations from certified heights, with no ledger. Our first rule for that was unsound. Given
two copies of a batch around a fence, it took the first for the one that had committed, and then believed a fence that had done nothing. A thief could so have had every validator ignore the venue's
present generation. We found that by reading, and fences are now counted first.

## What went, and what did not
Gone are the wait, the wait for noted trades, `GET /v1/clock`, the median of clocks, the dating of a batch by a certified time, an idle venue's request for that time, and the rule that every
program be stopped first. A draft's life is still measured from a certified time, since it bounds an option.

**We had guessed that explained nonces and conflicts would go too, and that the client would shrink. Both guesses were wrong.** Two journals can still share a generation: on a cloned or
rolled-back machine, and as two first journals of a key that has never settled. Those checks are all that stands in their way. The Rust library grew by about 120 lines and the Python
package by about 130, in the new bytes, the fence and the errors. What shrank is what safety rests on.

| Not built | |
| --- | --- |
| A key's first journal begins with a fence | It would part two first journals, for the commit that a new journal waits for anyway. But then every venue's batches would name a generation, and whatever signs with that key by hand would have to learn of it. |
| Every start of a program begins with a fence | It would replace the stamp and the whole guard. But each command would take a commit longer, and would end the key's open drafts. |

Three things had leaned on the wait without saying so.

- A renewal needed a note only if it lasted longer than the last. After a fence a shorter one can commit, and a backup would have missed it. Every renewal now has a note.
- The first use of a copy recovers it, and so now fences. It may end only its own generation, or opening an old backup would stop the journal that is in use.
- A recovery that failed had changed nothing. Now it might have fenced a working journal, so it reads the log once before its fence, and most failures come then.

## How we know
Our own runs of this change, with four validators, in the dev profile, on 32 cores at a load of about 100.

```sh
.ci/attacks target/debug test_fences.py test_standby.py test_many_lost_journals.py -rP
MINUTES=4 SEED=1 .ci/attacks target/debug test_lineages.py -rP
```

- `tidewater journal recover` of one id took 298 to 367 ms in five runs, where it had waited 25 s.
- `test_many_lost_journals.py` lost 71 journals and rolled back 130. Each of 821 ids, with 134,605 payments, was paid once.
- `test_lineages.py` took 3,584 steps with 545 losses. No id was paid twice, and no answer was false.
- Of the fourth check's [three cases outside the rules](../reviews/trying-to-cheat-a-venue.md), the machine that comes back and the frozen program now pay 101 of 101.
  **The third still pays twice,** since its two journals are both first ones. What is mended is that every recovery now names the id, and its refusal no longer asks for a new one.
- Rust, Python and Go agree on `vectors/fences.json` and on 14 new hostile cases. Go replays that file's heights to the same roots.

The simulator's venues never recover, so no sweep has had a fence. [A fifth independent check](../reviews/trying-to-cheat-a-venue.md) has since attacked this. It found no way past a fence, but retired keys could forge one.

The stamp has since gone, and two first journals no longer pay twice: see [a session for each program](a-session-for-each-program.md).
