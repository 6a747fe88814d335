# Python is a binding

**State:** in force
**Area:** clients
**Decision:** The Python package is the Rust client behind PyO3, and holds no codec, verification, journal or networking.
**Cost:** `pip install` from source needs Rust, and takes minutes. The Go check is now the only second reader of the formats.

## The problem

The package was [a second client](018-the-python-package.md) of 4,706 lines. A review found that a busy venue never recovered from a stall of a minute, and that its
statement read more slowly than the chain wrote. Each of the coming changes of format would also have been made twice.

It is now 1,170 lines of Python, mostly dataclasses and docstrings, and 1,540 of Rust in `crates/python`.

## Figures

One machine of 32 cores with a load of 50 to 80 from other work, so **every time is rough**. Real chains with TLS, on loopback. The validators and the command
were development builds, which are optimised and keep their assertions. "Before" is the package of `a7e4c72`.

| | The command | Before | After |
| --- | ---: | ---: | ---: |
| A cycle of 100,000, with references and 2 or 4 postings, 4 validators | 0.58 to 0.89 s | 3.5 to 3.9 s | **0.53 to 0.65 s** |
| Its CPU time | | 2.9 to 3.3 s | 0.09 to 0.17 s |
| The longest block of the event loop meanwhile | | 128 ms | 13 ms |
| Making its `Settle`s, which is not counted above | | 0.28 to 0.38 s | 0.13 to 0.29 s |
| A cycle of 1,000,000, and peak memory | | 18.2 s, 862 MB | 3.1 s, 528 MB |
| A statement over 600,000 transactions, for a venue with no rows | 0.28 to 0.38 s | 20.9 s | **0.23 to 0.36 s** |
| The same with 1,800,000 rows | 0.82 to 1.07 s | 17.5 s | 2.9 to 3.4 s |
| … of which waiting for the library | | | 0.2 s |
| Netting 100,000 trades, on a local test chain | 0.29 to 0.32 s | | 0.30 to 0.34 s |
| Proved accounts a second, one at a time | | 201 | 187 to 445 |
| 100 cycles at once, 7 validators | | 8.9 s | 0.7 s |
| 400 at once | | all 400 unanswered after 62 s | 2.7 s |
| CPU time for a small cycle, and for a co-signed trade, 10 validators | | 60 ms, 120 ms | 10 ms, 20 ms |
| Five cycles a second through a stall of 60 s: time to catch up | 0.5 s, for one cycle | never; 930 descriptors | **2.4 s**; 22 descriptors |

Python's cycle beats the command's because its client is already connected, and it parses no file. Reading accounts one at a time gained little that shows on so busy a machine.

## How Python waits

| Option | |
| --- | --- |
| Block in Rust with the lock released, under `asyncio.to_thread` | A thread for each call, and a cancelled call goes on running. Not built. |
| Complete an `asyncio` future from Tokio's thread, as `pyo3-async-runtimes` does | That thread must take the interpreter's lock, which is unsafe while the interpreter exits. Not built. |
| A socket for each call | 400 calls would take 800 of the usual 1,024 descriptors. Not built. |
| **One socket for each loop, which Tokio rings** | A result stays a Rust value until the caller's thread takes it. Cancelling aborts the task. |

So Ctrl-C is `asyncio`'s own, and exit needs no hook.

**A fork** leaves the child with no threads, and perhaps with held locks. Worse, dropping a journal unlocks it, and that lock is shared with the parent. So
whatever holds a client remembers its process, and in any other is refused and leaked. The child gets a new runtime.

**Closing** must free the journal before it returns, since programs reopen it in the next line. It ends the calls, waits until they are dropped, and then waits for any write.

**Patience.** The library never gives a cycle up, and the package promised `UnansweredError`. A plain time limit would end the wait for a draft that lives ten minutes.
So a call gives up when, for `patience_s`, the client has verified no new height and fetched nothing. It also asks the library whether the chain has forked: without that, a halted chain was only "unanswered".

## How values cross

Transactions cross in the JSON form of a cycle's file, so a new kind needs nothing: it goes in as a `dict`, and comes out as an `Other`. Only `Settle` has a short cut.
Results are made in Rust as the package's own dataclasses, so a changed field is an error when the workspace compiles, and receipts can still be pickled.
For that reason the crate is an ordinary member of the workspace. `PYO3_NO_PYTHON` in `.cargo/config.toml` lets it build with no Python.

A frozen `Movement` took the statement of 1,800,000 rows 3.4 to 4.6 s, and a plain one takes it 2.9 to 3.4 s. That misses 1.5 times the command's time, and the excess is Python's own objects: making
1,800,000 of them by themselves takes 2.8 s of CPU, or 0.7 s with the garbage collector off. A class of Rust's, which the collector ignores, would be quicker. It was not built, since
`dataclasses.asdict` would stop working, and 550,000 rows a second is well above what a chain writes.

## The build

The profile `wheel` unwinds, since `release` would abort the interpreter on a panic. A cold build takes 7.5 minutes of CPU, which was 80 s here. `.ci/extension` makes it once, beside the other compiling. With
`use-base-python`, a `pip install` into another environment then takes 6 s, of which cargo has 0.2 s.

## What the port found

The Python client had three fixes that the Rust one lacked, and its tests failed against the binding. All are now in `crates/client`.

- Among 150 validators, with 49 liars that stall, the log was not found at the only archive within 60 s. A search now asks many at once, by lot, once one validator has pruned
  the height *and* another has stalled. That takes 9 s. Sweeping at the first refusal was rejected: on a narrow link, the copies from many archives would crowd each other.
- One dropped connection to the only archive ended the log with `not_held`. Those that have not refused now have the same 5 s as in any other read.
- A receipt's height that takes 14 s to arrive was asked of everyone at once, 6 s at a time, for the whole of `read_timeout`. For the command that is 20 s, but Python's is its patience,
  so it never got to fetch the height alone. That stage now lasts 12 s. I had first taken Rust's test of 8 s to be as strict, and it is not.

The first try at the second made a reader wait 35 s more for a liar that had already stalled three times. The 5 s now count from the first pass.

## Which tests became what

All 108 attacks run as before. Four caught batches by overriding `Client.submit`, which a `Venue` no longer calls. They now catch them on the wire, with `keeper.py`. The fast
clock was a patched `time.time_ns`, and is now a real one, by `LD_PRELOAD`. So are the wrong clocks of the package's tests.

Tests of the package that are not listed here are unchanged but for the words of an error, and for HTTP/2 in their proxy. A Rust test is in `crates/node/tests/api` unless its place is given.

| Was | Is now |
| --- | --- |
| `test_hostile.py`, `test_signatures.py` | Gone with Python's decoder and its ZIP-215. Rust and Go read the same vectors and random cases. The quoted key is in `test_a_bad_file_is_named…`. |
| `test_routing.py`, all 8 | Gone with Python's routing. Their originals are in `crates/client/src/routing`. |
| `test_journal.py`: 9 of bytes, syncs, damage, locks and late files | `crates/client/src/journal/tests.rs`. A failed write is still tested here, now with a real limit on the file's size. `test_upgrade.py` opens the old package's files. |
| `test_vectors.py`: the genesis, members, dates, cuts, certificates, replies and state proofs | Rust's own tests of the same vectors, and `crates/cli/tests/files.rs`. `test_ceremony.py` still has the package refuse bad genesis files. |
| `test_vectors.py`: 4 that false draws, meters and records are cheap to refuse | Gone with the skimming that Python's speed needed. `a_liar_cannot_make_a_client_hold_much_more_than_a_true_answer_takes` bounds a false answer. |
| `test_rude_liars.py`: a false TLS record | The same, now around a whole `settle`. |
| … a host that cannot be dialled; a response that is mostly not its body | `a_validator_whose_host_cannot_be_dialled_is_only_down`; `crates/client/tests/rude_validators/main.rs` |
| `test_access.py`: a validator without the genesis's key | `tls_refuses_another_validator_at_the_address_and_the_same_key_on_another_chain` |
| … credentials that are stale twice running | `test_credentials_that_are_stale_again_and_again…`, through a proxy |
| `test_ids.py`: 3 among 150 validators, and a near liar that gets every search | `test_large_committee.py`, against 150 imitated servers in place of patched methods. `the_nearest_validator_cannot_hold_the_log_back_by_trickling_it` has the near liar. |
| … one batch is not ordered, and 2^20 | `an_id_has_one_cut_and_room_for_2_to_the_20_transactions` in `cycle.rs`, and `test_a_bad_argument_is_an_invalid_error` |
| … a height that takes 14 s | The same, in real time |
| … a height that is slow to verify | Gone with verifying in Python. The library verifies after a validator's time has ended. |
| … a slow or busy archive, and a liar that uses up its tries | `a_slow_archive_is_waited_for…`, `an_archive_that_is_busy_for_a_moment_is_asked_again`, `a_liar_that_stalls_only_once…` |
| … 2 of a narrow link | `an_archives_height_is_fetched_alone_if_its_copies_have_crowded_each_other` |
| … a draft's life starts after its reads; `test_cosigning.py`: a draft that is given again | Their namesakes in Rust |
| … a reader that keeps cancelling; a program that was idle for a day | The same, through a proxy |
| `test_liars.py`: a liar and a laggard, and a stuck time | Its namesake in `check/attacks/test_stuck_time.py` |

`test_interpreter.py` is new: Ctrl-C, threads, a fork, exit, closing, descriptors and bad arguments. So is `test_netting.py`, which nets 100,000 trades.
