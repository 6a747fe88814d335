# Trying to cheat a venue again

An independent check of 5266de4, by someone who had written none of it, tried to make a venue believe or pay something false.
**It succeeded in four ways.** None needs a lying validator to forge anything: three are in [the recovery](../decisions/065-recovering-a-journal.md),
and one is in [the ceremony](../decisions/063-a-ceremony-that-trusts-nobody.md). The mends are that check's own.
**[A second check](#a-second-check) then attacked them, and succeeded in six ways. [A third](#a-third-check) succeeded in two more.**

## What fell
All figures are that check's, with four validators, in the dev profile. Each test fails with the program and package of 5266de4.

```sh
.ci/attacks target/debug test_standby.py test_ceremony.py
```

| What happened | Paid, of what was due | Why |
| --- | ---: | --- |
| A machine dies with a cycle signed and unsent. A standby recovers a journal and pays another id. The first machine comes back and repeats that id. | 201 of 101 | The guard compared only the highest used nonce. The standby had given out the unsent cycle's nonces again. |
| The same the other way round: the first machine sends its old cycle, on nonces that the standby took for a gap. | 201 of 101 | The same. |
| A forgotten batch supersedes a draft. The venue then recovers, is told of no conflict, and repeats that batch's id. | 200 of 100 | `settle` and `withdraw` recorded the other batch's receipt as an answer, and a recovery does not look again at a nonce that has one. |
| The clock is an hour fast for one cycle, and is put right. The journal is lost and recovered on the same machine. A validator has kept the batch. | 202 of 102 | The batch lived for an hour, and a recovery waits 25 s. |
| The assembler gives North an asset named `USD `, with a space, or 10 of one named `000.00 USD`. | | `confirm` printed `10000.00 USD ` and `10 000.00 USD`. Names only had to be distinct. |

The clock's row is of the Python package. With the command's clock put an hour ahead, a batch could commit for 3,620 s more, and now for 22 s.

## The mends
They are 8c6dce8 and 8edb8cb. With them `test_many_lost_journals.py`, and `once.py` and `trade.py` with seed 4, each passed in one run.

**Every used nonce must be explained.** One with no answer in the journal must belong to an unfinished cycle, and the batch that took it must
be that cycle's. One lookup for each such cycle is enough, since any recovery that sees one of its batches keeps all its nonces for it.
With nothing unfinished the check asks no more than before. The batch that supersedes a draft is looked at in the same way.

If that lookup is of a pruned height, there were two choices, and neither is clean:

| Option | |
| --- | --- |
| Refuse to sign | A venue that had left one cycle unfinished for too long could not settle again without an archive or exported history. |
| **Go on** | Chosen then, and [undone since](#refusing-at-a-pruned-height). It misses a standby only if all that it ever signed lies within those nonces, and has been pruned too. |

**A batch is dated by a clock that the chain bears out.** A `Venue` takes its own clock, but at most 2.5 s past the best certified time that it
has seen, carried forward by the monotonic clock. That costs no request. Asking for the chain's time before each cycle would have cost a round
trip. A program that starts during a long stall signs a batch that has expired when the chain resumes, and then signs it again.

**A name that is not one plain word is shown in quotes**, by the function that every command uses for an amount. Refusing such names would
have changed what three readers of the genesis accept, and securities' names do have spaces and leading digits.

## What held
Rust, Python and Go agreed on 101,470 hostile cases from new seeds (`.ci/differential 77001 77010`, at 191a39f). The rest was attacked
only by reading the Rust and Python code, and no attempt got as far as a test. The Go verifier was barely read.

- Receipts, proofs of expiry and of supersession, the cache of certificates, and false signatures in the log or in exported history.
- The present, in both libraries and in `statement` and the books.
- Renewals with an earlier time or another label or `after`, one batch under two ids, and a draft's life as the review states it.
- Caps, through draws, cosigners and sweeps, and a meter in the opening accounts whose keeper is not its account's.
- Rights that `confirm` might leave out: mandates, funders, and funders reached through a third venue's account.

## What it left
All by reading. The second has since been played and mended.

- A drafter can have a cosigner sign a draft on a nonce whose height was pruned long ago. Nothing is paid, but the cosigner's `settle`, and a
  recovery with no copy, then need that height from an archive or from exported history.
- A journal that was last written by a fast clock has a stamp in the future. Until then, restoring it in place does not mark it as a copy.
- A plain word can still look like another, as `U5D` does, and JSON, CSV and the books' tables give names without quotes.
- A validator's signed addresses carry no date, so whoever hands over a genesis or an update can put back its older ones.

## A second check
Another independent check, of 24b2c2a, first closed the gap at pruned heights and then attacked the mends above. **It too succeeded.** All
six ways are in the journal's guard, its recovery or its clocks, and each needs a lost, restored or second journal. Two of them are wrong
guesses of the first mends: that one batch speaks for its cycle, and that a monotonic clock keeps true time.

All figures are this check's own, with four validators, in the dev profile. Each row's test fails with the program and package of 24b2c2a.
The mends are 96619d9, ca38a52 and 066a7cf. With them `test_many_lost_journals.py` passed, and so did `once.py` and `trade.py` with seed 5, in one run each.

```sh
.ci/attacks target/debug test_standby.py test_slow_clock.py test_at_random.py
```

| What happened | Paid, of what was due | The mend |
| --- | ---: | --- |
| The known gap: a standby has used the nonces of an unfinished cycle, and that height is pruned. | 200 of 100 | [Refuse](#refusing-at-a-pruned-height). |
| 1. The first machine and a standby each die with two batches on their way, on the same nonces. A validator lets the first of one and the second of the other through. | 200 of 100 | The guard looks up every batch of an unfinished cycle. |
| 2. A cycle of three is cancelled by hand with one `noop`, against the rule that the key signs nowhere else. A standby then uses the other two nonces. | 200 of 100 | An answer explains only the nonces that its receipts show. |
| 3. A backup is taken while the clock is fast. It is restored in place with a batch still on its way. | 201 of 101 | A stamp fits only if it is at most 3 s past the file's change time. |
| 4. A program runs for 20 days on a machine that gains 100 ppm. Its monotonic clock gains too, so the first certified time stays the best, and a batch lives 173 s too long. The 20 days were simulated. | 201 of 101 | A certified time is carried forward at 999 parts in 1,000. |
| 5. The recovering machine's clock is 35 s slow. A liar and an honest validator are nearest, and lag by 30 s. | The paid id was not found | The wait is counted from the latest height among `n − f` validators. |
| 6. The first machine dies while it co-signs. The drafter hands the standby the same draft for an equal deal. The first machine recovers. | One payment was signed for two ids | A recovery forgets an unnoted signature whose batch the log has under another id. |

The fourth mend has a price: a program that has seen no height for six hours signs a batch that has already expired, and then signs it again.
The fifth narrows its gap and does not close it. With a slow clock, a recovery can still end too soon if every honest validator among the
`n − f` lags, as on a stalled chain. Only a probe that the recovery itself has committed would need no clock, and a recovery sends nothing.
That was a wrong guess: [the validators' clocks](#the-time-on-a-stalled-chain) serve better.

### Refusing at a pruned height
If nothing shows which batch took a nonce, it may have been any id's, so nothing new is safe to sign. The error is `not_held`, and it names an
archive validator and `journal recover --history`. Finished ids are still answered.

| When to refuse | |
| --- | --- |
| Whenever that height is gone | A venue that settles daily would stop on the day that an old unfinished cycle's height was pruned, though it had looked at it each day. |
| Finish the cycle at the first look | It would leave the list of unfinished ids before the venue had booked it. |
| **Only if no earlier look saw it** | Chosen. A new entry, `explained`, records each look. It also makes the lookup for every batch a cost that is paid once. |

### A kill that looked like a copy
`cosigning_kills` failed once during this work, at a load of 68 on 32 cores: one `cosign sign` was unanswered for 120 s. Its files were gone, so the
cause is inferred. A write that comes over 20 ms after its stamp, with a kill in the sync that follows, left the journal suspect. Its recovery then
waited for a draft of 500 s. Delaying that write with `strace` gave the same error. Random kills of the Python journal on a crowded core left 1 of 3,163
suspect, and none of 5,004 on cores that were not crowded. The stamp is now written again before the sync.

### What held
These were played, and not only read. The first three are `test_at_random.py`, with `SEED` from 1 to 3.

- **Caps and the books.** Two capped venues sent 30,000 random settles, sweeps, funders and mandates for each seed, alone and co-signed, with nonces on both
  sides of 2^63. They never passed their rooms, and the books of the chain and of one venue closed on the proved balances.
- **`confirm`** named exactly the venues that could take from each account, in 60 random ledgers of mandates and funders for each seed.
- **Receipts and drafts.** Of 1,500 changed copies of each for each seed, every one was refused or read just as the original did.
- **The Python package's new routing** paid 60 cycles once each, and read each balance rightly, while every validator damaged or swapped half of its answers.
- **Rust, Python and Go** agreed on 30,441 hostile cases from new seeds (`.ci/differential 88001 88003`).

By reading only, nothing was found in the Go verifier, in exported history, or in the life of a signed trade.

## A third check
A third independent check, of ec0714f, closed the gap of the slow clock and attacked the second check's mends. **It succeeded in two new ways**,
both as a dishonest drafter against a cosigner that had used two journals. Neither pays an id twice. Each makes the cosigner believe something false.

All figures are this check's own, with four validators, in the release profile. Each row's test fails with the program and package of ec0714f.
The mends are 0ae68b9 and baee697.

```sh
.ci/attacks target/release test_standby.py test_slow_clock.py
```

| What happened | The venue was told | The mend |
| --- | --- | --- |
| The known gap: the recovering machine's clock is 35 s slow, and every validator lags by 30 s. | That the log had no id, though one was paid | [Ask the validators for the time](#the-time-on-a-stalled-chain). |
| 1. The first machine dies while it co-signs. The drafter hands the standby the same trade with another label, and it commits. The two notes are alike, so the first machine comes back unchallenged. | `superseded`, so "nothing has moved", though it had paid 100 | A batch that is superseded by one of the same outline is replaced by it, and has its receipt. |
| 2. Two journals at once, against the rules, sign two drafts for one id. A recovery names the conflict and keeps neither batch. The drafter hands one over again for a new deal. | `committed`, though it got nothing | A draft whose nonces are used is not signed under a new id. |

The first mend costs a download of one height, and only when a cosigner is superseded on exactly its batch's nonces. After it, `cosign settle`
must be repeated without the old draft's file, as after a recovery. The second costs one read of `f + 1` validators for each new cosignature, and like
the guard it can miss a height that every honest one among them lacks. It also stops a draft on a nonce that was pruned long ago, which the first check left.

### The time on a stalled chain
Without a clock, a client cannot tell the present from the past played back at its own speed. So a recovery needs either an echo of something new, or another's clock.

| Option | |
| --- | --- |
| Commit a probe, and count from its height's time | Not built. A height's time is the median of its anchor's parents' clocks, and those vertices may be from before the stall, so one probe does not bound it. The probe would also need a nonce that no lost batch has, which is what the recovery does not yet know. |
| **The median of `n − f` validators' clocks** | Chosen, with a new `GET /v1/clock`. `f` liars can move it neither past nor before every honest clock, the recovery still sends nothing, and its wait still ends only at a certified time. |

The answers are not signed, so they are as good as the TLS connection. A false early time leaves a recovery where it was before, since it takes the latest of
this time, the chain's and its own. The test's validators lag behind a proxy. No test stalls a real chain under a recovery.

### What held
These were played at ec0714f, once each, with scripts that were not kept.

- **Exported history**, with every validator saying that it had pruned the heights, for a journal with a cycle and a co-signed trade. The whole history recovered both ids.
  One that ended between the note and the trade, and three that lacked files, gave `not_held`. One with a swapped file, one cut short, one of another chain, and 12 with a
  bit changed beneath a new checksum gave `bad_history`.
- **A signed trade's life.** Of 40 trades that were kept and sent within 0.4 s of their end, 15 committed and 25 expired. None committed at a later time than it stated, and the cosigner's
  answers and its balance agreed. The command and the package refused lives of 20.001 s, of 2^32 and 2^63 ms and of the largest time, and a draft dated by another venue's nonces.
- **The Go verifier** was given up to three true cases of each of the 11 kinds in `vectors/hostile.json`, with each bit changed and each byte left out in turn.
  Of those 200,916, it refused all but two, which it read just as the original.

The tests that 96619d9 changed are as strict as before. The pruned case in `test_journal.py` now demands a refusal where it demanded none. `clock.rs` still
compares exactly, with a bound that is 10 ms tighter. `journal/tests.rs` no longer compares a nonce that `holder` no longer returns. `recovery.rs` and `liar.py` lost no assertion and no lie.

By reading, one thing is left. If two journals at once co-sign one draft under two ids, a recovery gives both ids the receipt, and names no conflict.

### One choice is behind nearly all of them
Of the twelve ways that the three checks found, eleven have one cause. **The promise is about ids, but the chain knows only nonces.** What ties the two is a file that can be
lost or doubled, and the chain takes a batch from any journal that has the key. So each client must infer what another journal did, from labels, notes, stamps and waits.
Every mend has added an inference, in two languages.

| Design, not built | What would go | Its price |
| --- | --- | --- |
| **An epoch for each venue.** Each signature names one, and the chain takes only the current one. A recovery first commits the next, and a journal is good only for the epoch that it began. | Every clock and the 25 s wait, since old batches and drafts die at that commit. A second journal is refused by the chain, so explained nonces and conflicts go too. | A new protocol version, and a number for each venue and each signature. A copy of a journal has the same epoch, so stamps stay, unless every start takes a new one. |
| **The chain keeps a keyed hash of each id**, for every signer, and drops a batch that repeats one. | The whole class. The journal would be a cache, with no guard, notes or recovery. | State that grows by about 32 bytes for each batch and signer, unless ids are made to rise or to expire. |

The epoch is the smaller change, and we would build it before mending this layer again.

**Nobody else has attacked this check's mends,** and no check has yet failed to find something.
