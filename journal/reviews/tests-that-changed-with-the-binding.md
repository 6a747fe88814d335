# Tests that changed with the binding

A second independent check of the Python tests of `a7e4c72`, at `eb159448`, after [Python became a binding](../decisions/087-python-is-a-binding.md) and cycles came to run in order by default.
[The first check](checking-the-ported-python-tests.md) has a verdict for most of them. This page has what it leaves out or judges too kindly, a check of its own repairs, and the documented names.
It was made by reading. **Nothing was run, and no fault was planted.** So "weaker" means that a test asks less, and not that the client is wrong.

Test functions were listed at both commits, and their syntax trees compared. All 74 in `check/attacks` remain, and none has a new skip. Of the package's 130, 57 are gone or renamed, 32 have changed, and 41 are the same.

## Weaker, though the test's text did not change

These give no order, so the new default changed their workload. Chained batches stay with one carrier (`routing/route.rs`), and cannot commit out of turn.

| Test | What it has lost | To restore it |
| --- | --- | --- |
| `rest.py`, `flood` (P43) | Each of four cycles of 100,000 was spread over the near validators, so the window was tested against many carriers of one cycle. Each now has one. | `--unordered` |
| `rest.py`, `standbys` (P25) | Two machines raced with two batches that could commit in either order, through kills and a stall. | `--unordered`, for some ids at least |
| `test_old_chain`: a cycle that the old chain paid in part | It was unordered, as the cycles that `a7e4c72` began usually are. No case is now. | Both orders |

`test_ids` and `test_journal` also settle a few cycles of several batches in order now. Their demands are the same, and the half-paid cycle is still tried in both orders.

## Weaker, and called as strict or replaced

| Test | What it has lost | To restore it |
| --- | --- | --- |
| A false TLS record | A read was forced to go to the liar, which in one case lied in the body of a 200. The lie now ends every connection before any response, so the health check can take it and satisfy `has_lied`. No call need meet the liar. | Pass `/health`, then lie to a call, before its head and in its body |
| Stale credentials | One real validator refused 20 running, and then had to accept a true one. The 20 are now made up by a proxy and shared among four validators, and no credential is ever checked. | 20 from each, or one real validator |
| A failed write to the journal | The entry was written, and its `fsync` failed. Now the write itself fails. Rust's stand-in for `fsync` always succeeds, so **a failed sync has no test**. | Let `journal/syncs.rs` fail |
| A near liar does not get every search for a pruned page | In the Rust test that is named, nobody has pruned, so there is no search. No test was found for the lot in `log/sweep.rs`. | Two have pruned, and both others must serve |
| A slow archive | It needed 4 s to give a receipt. In Rust it needs 1.2 s. The test of 14 s slows only the log. | 4 s |
| A draft's life starts after its reads | It also demanded a verified height before the first read, so that no liar hides an account by an old one. `describe_accounts` does that, and the Rust test does not ask for it. | A stale validator, and an account that was opened since |
| It carries on when the validator that it asks first stops | The stopped one was held first in the ranking, whatever the client learnt. It is now only the nearest, and may be ranked down. | Assert at least that it was asked |
| A liar and a laggard with a stuck time | It demanded "was not seen to move". The attack that remains accepts any `bad_draft`. | Match the words |
| All 150 are asked for a pruned receipt | Each was asked exactly once. Now each is asked at least once. | Count the requests |
| No byte can be changed or cut off | Account reads and nonce reads had every byte changed, and every cut. Both cases are gone, and the decision does not say so. Rust has chosen and random hostile cases, and no such sweep was found. | The same loop, over Rust's vectors |

The first check's three open losses stand: an idle day on the monotonic clock, the four bounds on the steps of a refusal, and a height that is slow to verify.

## The first check's repairs

Its author wrote them, so they needed another reader.

| Test | Verdict |
| --- | --- |
| 49 near liars; a liar that uses up the archive's tries; both narrow links; the broken redirect; `xn--a` | As strict |
| A reader that keeps cancelling | **Weaker.** The second read went elsewhere at once. It now has 60 s and takes about 7, so it may be the first read's own time limit that moves it. |
| A statement makes one read for a page | **Weaker,** with reason: up to 8 requests, where there were exactly 2 calls. It still catches a read for each account. |

## The rest

| Tests | Verdict |
| --- | --- |
| `once.py`, `machine.py`, `Desk.begin`, `test_numbered`, `test_many_lost_journals` | As strict. Each asks for the order that it had. |
| `test_many_machines` | As strict. Its expected digest follows the new rule, and comes from the attacks' own codec. |
| Errors in the attacks | Stricter. Any `InvalidError` counted as `bad_draft`, and now its own code is compared. |
| `test_standby`'s fast clock | Stricter. It asserts that the batch is dated by that clock. |
| A malformed transaction; a batch's bytes; a proxy that passes TCP | Stricter, by new cases |
| The journal's bytes, syncs, damage, locks and late files; routing's 8; ZIP-215; weak keys; dates; cuts; a true proof of something else | Each has a Rust test. Those of damage, a torn tail and routing's three bounds on liars were read, and are as strict. The others were matched by name. |
| `.ci` | As strict, but for the third decoder, and that `/v1/witness`, which is new, may answer 400 to random bytes. PostgreSQL's tests have only moved. |

## Documented names

Every name and keyword that the package's README and `docs/` showed at `a7e4c72` still exists, and `__all__` has lost nothing. What differs:

| | In the changelog |
| --- | --- |
| `ordered` is true by default, in `Venue.settle` and `Sender.sign`. | Yes |
| `signatures.py`, to which `docs/formats.md` linked as an example of ZIP-215, is gone. | Among "the other inner modules" |
| Installing from source needs Rust. A proxy that ends TLS is refused. | Yes |
| Its README asked for "a Unix system", and now for Linux, as the main README always did. | No |

`answers` on `NotHeldError` and `UsedBeforeError`, `Key.sign` and `Genesis(fields)` are gone, and no document showed them.
