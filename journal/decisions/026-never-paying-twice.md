# Never paying twice

**State:** superseded by [080](080-paying-once-by-number.md)
**Area:** clients
**Decision:** A cycle has an id, which a journal ties to its signed batches and their answers.
**Cost:** A lost or restored journal could pay twice.

The chain never committed a nonce twice, and we took that to mean that a venue could not pay twice.
The [internal review](../README.md#reviews) of 4b490fc showed otherwise: it killed `tidewater submit --journal` as the first
receipt appeared, ran it again as its help said, and the payer paid again. With an interrupted cycle
in the journal, the next file exited with 0 and was never sent. And 352 of 1,696 flipped bits made the
journal forget two to six synced cycles without a word.

Every figure from here on is our own, from a shared machine of 32 cores with a load average of 40 to 90.

| At 4b490fc | |
| --- | --- |
| The command under `crates/cli/tests/kills.rs`, less its `--id`, and not run again once its output had been read | 114 cycles were paid 261 times |
| The journal: flipped bits that lost a synced cycle silently | 576 of 1,696, which includes the review's 352 |
| The journal: truncations that did | 168 of 212 |
| The Python example, with its SQLite file emptied | Paid the day again, and printed "reconciled" |

*The journal is now only a cache, and an id is a number: see [paying once, by number](080-paying-once-by-number.md).*

## A cycle needs a name

The journal marked a cycle finished before its receipts were saved, and the tempting fix is to swap
the two. That only moves the window: the command can be killed after its last write and before its
caller sees the exit. A second run with the same file is then either a retry or a new, equal cycle,
and only the venue knows which.

| What identifies a cycle | |
| --- | --- |
| "The unfinished one", as before | Cannot tell a retry from a new cycle. |
| The digest of its content | A real second cycle that equals the first is silently not paid. |
| A nonce that the venue chooses | Right, and what the Python example did. But every venue must then build a journal, with the rule about expiry. It remains as `Sender`. |
| An id, hashed to a nonce | Would survive even a lost journal. But each cycle would start a new run of nonces, and the chain allows a venue 4,096. |
| **An id, tied to its batches by a journal** | Chosen. |

What followed from that:

- **The journal keeps the answers**, so a repeat needs no chain, and the receipts and the report are
  only copies. No order of output can matter any more.
- **It keeps signed batches**, where it used to keep the unsigned cycle and sign it again. That let the
  sync run beside the signing, but the journal was right only while the code cut cycles the same way.
  Batches are already a pinned format, so Rust and Python can share one journal, as one key needs.
- **The safe type has the plain name.** `Venue` cannot be made without a journal, nor settle without
  an id. The lab uses `Sender`, which is the old `Venue` less its journal, and touches no disk.
- **A new cycle does not finish an interrupted one**, but names it. The old one may be stuck, and
  whoever gave up on it may be sending its replacement.
- **Used nonces are no longer skipped as a matter of course.** The command did that before every cycle,
  which turns a journal restored from last night's backup into a second payment. Now that is an error.
  We kept one exception: the command lets a *new* journal start on a used key, with a warning, since
  otherwise a first use would need a flag that people would learn to pass always.

## SQLite, or a file of our own

The old file told a torn tail from damage by how the file ended, and that cannot be done: a journal
cut at an entry's edge is a good, shorter journal. Something has to say how long it should be.

`scripts/journal_designs.py`, at commit a2e1135, has five designs, all in Python, with SQLite 3.40.1.
Each records six cycles and is left as a
kill leaves it. Then every bit of every file is flipped, and every file is cut to every length.
*Silent* means that it opened, and a cycle was missing or changed. "Checked" adds a checksum over all
rows, `integrity_check` on opening, and a refusal of an empty file.

| | Silent flips | Silent truncations | Syncing 500 kB: median of 100, and worst |
| --- | ---: | ---: | --- |
| SQLite, rollback journal | 5,164 of 37,056, of which 326 lost a cycle | 110 of 4,632 | 10.1 ms, 33 |
| SQLite, WAL | 77,440 of 81,536 | 9,682 of 10,192 | 5.8 ms, 73 |
| SQLite, WAL, checked | 90,048 of 120,128 | 11,256 of 15,016 | 6.0 ms, 41 |
| SQLite, rollback journal, checked | **0** of 45,312 | **0** of 5,664 | 12.0 ms, 184 |
| **One file, whose head states its length** | **0** of 6,192 | **0** of 774 | 8.5 ms, 22 |

SQLite has no checksums on its pages. Its WAL has them, and uses them as our old file did: the first
bad frame is taken for the end. No checksum of ours can notice, because it is rolled back with the rest.

So SQLite can be made to pass, with a rollback journal. But then the detection of damage is still all
ours, it still reads everything on opening, and it is no faster. What it would add is queries, which
nothing needs, and a C library in every venue's program. We chose the file: under 200 lines in Rust. It
pays two syncs for an entry, first the entry and then the head. With one, a loss of power could keep
the head without the entry, and an honest crash would need a person.

## What it costs

Cycles of 25,000 trades on four local validators, taking turns with and without a journal, in the dev
profile. Medians of 40 in ms, for each of two runs, with the worst of both in brackets.

```sh
tidewater localnet --validators 4 --dir net &
cargo run --example journal_cost net
```

| | Until the first batch leaves | After the last answer | The whole cycle |
| --- | --- | --- | --- |
| `Sender`, as in the lab | 8.9, 10.0 (37) | 2.0, 1.8 (12) | 238, 242 (341) |
| `Venue` | 26.0, 29.5 (210) | 14.0, 16.5 (73) | 264, 294 (730) |

That is about 30 ms a cycle on a busy disk, which the lab's figures do not include. The journal grew by
21 bytes a transaction, and 21 MB of it opened in 12 and 26 ms. A venue of 700 transactions a second would
write 1.3 GB a day, and should start a fresh journal now and then. Nothing compacts it.

## The tests

`crates/cli/tests/kills.rs` and `sdk/python/tests/test_kills.py` each kill at least 200 running processes, with
full disks and closed pipes for their output, and then read the balances. Moments spread evenly would
nearly all fall while the process waits, so most are counted from the journal's growing or a receipt's
appearing. A kill does not lose unsynced writes, so other tests stand in for `fsync` and look at what each
call finds, and write by hand the files that a loss of power could leave.

Four defences of the Rust `Venue` were switched off one at a time, and a test failed for each: recording
a batch that is signed again, one call at a time for an id, comparing the content, and the check that
the journal is not behind.

**A wrong test.** The old test of an interrupted cycle ran the command twice more, and *demanded* that
the second run pay again.

## An independent check

Someone who had not written this compared the replaced tests with those of 4b490fc. The three that use a
network were as strict. The journal's unit tests were not: they tore an entry at four places where the old
ones tore it at every byte, and no longer renewed one batch of several. Both are back. Reading the code as an
attacker found two faults, each shown by a test before it was mended:

- **One validator could switch off the check for `journal_behind`**, in both libraries, by answering with a
  true proof from an old height. A forgotten cycle then went out under nonces of which some were new. The check
  now takes the latest of `f + 1` reads. Demanding a recent timestamp would need only one, but it would
  rest on the venue's clock, and no cycle could be begun while the chain stood still.
- **Python gave up on an expired batch if any other of its cycle was superseded**, even in an unordered
  cycle, and recorded that as final. It now signs it again, as Rust does.

### Can the chain refuse an old id?

That would end the danger of a lost journal. It cannot be done within the ledger's rules. To refuse every old
id and no new one, the chain must remember a set that grows without end, and all that it keeps of a venue's
past is 4,096 runs of nonces.

| | Why not |
| --- | --- |
| Nonces made from the id, or one marker nonce | Each cycle is a run for ever. At a cycle every 3 s the key is dead in under four hours. |
| Markers in a small range, so that runs merge | Ids collide, and then a *new* cycle is refused. |
| The id in the log | Validators prune the log, and a liar's "not there" proves nothing short of reading all of it. |
| Ids that must rise | Would work only if they were the nonces, and ids are any text. |
| A second list of ids, beside the key | One more file to lose, in a folder that is often read-only or made afresh with its container. |

So the limit stays. Scripts rely on a new journal working with a used key, so that stays the command's default,
and `--strict-journal` makes it refuse as the libraries do.

That was a mistake, and both the default and the flag are gone: see [Recovering a journal](065-recovering-a-journal.md).
