# What is left to delete

**State:** in force
**Area:** tools
**Decision:** The second list of liars, four dead functions and three crates' import circles go, and 14 scripts are filed. The third ledger, the private simulators and the long checks stay, since nothing as strict replaces them.
**Cost:** `crates/*/src` has 147,000 lines, so the target of 120,000 is missed. What ships, without its tests, has 111,000.

## The problem

[A review](../reviews/findings/code.md) counted 132,000 lines, listed what to delete or merge, and set a target of 120,000 with the new
features in. Most of its table had been done, and the count had still risen to 146,000.

## The count

These are all the lines of `crates/*/src/**/*.rs` at `cadeb352`. A test is whatever stands under `#[cfg(test)]`.

| | Lines |
| --- | ---: |
| Code that ships | 84,768 |
| Its comments | 15,357 |
| Its blank lines | 10,725 |
| **What ships, without tests** | **110,850** |
| Tests inside those crates' sources | 10,929 |
| Test rigs: `adversary`, `sim`, `lab`, `workload` and `fast-signatures` | 25,465 |
| **All** | **147,244** |

The review counted the last row, so 110,850 does not meet its target. Moving the tests and rigs elsewhere would meet it, and change nothing.
This work itself added about 430 lines, for [the hand-over's stages](530-a-hand-over-has-stages.md), [the round trip](531-one-round-trip.md) and the headings of new modules.

**The wrong guess was that much would be dead.** In a copy, each of the 2,290 public functions and constants outside `cli` and `python` was
marked `#[deprecated]`, and `cargo check --all-targets` then named every use. Five had none. Three went, with a helper of one.
`Verified::into_inner` stays, as four lines in the crate that everything is built on, and clippy demands the other, an `is_empty`.
Another 31 are used only by tests and examples. A search for runs of eight equal lines found 67 pairs. Two were real copies, and both are
gone: the liars, and the start of two checks. The other pairs of equal text are short, and mostly forward a trait's methods.

So 27,000 fewer lines means fewer features, or a smaller protocol.

## The review's table

| Row | Now |
| --- | --- |
| Previews | [Gone before](230-one-core.md). `types/src/legacy/preview.rs` has 63 lines, which read the test chains that used them. |
| Freed ids | [Gone before](245-the-ledger-never-forgets-an-id.md), but for reading and migrating what the releases stored. |
| Old protocols | [One runs](235-one-protocol-runs.md), and the two `legacy` folders have 804 lines. A search for earlier releases in the sources found only code that reads, migrates or refuses what they left. |
| Three fetchers | **They stay,** at 863 lines. Vertices are asked only of their citers, and parcels of one holder at first, since wider requests once stopped a chain. Merging them changes behaviour under attack, and needs sweeps of its own. |
| Waste, debtors and the rate limiter | **They stay.** The one rule that was to replace them [was built, and lost](341-a-bound-on-executions-backlog.md). |
| Bars | **They stay.** They [change the state](200-a-key-can-bar-what-it-cannot-commit.md), so removing them takes a new protocol. |
| `doubt.rs` and `highest.rs` | **They stay.** They guard a start on an old image, and no replacement was tried. |
| The hand-written schema | [Derived before](262-openapi-is-derived.md). |
| The imitation of `psql` | **It stays.** [Every validator would link libpq](162-postgresql-as-it-is-run.md). |
| `logging.rs` | **It stays.** `tracing-appender` would drop the newest lines where this drops the oldest, and the newest say why a validator stopped. |
| 33 timers | [They follow from one round trip](531-one-round-trip.md). |
| Two private simulators | **They stay,** at 1,371 lines, which are not in the count. One lets about 390 tests speak for a peer message by message. The other stops validators and hands their disks to a hand-over. Moving those scenes would mean rewriting fault tests. |
| Launchers | `once.py` and `recover.py` now share one. The others stay: the Go check must share no code with the product, and the rest start old releases, ceremonies or failing disks. |
| `surface.sh` | **CI now runs it,** in `.ci/faults`. Its 29 checks passed in three runs of three, in two minutes each. It is still bash. |
| `once.py`, `trade.py`, `recover.py` | **They stay outside CI,** in `check/all.sh`. Each kills venues at random while ten validators fail, for 248, 208 and 531 s. Each was run once, with seed 1, and passed. They were not moved to pytest, where they would cost the same. |
| `rest.py` | CI runs 13 of its 19 parts. `traffic`, `leaders`, `flood`, `reads`, `drafts` and `starts` run only in `check/all.sh`. |
| The third ledger | **It stays.** See below. |
| The list of liars | **There is one.** All 83 named workloads are written byte for byte as before. |
| Mutants | 44, [which CI runs](265-a-quick-build.md). |
| Scripts that nothing names | **14 are filed** in [`measurements/scripts`](../measurements/scripts), with 1,077 lines. The lab's page now names the four that are in use. |

### Why the Go ledger does not replace the model

`.ci/differential` compares results and roots on every merge, but only on 60 histories of the present protocol. The model also checks the
rules of protocols 9, 10 and 11, the reason for each dropped batch, every SIMD hasher, undoing heights, snapshots, and a new key in an
offline hand-over. Its tests fail unless every outcome comes up, one mutant relies on them, and they need no Go.

## Import circles

`api`, `books` and `cli` had circles among their top-level modules, mostly because shared parts lay inside one command or one query. Those
parts now have modules of their own. `scripts/check_imports.py` keeps it so. It reads paths, and does not see a call to a method that another module implements.

It finds circles in 13 other crates, which it does not guard: `adversary`, `client`, `consensus`, `hand-over`, `lab`, `ledger`, `settings`,
`sim`, `store`, `transport`, `types`, `validator` and `workload`.
