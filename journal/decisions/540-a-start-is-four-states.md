# A validator's start is four states, and the safety core says why

**State:** in force
**Area:** catching-up
**Decision:** Whether a validator may sign is one enum, `Starting`, `Running`, `Forgotten` or `Returning`, with one pure function of transitions. What a start waits for beyond its answers is a second enum.
**Cost:** A transition that the function does not allow now panics, also in a release. The protocol's code is 450 lines longer.

## The problem

[A fifth state came later](720-an-overtaken-start-awaits-no-straggler.md).

A review found that a new engineer could not carry on a validator's start. Two flags and a round in `Rejoin` were changed by five
methods, and callers rebuilt the state from them, as in `is_cleared() || !has_forgotten()`. Four waits were one nested condition.
The protocol's code also had 9 comments inside functions and 1.5 assertions in 1,000 lines, where its peers have 51 to 176 and 4 to 8.

## The options

None was timed, since no behaviour may change. Only the first and the last were built.

- **Four states, and an enum of waits that guards one transition.** Taken. The model check still compiles `rejoin.rs` alone.
- **The waits as states too.** They are not stages. An answer can stop counting, and a later certificate can bring an earlier wait
  back. Their timers also run once in a start, so a running validator that finds it has forgotten does not wait again. As states
  they would need nearly every edge, or a change of behaviour.
- **Witnesses and the end of an epoch as states.** Each is independent of the four. A validator below a witness may be in any of
  them, and one that has signed a hand-over must carry its state into the next epoch. They stay apart.
- **One fetcher.** [Set aside before](../set-aside/fewer-rules-for-catching-up.md#what-we-kept), and that still holds: the three share
  only the doubling. They are now `ChunkFetcher`, `VertexFetcher` and `ParcelFetcher`.

## Can a peer cause the panic?

`crates/validator/tests/validator/starts.rs` mixes power cuts, wipes, images, damage, slow syncs, cut links, false answers and keys in use twice. Each seed has 150 such steps, and must end with a chain that goes on. None of 316 seeds found a panic.

## The same behaviour

These four sweeps of `tidewater-lab sim` print the same bytes before, after the enum, and after the renames and assertions. Together
they have 36,894 commits, 1,069 crashes, 772 power cuts, 90 validators that forgot, and 101 changes of epoch.

| `--validators` | `--seeds` | Other flags |
| --- | --- | --- |
| `4..=10` | `0..60` | `--rigour full` |
| `4..=7` | `100..124` | `--rigour returns` |
| `4..=7` | `200..240` | `--epochs` |
| `4..=10` | `300..330` | `--rigour stalls` |

With the new assertions on, 127 fresh seeds from 5,400,000 up passed, under every rigour but `modest`. That is a small sweep: the machine was full.

## The counts

They are of `consensus/src` and `validator/src`, without test files, fixtures or trailing test modules. A comment is an indented line that
begins with a plain `//`. An assertion is `assert!`, `assert_eq!` or `assert_ne!`, with or without `debug_`. The safety core is `consensus`
without `legacy`, and `finality`, `epochs`, `disk`, `validator` and the three files of a start.

| | All, before | All, after | Core, before | Core, after |
| --- | ---: | ---: | ---: | ---: |
| Lines | 19,824 | 20,273 | 8,553 | 9,015 |
| Comment lines in 1,000 | 9.2 | 18.5 | 8.0 | 29.0 |
| Assertions in 1,000 | 1.2 | 2.5 | 2.1 | 4.9 |
| Comment lines over 100 columns | 549 | 393 | 145 | 3 |

The core has reached its peers in assertions, and not in comments. Most of its functions are a few lines under a comment that already
gives the reason. The rest of `dag`, and `data` and `peers`, were being changed for other reasons, and have not had this pass.

## What was not asserted

- **That no vertex is signed once a later epoch is known.** Another thread can teach the chain a hand-over at any moment.
- **That the certified height is never above the last one given to execution,** at every step. An epoch's end lowers the second, and
  it was not shown that a fork cannot then break this. It is still asserted where a height becomes final.

One new assertion, that a header is signed only near the synced height, states the rule that the mutant `heights-from-unsynced` breaks. So that
mutant may now be caught by the assertion, before its test can notice.
