# Trying to cheat a venue again

An independent check of 5266de4, by someone who had written none of it, tried to make a venue believe or pay something false.
**It succeeded in four ways.** None needs a lying validator to forge anything: three are in [the recovery](recovering-a-journal.md),
and one is in [the ceremony](a-ceremony-that-trusts-nobody.md). The mends are that check's own.
**[A second check](#a-second-check) then attacked them, and succeeded in six ways. [A third](#a-third-check) succeeded in two more,
[a fourth](#a-fourth-check) in three, and [a fifth](#a-fifth-check) in eight.**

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

## A fourth check
A fourth independent check, of 34ef07c, attacked the third check's mends and `/v1/clock`. **It succeeded in three ways against a venue that followed the
documents.** Two pay an id twice, and need a wrong clock and a lost journal. The third is in the example venue. With right clocks, and one journal at a time,
it found no way to make the command or a library pay twice or say anything false.

All figures are this check's own, with four validators, in the dev profile, on a crowded machine. Each row's test fails without its mend.
With the mends, `test_many_lost_journals.py` and `once.py` with seed 7 each passed in one run.

```sh
.ci/attacks target/debug test_fast_clock.py test_standby.py
TIDEWATER=target/debug/tidewater pytest sdk/python/tests/test_cosigning.py
```

| What happened | The result | The mend |
| --- | --- | --- |
| The known gap: two journals at once co-sign one draft under two ids. | After a recovery both ids had the receipt | c60899c names both as conflicts, and refuses them. |
| 1. A running program's clock is slewed 60 s forward, as by a false time server. Slewing moves the monotonic clock too, so the certified time that was carried by it agreed. A validator keeps the batch, and the journal is lost and recovered. The slew was simulated as one step. | Paid 201 of 101 | 872dc7d [carries no time forward](#dating-a-batch-with-no-clock). |
| 2. Every clock is 60 s fast for a moment, and the venue's stays so for 30 s after the validators' are put right. The chain's time stands still meanwhile, but the venue's copy of it ran on. The recovery's own clock is right. | Paid 201 of 101 | The same. |
| 3. The example seller signs a deal and dies. The buyer has it paid, and then takes its draft out of the tray, or puts another there. The seller is run again. | "did not settle", or "nothing was signed", though it had delivered | dda0213 has `deals.py` ask its journal first. |

The first two were played with the Python package. Rust had the same rule, and its test shows only that a batch was dated past a certified time.

### Dating a batch with no clock
| Option | |
| --- | --- |
| Carry the time by a clock that is never slewed, such as `CLOCK_MONOTONIC_RAW` | Not built. It mends the first way and not the second, and would be the third guess about a clock. |
| Carry nothing, and ask nothing | Not built. A venue whose cycles are over 20 s apart would sign, sync and send each one twice. |
| **Carry nothing, and ask when idle** | Chosen. A batch ends at most 20 s past the latest certified time that the client has verified. If that is over 10 s old, the venue first asks one validator for its latest header. |

Safety no longer rests on any clock of the machine that signs, and the allowances for lead and for drift are gone. A false answer only makes the batch expire and be signed again.
The price, which was not measured, is one round trip and one certificate for a venue that has been idle for 10 s, and at most 500 ms if the validator is silent. A batch now
lives for 10 to 20 s. The two unit tests of `clock.rs` went with that file. The attacks on a fast and on a drifting clock in `test_standby.py` pass unchanged.

### What fell outside the rules
These were played once each, with scripts that were not kept, and are not mended. The documents now say the first two plainly.

| The venue | What happened |
| --- | --- |
| Goes back to its first machine with no recovery, 22 s after the standby paid. It is refused with `journal_behind`, and tries again while a liar and a lagging validator are nearest. | Paid 201 of 101. The refusal is not remembered, and the promises had said that only the first 20 s are at risk. |
| Pays one id from two journals at once, and later restores a copy. The copy's first use recovers it. | The conflict is found and never named, by that recovery or a later one. The id gives `id_reused`, whose message asks for a new id. |
| Recovers on a standby while the first program is frozen and not stopped. That wakes, and repeats an id. | Paid 201 of 101. |

### What held
These were played.

- **Losses at any step.** In `test_lineages.py`, 40 venues leave ids unfinished across losses, and restore backups of journals that later recoveries never saw. The drafter offers
  twins, expired drafts and one draft for several equal deals. No id was paid twice, and no answer was false: 2,894 steps with 439 losses at 34ef07c
  (`MINUTES=5 SEED=1`), and 4,325 with 629 after the mends (`MINUTES=8 SEED=2`). It catches a Python recovery that ignores notes. **It does not catch one that skips the
  25 s wait**, so it says little about timing.
- **A real stall.** Two validators were stopped for 48 s. A batch was signed and kept after 40 s of that, and the command began a recovery with a clock 10 minutes slow. The id was paid once.
- **Drafts at the edges**, on nonces at 2^63 and 2^64 − 1 and with a time of 0, were recovered rightly, and refused under a new id.
- **Rust, Python and Go** agreed on 30,441 hostile cases from new seeds (those of `.ci/differential 99001 99003`).

By reading only, nothing was found in `adopt_twin`, the refusal of a spent draft, the median of clocks, `review`, `verify`, the chain id, `confirm`, exported history or the books.
The Go code was not read. Comments said that only privacy rests on TLS, which is not so of `/v1/clock` or of counting `f + 1` answers, and they are corrected.

One test failed during this work, at a load of about 90: a Python journal that had just been closed gave `journal_busy`. A child that another thread was starting still had its descriptor, and so
its lock. With a thread that only starts children, 1,962 of 2,000 openings failed so, and none do since 514d4f0. The Rust library closes its file in the same way, and is not mended.

### The epoch is still the answer
The mend of the clocks takes an inference away, but the recovery still infers that old batches are dead from the validators' unsigned clocks. Each case outside the rules is a second journal
that the chain cannot refuse. [An epoch for each venue](#one-choice-is-behind-nearly-all-of-them) would end the first two ways, the known gap and those three, so this check added no inference for them.

**Nobody else has attacked this check's mends,** and no check has yet failed to find something.

That design has since been built, as [a generation for each venue](fencing-a-journal.md), and the clocks above are gone.

## A fifth check
A fifth independent check, of d49268e, attacked [generations](fencing-a-journal.md) and [the following of hand-overs](following-hand-overs.md). **It found no way past a fence, and
succeeded in eight other ways.** Six need a retired validator's key and a liar, one needs the venue's stolen key, and one a wrong clock and a backup that is restored with no recovery.
On a chain that has retired no key, it did not cheat a venue that kept its own key and ran the recovery.

All figures are this check's own, in the dev profile, on 32 cores at a load of 25 to 80. Each was played on real processes, through the command and the package, but for the books, which only the command has.

```sh
.ci/attacks target/debug test_retired_keys.py test_stolen_key.py
```

### What fell, and is mended
Each row's test fails with the program and package of d49268e. With the mends, all of `check/attacks` and the package's tests passed in one run each. The fifth mend came after that, and the two files above were run again.

| What happened | The venue was told | The mend |
| --- | --- | --- |
| 1. A cosigner signs a draft. With a retired key the drafter forges a read of the ended epoch, by which it had committed a fence, and offers a renewal that has already expired. The cosigner allows renewals, as the example does. The first draft then commits. | `expired`, so "nothing has moved", each time that it asked, though it had paid | A renewal's proof of expiry must chain to its hand-over. |
| 2. A new client reaches only the liar and the retired key, and looks up a nonce. Only an answer of "unused" had confirmed the epoch. | That another venue's payment had committed, verified | A lookup confirms the epoch first. |
| 3. The same client asks for the statement of an epoch that it knows to have ended. The log is true, but the proof of who keeps an account is of the next epoch, which has ended too. | That there was no movement, verified | So does that read. |
| 4. `index --history` is given `--trust` with the digest that was the latest when the venue was set up. The option made it ask no validator, so it was less safe than with none. | Books that took in a forged log | It always asks. **So a chain with a council can no longer be indexed from files with no quorum in reach.** |
| 5. The store of exported history gives a forged file when it is first opened, and the true one when the headers are followed to the hand-over. | Books without a payment | The walk keeps one digest in 64, and no height is given out until it leads to one. |
| 6. A thief has the key, and sees a batch on its way. It puts that batch's label and nonces on a payment of its own. The venue's journal is whole. | That its cycle had committed, with the thief's receipt | A batch is taken for a cycle's only if its transactions are the cycle's: in `settle`, in a recovery, and when holes are filled. |

The first is the price of a choice in the fence. A proof of expiry used to need a time, and no header of an ended epoch can have a late one. A generation has no such bound.

### What fell, and is not mended
The documents had claimed more in both cases, and now say this.

| What happened | The result | Why it stays |
| --- | --- | --- |
| 7. Of four validators one lies, one has been replaced and its key has leaked, and an honest one has been cut off since before the hand-over. Those three are a quorum of the old epoch, and a client that slept hears only them. | **A new id was reported paid, and was not.** The documents had said that this takes a quorum of keys. It takes `n − 3f` retired ones, which is three of 150. | The honest validator could refuse to vouch while it sees no progress, but the same quorum can run the old epoch on for it. Only a digest from elsewhere tells the two chains apart. A test named `test_what_remains…` plays it. |
| 8. A backup is written while the clock is 15 s fast, and is put back over the journal 13 s later, with a batch on its way and no recovery. The fast clock was simulated, by its stamp. | Paid 201 of 101. The file did not know that it was a copy. | The window is 3 s, and no stamp that is inside the file can close it. The recovery, which the steps ask for, does. |

One more is outside what was claimed. A venue that does not know of a theft gets `journal_behind`, and recovers as it is told to. Its journal then has the thief's batches, `--disown-from 1` disowns none,
and an id that the thief has claimed stays unusable. The documents now say to start from an older copy.

### What held
These were played, with scripts that were not kept.

- **Fences, new keys and two languages together.** Eight venues settled, drafted and co-signed at random, through the command and the package on the same journals. They lost journals, restored backups with and without a
  recovery, went back to old journals, and woke frozen programs. A liar kept batches and replayed them, and the council replaced some venue's key every few seconds. No payment was made twice, every one that was reported
  had been made, and none that was called superseded had.

  | | Payments | Journals lost, frozen or restored | Changes of epoch |
  | --- | ---: | ---: | ---: |
  | d49268e, with a script that failed to restart a venue after its new key | 584 | 471 | 32 |
  | d49268e | 420 | 329 | 25 |
  | With the mends, but for the fifth | 400 | 329 | 18 |

  With the fence taken out of the Python recovery, the same script failed within two minutes.
- **An old key across its replacement.** A thief sent 283 batches, some with holds of up to 2 s, from before the decree until after the hand-over. Of those 15 committed, and none in the new epoch.

By reading only, nothing was found in the ledger's rule for fences, in racing or replayed fences, in what validators infer of generations, or in the checks of a hand-over. Also by reading, and left:
a batch that is waiting for its answer never confirms the epoch again, nor does a read with `at_least`, and an `audit` of files protects no height after its trusted digest. The Go verifier was not attacked, and nothing ran at more than five validators.

**Nobody else has attacked these mends, and still no check has failed to find something.** The faults have moved from the journal to the epochs. The first four have one cause: each reader must remember to confirm the epoch or to
chain a header, and the plain check of a certificate does neither. We would make that check refuse by default, and have the few callers that can do without it say so.

That is now [built](one-gate-for-every-header.md), and the eighth way is [closed](a-session-for-each-program.md).
