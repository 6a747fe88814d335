# A release has no LTO, and the tests come in two tiers

**State:** in force
**Area:** tools
**Decision:** A release is built with one codegen unit for each crate, and no LTO or debug information. A plain `cargo test` runs the quick tests, mostly unoptimised. CI runs all of them under `cargo nextest`, and 43 mutants in one more build.
**Cost:** A plain `cargo test` starts no network, and does not check the vectors. CI builds the workspace three times. Backtraces have names and no lines.

## The problem
A review measured 56 CPU-minutes for a release, and half an hour and 10 GB for the README's tests on four cores.
Every figure below is user and system time, from a wrapper around each call of `rustc`, `cc` and each test. The 32 cores were shared, with a load of 20 to 170,
so no wall time here means much. Each build was made once.

## The release
`cargo build --release` took 3,057 s. Two thirds of that was four final crates, since thin LTO optimises everything that a program reaches once more:
`tidewater` 806 s, the lab 599, `tidewater-next` 352, and the Python extension 273.

| Change | Gain | How it is known |
| --- | ---: | --- |
| The lab stands in for the next release, so `tidewater-next` is gone | 352 s | Its own line in the first build |
| Default members, which leave out the Python extension | 285 s | Its own lines, and pyo3's |
| One codegen unit and no LTO, and no debug information in dependencies | 675 s | A second whole build, of the same commit, took 1,745 s with all three |
| No line tables in our crates | about 140 s | The lab's library went from 117 s to 97, and the same share is assumed of the rest |
| `cli` at level 2 in four units, with no line tables | 68 s | Built alone: 234 s to 166 |
| Lower levels for SQLite, zstd, `hand-over` and eight cold dependencies | about 80 s | Estimated. SQLite took 85 s at level 3, and 30 at level 1. |

That adds up to about 1,460 s, or 48%. **The last three rows have not been timed together in a whole build.**

The second build against the first:

| | With LTO | Without |
| --- | ---: | ---: |
| A validator's CPU for a transaction, with four at 20,000 a second: mean and range of ten runs in turn | 4.64 µs (4.39 to 4.89) | 4.61 µs (4.44 to 4.80) |
| Instructions of `tidewater-lab sim --validators 7 --seeds 1..2`, by callgrind | 1,988 M | 1,967 M |
| Instructions of `tidewater-lab exec --threads 1` | 1,733 M | 1,693 M |
| `exec`, serial, CPU for a transaction: median and best of 40 runs in turn | 206 and 168 ns | 214 and 162 ns |
| The same, parallel | 215 and 165 ns | 225 and 167 ns |

So a validator is no slower. Execution alone may be: its medians are 4% worse, and its best runs are not. That should be repeated on a quiet machine.
The last three changes of the first table were not in these programs.

**Tried and left:** `cli` at level `s` saves about 40 s more, and `submit` of 200,000 lines then took 0.20 s of CPU instead of 0.18.
With one unit, `cli` was a serial tail of 227 s.

## The quicker signature check
Only the lab and the simulator link it. `tidewater` went from 312 packages to 258. That saves nothing in a build of both programs, and about 85 s of the demo's.
A cargo feature would have been unified into `tidewater` whenever both were built. So the node takes the check as an argument, and `tidewater-lab node` passes it.
Building both still turns on some features of shared dependencies, such as `zeroize`, and adds three small packages. `scripts/build_release.sh` builds `tidewater` alone.

A validator in the lab allocates through the simulator's counter, which adds a few instructions to each allocation. `--node-set fast_signatures=false` measures `tidewater` itself.

## The tests
**A wrong guess:** level 1 would be much cheaper to build than level 2. All the tests still took 47 CPU-minutes to build at level 1. For the crate `store`:

| Flags | Seconds |
| --- | ---: |
| Level 2 with line tables, as it was | 26.3 |
| Level 2, one unit | 17.9 |
| Level 1 | 18.2 |
| Level 1, `lto = "off"` | 13.2 |
| Level 0 | 3.7 |

So only level 0 is cheap. Running all tests took 113 CPU-minutes, of which `sim` took 45 and `validator` 30. No profile fits that in 40, so there are two tiers.

| The quick tier | Build | Run |
| --- | ---: | ---: |
| Level 0, with six crates at level 1 | 16.4 min, 3.5 GB | Stopped after 13 min |
| Those six at level 2, and the quicker signature check | about 19 min | 6.7 min |

At level 1 a crate reuses its dependencies' copies of generic code, which were unoptimised: `Vec::extend_with` was 44% of the store's tests.

The slow programs have `test = false`. That keeps `cargo test --workspace` as the command, with no tool to install, and does not even build them. Thirteen slow tests in the other programs are ignored.
**A trap:** beside `--tests`, cargo ignores `--test '*'`, so the first `.ci/rust` silently ran none of the slow programs.

One program for each crate left 19 of 56. Its gain was not measured alone. Each had linked its own copy of the client's generic code: three examples of under 100 lines took 42 s each at level 1.
The examples stay, since at level 0 those three take 5 s each, and a release builds none.

## CI
Steps are scripts, run by `xargs` in two phases, since compiling would starve the tests of real processes. Nextest starts the longest tests first, and gives the simulated ones only spare CPU.
Eight virtual environments are one. The first whole run took 1,004 s beside a load of up to 170, with the old releases already built, and without the README's tests or the mutants.
The second had them all, and took 1,283 s beside other builds and a load over 100: 603 s to build, and 680 for the migration's tests, which have had more workers since. **No run has had the machine to itself.**
The three old releases took 43 CPU-minutes and 241 s to build. Their `cli` has been unoptimised since.

## Mutants
Each of 229 patches needed its own build, so nothing ran them, and three lines of context outdated them.
A mutant now names one expression in a crate. All are planted at once behind a variable, which costs one build of 13 CPU-minutes, and 2 to run.
Those of progress, memory and the previews went. Two that only a sweep had caught got direct tests, in `syncing.rs`.

Also gone are a few of safety that change a pattern or a field and not an expression, and those that repeat a rule which another covers. All 229 are in `0f4186d4`.

## Timed afterwards
On `b4810eab`, in a fresh clone pinned to four cores of an idle machine, `cargo test --workspace` took 479 s with its build, and 3.5 GB. Beside a run of CI it took 811 s. All of `.ci/run` took 715 s on 32 cores. [A release took 1,117 CPU-seconds](../measurements/what-protocol-12-cost.md#the-build).
