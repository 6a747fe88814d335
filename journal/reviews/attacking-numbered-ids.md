# Attacking numbered ids

An independent check, by someone who wrote none of it, tried to make a venue pay twice, believe something false, or be stuck.
It read the ledger in Rust and Go, the API, both libraries and the command, and then played what it found on four real validators.
**No id was paid twice, and no "never" was false.** Five faults were found and mended. [A second check](#a-second-check) found five more, and [a third](#a-third-check) six.

| Kind | Fault |
| --- | --- |
| A false answer | [`used_before` ended an ordered cycle whose last batch was unpaid](../bugs/clients/used-before-leaves-a-batch-unpaid.md), in Rust |
| A false answer | [Another trade's receipt passed for ours](../bugs/clients/another-trade-passes-for-ours.md), in Python |
| Stuck | [A pruned id had no answer until its batch expired](../bugs/clients/pruned-id-waits-for-expiry.md), which with a fast clock is never |
| Stuck | [The command ignored `--timeout`](../bugs/clients/timeout-ignored-after-id-reused.md) after one kind of `id_reused` |
| A difference | [The largest trade](../bugs/clients/largest-trade-differs.md) was not the same in both languages |

## What held

**Played**

| Attack | Result |
| --- | --- |
| 26 cycles, paid by Python and repeated by the command with another journal: one byte under, at and over the cut, 0, 1, 1,024 and 1,025 transactions, long references with quotes and backslashes, ordered and not, on the last ids that there are | The same batches each time. Both refuse a reference that is not ASCII. |
| 16 venues each fill their leaf with 256 open cycles and 4,096 runs, by trades that all 16 sign, and go on trading | A validator grew from 34 MB to at most 120 MB. An honest venue's cycles took 0.2 to 1.0 s meanwhile, on a busy machine. `audit` of each validator, the export and the books all passed. |
| One validator is then killed, and another loses its disk | Both came back with the same full leaves, from the log. No checkpoint was fetched, and Go did not replay this run. |
| One of those venues settles a new id | `too_many_runs`. Closing 2^32 ids took 1.6 s by the command and 0.5 s in Python. |
| `withdraw` of a paid id, with no journal, when two of four validators lag by 30 s, and when all do | The payment, and `unanswered`. |

**Only reasoned**

| Attack | Why it fails |
| --- | --- |
| A stranger burns or opens another's number | The numbers and the cosigners are under the digest that each signs. A cosigner's number is taken whole, so it is never opened, and only its own key has a `spare` on its nonces. |
| One payment under two ids | A batch names one number for each signer, and `cosign` and `conclude` refuse a draft that names another, or none. |
| Two payments under one id | Both take its first nonce, or differ in their digest while it is open. |
| A stale read makes a withdrawal mix with a cycle | One under zeros takes whole ids, so it is superseded. One under a digest has the digest that the id keeps for ever. |
| A liar makes `withdraw` say "never" | It needs a receipt for every nonce, and each batch by its digest. No read goes back behind one that showed the id used. |
| A liar spoils the signatures of a batch that is fetched | The header covers them. |
| Rust and Go differ at 256 open cycles, or at the last nonce | Both count the new entry before they remove a finished one, and neither wraps. |
| Serial and parallel execution differ | Which batches commit is settled before either runs, by the same code. |
| A message advises a new id | Only that of a `mandate` that has committed and failed, which has granted no mandate. |
| JSON rounds a nonce | All are strings, but for the lab's own `log.jsonl`. |

## The fault tests that changed

Each was compared with its form at `34ef07c`. [The old and new names](../bugs/clients/A1-paid-twice.md#the-test) are on the bug's page.

| Test | Verdict |
| --- | --- |
| `crates/node/tests/api/journal.rs`, "sent unrecorded" | **Was weaker, and is restored.** It looked only for the cycle's digest, which an equal cycle under another id has too. It now looks for all of the batch but its time and signature. |
| There, an old read; `check/attacks/test_slow_clock.py` | **Were weaker, and are restored.** Settling reads nothing, so the liar was never asked. Each now also withdraws, which does read. |
| `sdk/python/tests/test_cosigning.py`, a drafter that cheats | **Was weaker, and is restored.** It no longer tried a cycle under the id of a trade that is still open. |
| `crates/client/src/journal/tests.rs` | **Was weaker, and is restored.** The pinned bytes had no answer in them. The tests of stamps and recoveries went with their code. |
| `test_standby.py`, `test_hard_recoveries.py`, `test_lost_journal.py` | As strict. The moves and the balances are the same, and a refusal has become the one payment. A kept draft lives for 10 s and not 45 s, which was only to outlast a recovery. |
| `test_many_lost_journals.py`, `check/recover.py` | Stricter: the same losses and judgement, and no refusal is excused. |
| `check/trade.py`, `check/once.py`, `crates/cli/tests/{kills,cosigning_kills}.rs`, Python's `test_kills.py` and `test_example.py` | As strict, or stricter. The kills, seeds and counts are the same, and the used nonces are still checked exactly. |
| `test_free_option.py` | As strict. Without `--allow-renewal` the cosigner would withdraw, and hide a draft that outlived its time. |
| `crates/cli/tests/recovery.rs`, now `pruning.rs` | As strict on payments. No receipt is now rebuilt from exported history, which is a recorded cost. |
| `crates/node/tests/api/{cosigning,references}.rs`, `crates/cli/tests/venue.rs`, Python's `test_journal.py` and `test_liars.py` | As strict. A renewal needs no proof of expiry, and the tests show the chain refusing the second draft. The false clocks went with `/v1/clock`. |
| The simulator's judge, Go's forgeries, the hostile vectors, the planted fault `no-nonce-check` | As strict, with more cases. |
| `test_at_random.py`, `test_cosigners_money.py`, `test_forged_receipt.py`, `test_liar.py`, `test_spreadsheet.py`, `files.rs`, `review.rs` | Only ids and the form of a nonce changed. |

## A second check

Someone else then compared the two libraries line by line, attacked the five mends, and went where the first check had not.
**Again no id was paid twice, and no "never" was false.** Five more faults were found and mended.

| Kind | Fault |
| --- | --- |
| Stuck | [In a large committee, a pruned id had no answer in time](../bugs/clients/pruned-id-in-a-large-committee.md): in Python always, and in Rust beside liars |
| Stuck | [One near liar hid a full leaf](../bugs/clients/old-leaf-hides-a-full-one.md) from a fast clock, in Rust |
| A false answer | [An empty cycle under a withdrawn id was called committed](../bugs/clients/withdrawal-pays-an-empty-cycle.md) |
| A difference | [An id that had ended seemed open](../bugs/clients/an-ended-id-seems-open.md) |
| A trap | [`tidewater nonce`, given a paid id, said "unused"](../bugs/clients/an-id-taken-for-a-nonce.md) |

**Played,** on four real validators

| Attack | Result |
| --- | --- |
| 170 random stories of nine steps, each under three ids: by the command, by Python, and by both on one journal. The steps were four cycles, half-paid cycles, two trades of three signers, drafted here and elsewhere, renewals, withdrawals by each signer, and journals that were lost or rolled back. In 110, every validator really pruned its log half-way. | In 2,500 answers, none disagreed with the balances. The differences are the fourth fault above. |
| A leaf with 4,096 runs and 256 open cycles, on ids near the last. One validator is killed, and the others prune. | Both languages paid just what was missing of ordered and unordered cycles, refused another cycle, and said `used_before` within 3 s. |
| That validator comes back, and another is paused | It fetched a checkpoint and had the same leaf. Two more cycles were finished, and all the ids closed. |
| Go's ledger replays 7,521 heights, with such a leaf and 1,381 drops | The same results and state root at each. |
| The nearest validator says `not_held` to every batch, lookup and height | The command paid once, and repeated, withdrew and drafted with true answers. |
| An export, with one trade signed and unsent, one paid, and one id withdrawn | The old draft and journal were refused. The first trade was drafted again and paid once. The second was `used_before` for both signers. A new draft that named a used id moved nothing. |
| The last ids in `verify`, `statement` and the books; `mandate` repeated, with its ids swapped, and with another room | True answers, and `id_reused`. |
| Text ids, forgotten flags, a cosigner with no id, and a journal and a draft of `34ef07c` | Each is refused by name. |

**Only reasoned**

| Attack | Why it fails |
| --- | --- |
| Liars fill parcels with batches that are dropped as `other_cycle`, such as a draft whose cosigner has withdrawn | These count as live, like one that waits for its `after`. So only four copies are free, none after its life, and the first counts against its venue's rate. A venue that helps them gains nothing over sending `noop`s. |
| The API's read after 2 s makes an honest validator say `not_held` falsely | It searches the store and the recent heights after the read, and says so only if that search reached the height that it knew. |
| A drafter names a cosigner's id for two equal deals, or the two sides each draft one deal | Both batches take one id of some signer. The other's signers withdraw. |

The first check's changes to existing tests only add cases or assertions, and are as strict.

**Seen and left.** The books keep a trade under its drafter's nonce, so a cosigner that is told `used_before` must look there by `ref`, and not by its own id.
A draft that `conclude` is given after the journal was lost is listed as unfinished by Python, and not by Rust. The answers are the same.

## A third check

A third person attacked the second's mends, the search of history, and the example venue. **Again no id was paid twice, and no "never" was false.**

| Kind | Fault |
| --- | --- |
| Stuck | [Python never finished reading a large height on a busy machine](../bugs/clients/large-height-is-never-read.md) |
| Stuck | [Over a narrow link, copies of a large height kept each other from arriving](../bugs/catching-up/copies-of-a-height-crowd-each-other.md) |
| Stuck | [One hostile counterparty could stop the example venue's day](../bugs/clients/one-deal-stops-the-example.md) |
| A final answer too soon | [`used_before`, though a slow or busy archive had the receipt](../bugs/clients/slow-archive-is-passed-over.md) |
| A final answer too soon | [`used_before`, from validators that were only behind](../bugs/catching-up/behind-is-taken-for-pruned.md) |
| A spoilt file | [Two machines saved one receipt in one folder](../bugs/clients/two-machines-tear-a-receipt.md) |

**Played,** on four real validators

| Attack | Result |
| --- | --- |
| A venue goes over to its standby and back while the chain is stalled | Each id was paid once, and both machines had the same receipts. |
| The command repeats ids with a journal from before they were paid, after every batch has expired | Each was paid once. |
| A Python program that has been idle for a day settles a cycle (H20 of [the inventory](the-inventory.md)) | Its first batch has its whole life. Both languages date a cycle by the clock as they sign it, and a draft by a new read. |
| `check/recover.py` with seed 9853, on ten validators with three real liars | 1,722 cycles, 1,568 kills of a venue, and 230 journals lost or rolled back. Each was paid once, and no call failed. |

**Only reasoned**

| Attack | Why it fails |
| --- | --- |
| A draft names an account twice, so that Python's mapping hides a debit from the cosigner | It is refused as it is read. |
| A cycle's last batch is one `noop`, and passes for a withdrawal | It is left out of what `withdraw` lists, but it paid nothing. |
| A liar proves that an old journal's batch expired, though another signing has paid it | It is signed again, superseded, and answered by the batch that took its nonces. |
| Python's journal has a draft without the later signatures, and the command saves its receipt | `verify` takes a blank cosignature, since the receipt covers the digest. |
| A forged record makes Python parse for minutes | It may weigh no more than a true height, and its results are read only after its batches match the header. |

**Seen and left.** An archive that needs over 5 s after `n − f` have said `not_held` is passed over, and the id must be repeated.
The example venue skips half hours with no trades, so a quiet venue that copies it makes several gaps a day, and must close them sooner than in 11 years.

## A fourth check

A fourth person attacked the third's mends, the refusal of drafts while the chain's time is stuck, the clients' new transports, and exports.
**Again no id was paid twice, and no "never" or receipt was false.** But a venue could be stuck, and was told one false thing.

| Kind | Fault |
| --- | --- |
| Stuck, and a final answer too soon | [Over a narrow link, one liar or a second archive kept a height from a venue at every try](../bugs/catching-up/no-honest-validator-has-the-link.md) |
| A false error | [Python said that its key was refused, when the validators' clocks had only been set back](../bugs/clients/stale-credential-taken-for-a-bad-key.md) |

**Played,** on real validators. "The machines" are the six of `check/attacks/test_many_machines.py`, with its wrong clocks and lost journals, and with new seeds. The scripts were not kept.

| Attack | Result |
| --- | --- |
| The machines, six runs on four validators that are killed, paused and cut off. In five the validators' clocks also leap by up to an hour, are set back, or are fast at a start. In four every venue's link breaks, stalls and dribbles, and a fifth of what the nearest validator sends is flipped, cut or replayed. | Each id was paid once, and the log bore out all 6,074 final answers. One of those runs had first shown the second fault above. |
| The machines, twice, through four chains of one validator, each exported from the last. 40 cycles were left half paid at an export, ordered and not. | No batch was paid twice, and each cycle was finished or withdrawn. Of 4,558 answers none was false, and each `used_before` was of an id that an earlier chain had used. |
| The chain's time is stuck an hour ahead, and a cosigner holds a whole draft | It did not commit in the 8 s that it was sent for. The drafter withdrew, both were told "never", and cycles went on. |
| Two cycles of 2^20 transactions over TLS, each paid in one language and repeated in the other with no journal; 390 cycles at once; 3,000 batches in one call | The same receipts, and the right balance. |

**Only reasoned**

| Attack | Why it fails |
| --- | --- |
| A liar shifts the border between a batch and its signatures, now that Python reads no transactions | The digest covers the terms, which say how many signatures follow. |
| A venue makes a true height that Python's bounds refuse | Python counts less weight than the chain does, and the bound on results is Rust's. |
| An overdue draft spoils the parcels that carry other venues' cycles | A carrier gives it up before its peers refuse it. Where they differ, a standby carries the cycle, as it does past a liar. |
| An honest validator's many short replies use up the client's allowance for what is not a body | That slows or ends one response. The answers so far are kept, and only the rest is asked for again. |

**Seen and left.** Beside a hostile venue that fills a height, each liar can still make Python parse false results four times as long as that height's batches. That was not run.
On a narrow link, Rust gives each near liar that stalls up to 14 s before it reaches an honest validator. While a validator's clock is behind a busy venue's credentials, nearly each of Python's requests is sent twice or more.

## A fifth check

A fifth person attacked the fourth's mends, and read what `used_before` says. **No way was found to pay an id twice, or to get a false receipt or "never".** But a venue could be stuck in two ways, and one message said more than was known.

| Kind | Fault |
| --- | --- |
| Stuck | [Near liars that stalled kept Python from reading or drafting](../bugs/clients/near-liars-stall-every-read.md), on a good link |
| Stuck, and a false message | [A height that took over 7 s was never read](../bugs/catching-up/a-height-had-seven-seconds.md), and `used_before` said that nobody held it |

**Played.** The scripts were not kept.

| Attack | Result |
| --- | --- |
| Python behind 150 addresses of four real validators, of which the 49 nearest stall | The first fault. Cycles were paid in 1 s throughout. The command was not run so. |
| The command and Python on four real validators, over connections on which one height takes 12 s | The second fault. |
| After the mends, with made-up answers in real time: 101 have pruned a height, and 49 stall or refuse at the last moment | Python called it pruned in 46 and 56 s, within its patience of 60 s. |

**Only reasoned**

| Attack | Why it fails |
| --- | --- |
| Liars say or omit `behind` | They are at most `f` of the `n − f`. An honest validator's refusal is short enough for Python to see the field, and has none if it is false. |
| Liars name a time for a credential, or withhold one | It changes only the credentials for them, and `NotAdmittedError` needs `n − f`. |
| A message advises a new id | Still only that of a `mandate` that has committed and failed. |

**Not tried.** Liars in consensus against overdue drafts, and false results beside a hostile venue.

## A sixth check

A sixth person attacked the fifth's mends, and played the false results that the fourth had left. **No way was found to pay an id twice, or to get a false receipt or "never".** But a venue could be stuck in two ways.

| Kind | Fault |
| --- | --- |
| Stuck | [One near liar had every draft of a net expire as it was made](../bugs/clients/a-net-expires-as-it-is-drafted.md), in both languages |
| Stuck | [Liars' false draws kept Python from a receipt](../bugs/clients/false-draws-hold-up-python.md), beside a hostile venue |

**Played,** on four real validators, alone or behind 150 addresses of which the 49 nearest lie. The scripts were not kept, and nobody else has attacked these two mends.

| Attack | Result |
| --- | --- |
| Python follows the log while the 49 stall, twice for 240 s | No error, and 4,563 and 6,400 heights. |
| The 49 answer each read of an account with two million false meters, while Python drafts a net of 32 accounts and settles a cycle | Both succeeded, and the draft had its whole life. But they took 49 and 69 s, most of it in parsing, which blocks the event loop. |
| One near liar of four stalls every search of history. The command repeats a cycle of 250 batches with no journal. | The receipts, in 12 s. |
| The same, but it withdraws that id | It looks up each batch in turn, and needed 132 s. So it was `unanswered` unless given a longer `--timeout`, which its message now advises. |

**Only reasoned**

| Attack | Why it fails |
| --- | --- |
| A counterparty gives `conclude` another draft, after the journal was lost | One without our signature is only watched, and the answer is still the batch that took our id. One with it must name that id. |
| A withdrawal satisfies the `after` of an ordered batch | What is left of an ordered cycle is one hole, which one batch takes wholly or not at all. |
| Liars and one validator that lags date a withdrawal in the past | The proof that it has expired raises the height of every later read. |

**Seen and left.** In Python's `log` each liar that stalls doubles the time for the next, so five in a row use up the patience. By arithmetic that is one in a hundred of the pages that begin with one of 49 liars.
The reader must then go on from its cursor. **Not tried:** the command and the Rust library among 150, and liars in consensus.

## A seventh check

A seventh person attacked the sixth's mends and [those of the log's readers](../bugs/clients/one-liar-holds-a-reader-for-ever.md), and judged the three delays that the sixth had left.
**No way was found to pay an id twice, or to get a false answer.** But a venue could be stuck in four ways.

| Kind | Fault |
| --- | --- |
| Stuck | [False meters used up Python's patience, and false draws got round their fix](../bugs/clients/false-meters-hold-up-python.md) |
| Stuck | [The command's withdrawal of a large cycle timed out at every try](../bugs/clients/a-large-id-meets-the-timeout.md) |
| Stuck | [Python's log did not find the only archive](../bugs/clients/python-misses-the-only-archive.md), beside liars |
| Stuck | [A Rust reader that dropped its wait within each round trip never got the log](../bugs/api/a-busy-reader-never-gets-the-log.md) |

**Played,** on four real validators, alone or behind 150 addresses of which the 49 nearest lie. The scripts were not kept.

| Attack | Result |
| --- | --- |
| Python drafts a net of 32 accounts while the 49 stall every search of history, or send false meters. Another venue signs it, both conclude, and it is drafted again. | Each of four drafts had 9.8 s left and all its proofs, and committed. |
| The command drafts a net of 200 accounts beside a near liar of four that stalls, or sends false meters | 15 and 6 s, and the draft's life began after that. |
| That liar sends the command false draws, or stalls its `statement`, also with one archive | True answers in 1 and 8 s. |
| Python cancels `log` every second for 150 s, while the 49 stall | It got past them in about a minute, and then kept up, with no gap or repeat. |
| After the mend, six Rust readers drop their waits at random for 150 s, and two also stay away for long. The near liar changes among nine manners. | No gap, repeat or error. The four that did not stay away kept up, and waited 14 s at most. |

**No broken promise.** Five liars in a row still use up the patience of Python's `log`, by arithmetic in one page of a hundred that begin with a liar. The package says that a call then raises `UnansweredError`,
and no wait is promised. The next try draws its validators afresh, so a reader that goes on from its cursor is not stuck. Twelve of twelve tries succeeded.

**Seen and left.** By reading, a Python caller that cancels any other read within 2 s meets the same near liar at each try. Nothing promises otherwise: `patience_s` is the way to bound a call.
**Not tried:** the command and the Rust library among 150, and liars in consensus.

## An eighth check

An eighth person attacked the seventh's four mends. **No way was found to pay an id twice, to get a false answer, or to be stuck at every try within the stated limits.**
One mend had made a lesser fault, with no liar: [one dropped connection to the only archive ended Python's `log` at once](../bugs/clients/one-dropped-connection-ends-the-log.md). A second try got past it. Nobody else has attacked its mend.

**Played,** on four real validators, alone or behind 150 addresses, unless it says otherwise. The scripts were not kept.

| Attack | Result |
| --- | --- |
| The seventh's setting for the only archive, 140 times, with each request traced | One failed: five liars in a row had 2, 4, 8, 16 and the last 30 s. With made-up answers and a simulated clock, 61 of 5,000 failed, all in that way. |
| The command withdraws a cycle of 12 batches with `--timeout 4`. After 1.6 s every link goes dark, or spoils its answers. | `unanswered` after 5.6 and 5.5 s. With `--timeout 0` it ends within a second. |
| A Rust client drops 1,500 readers of the log in mid-request, three times: beside honest validators, and beside two kinds that stall | 9 s later it had no more tasks than before. It still read the log. |
| One Rust reader drops its wait every millisecond for 25 s | 1,363 heights, with no gap or repeat, and at most four more tasks. |
| Python passes over 200,000 random lists of meters, and as many strings of junk, with no validator | It stopped at the right byte, or refused. |
| The six new tests of those mends, 4 to 12 times each, on 32 cores at a load of 130 to 190 | None failed. |

**Only reasoned**

| Attack | Why it fails |
| --- | --- |
| Liars keep restarting `--timeout` | Only a verified fetch restarts it: a receipt and a height for each batch of the id, and each account that a draft describes. No loop fetches for ever. |
| A liar claims a huge count of meters or draws, to have Python scan the same bytes many times | A scan either ends in a refusal, or passes a fixed share of what it scanned. |

**Seen and left.** With made-up answers, Python's `log` never read a height that only an archive had and that took 25 s, until `patience_s` was 90. That is [the known limit](../bugs/catching-up/a-height-had-seven-seconds.md) of about 7 Mbit/s.
The example venue keeps no cursor when it reconciles, so after five liars in a row it reads its statement from the start. Its payments are made by then.
**Not tried:** the command and the Rust library among 150, and liars in consensus.
