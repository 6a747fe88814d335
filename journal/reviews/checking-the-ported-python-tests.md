# Checking the ported Python tests

When [Python became a binding](../decisions/087-python-is-a-binding.md), many of its fault tests were rewritten or deleted. This is an independent check of every change since `a7e4c72` in
`sdk/python/tests`, `check/attacks`, `check/*.py` and `.ci`. It was made by reading the differences and the Rust tests that are said to replace them. Only the tests of the first table and their neighbours were run.

**Eight tests asked less than before. Seven have their demand back, and pass,** so the client had kept those outcomes. No fault was planted to see them fail.

## Weaker, and restored

| Test | What it had lost | Now |
| --- | --- | --- |
| A read gets past 49 near liars | The median of 20 reads was under 30 s. It had become one read within 60 s. | 20 reads, under 30 s, in real time. They are made at once, where they were made in turn. |
| A liar that stalls does not use up the archive's tries | Its Rust counterpart also accepts `not_held`. | Back in `test_large_committee.py`, where it demands the receipt. |
| An honest validator gets a narrow link to itself | Both cases of seven validators: the nearest stalls, or only the two farthest are archives. Rust has one archive of four. | Both are back, against imitated servers. |
| A reader that keeps cancelling | Its second request went to another validator. It had become any success within 120 s. | A second test demands that again. It takes about 7 s, so the move is not immediate. |
| A statement makes one read for a page | It counted calls, and then distinct paths, which would hide 250 reads of one page. | Two pages, and at most one request for each page and validator in all. Exactly two requests is too strict on the wire: the one such run made three. |
| A payment is made once despite a broken redirect | The proxy no longer sent `Location: https:nowhere`. | It does. |
| A host that cannot be dialled | The host `xn--a` | In Rust's list |

## Weaker, and not restored

The test of a program that was idle for a day moved both clocks. It now moves only the wall clock, as when a machine sleeps. A day of the monotonic clock, with no new height, is not tested from Python.

## As strict

| Tests | What changed |
| --- | --- |
| `test_many_lost_journals`, `test_numbered`, `test_numbered_trades`, `test_old_chain`, `test_many_machines`, `test_stuck_time` | Batches are caught on the wire. `test_numbered` also asserts that some were caught. |
| `test_standby`, `test_liars` | A real wrong clock replaces a patched one. |
| `test_liar`: damaged books | Validators rightly hold different certificates of one header. So the certificate is verified, and the header compared. |
| `test_cosigning`, `test_example`, the rest of `test_journal` | The words of errors. A failed write now comes from a real limit on the file's size. |
| A height that takes 14 s; a pruned receipt and the only archive among 150; a false TLS record; stale credentials | Real time and real sockets replace patched methods. |
| `check/once.py`, `check/rest.py` | Calls are ported. |
| `.ci` | One environment is shared, and `stubtest` is added. |

## Gone with their mechanism

Python no longer has the code that these tested. Each has a counterpart in Rust, which [the decision](../decisions/087-python-is-a-binding.md#which-tests-became-what) names.

- The journal's 9, routing's 8, `test_hostile`, `test_signatures`, and the formats in `test_vectors`. `.ci/differential` now compares two decoders, Rust's and Go's, in place of three.
- A draft's life, a draft that is given again, a slow or busy archive, a near liar that gets every search, a validator with the wrong key, and a response that is mostly not its body.
- A liar and a laggard with a stuck time. Its namesake among the attacks uses the command.

The four tests that a false answer takes few *steps* to refuse have only a bound on its size in their place. The test of a height that is slow to verify has nothing.

## The product changed on purpose

- Whether a cycle is ordered is no longer part of its id, so that case of `id_reused` is gone.
- A proxy that ends TLS is refused, where a test had required that it work.
- `UsedBeforeError.answers` is gone. That the rest is paid is still checked, by the balance.
