# How far the fuzzers have run

`fuzz/` has targets for most decoders of bytes from a peer, a venue or the disk.
Each starts from
valid inputs, and fails on a panic or an arithmetic overflow. Each decoder also fails if it takes
more memory than four times its input and a fixed allowance, or 100 times for JSON and for a
program's own files. `.ci/run` checks that they compile.

```sh
cargo install --locked cargo-fuzz
cd fuzz
cargo run --example seed
cargo +nightly fuzz run message --sanitizer none --release --debug-assertions -- -runs=10000000 -max_len=2048
```

| Target | Reads | Also demands | Inputs |
| --- | --- | --- | ---: |
| `message` | Every message between validators | One encoding for each value; the reply to any request for history fits a message | 25,920,781 |
| `parcel` | A parcel, and the batches in it | One encoding; its weight covers them | 37,977,025 |
| `fetch` | A request for vertices, held against a true graph | No panic, and bounded memory | 23,384,820 |
| `resume` | The ordering state, and all that is read off it | It names no stranger, and no lapsed slot is open | 21,322,087 |
| `link_packets` | A link's packets, by a real session, from a peer that has the keys | It delivers no more than it was sent, and never spins | 1,079,491 |
| `record` | Heights, a checkpoint's head, the ordering state | One encoding; only the truth matches a true header | 19,284,853 |
| `snapshot` | A checkpoint's manifest and pieces | Exactly the true ones pass | 29,755,248 |
| `validator` | Messages and parcels, by a real validator, from two honest peers and a liar that can sign | It never halts, signs twice in a round, sends a malformed message, or acknowledges a parcel that is false, unlogged or a twin | 401,707 |
| `ordering` | The messages, records and state of the new core, by a real one, with two honest peers and a liar that leads and can sign | It never sees a fork, signs a round twice, blames an honest peer or refuses its own log | 764,719 |
| `pieces` | The pieces, requests, acknowledgements, records and state of the next data plane, by a real one, with lying peers and a venue that can sign | One encoding; it never acknowledges what it has not logged, or refuses its own log | 1,993,970 |
| `batch` | A signed batch | One encoding | 33,743,679 |
| `batch_json` | The same in JSON | A round trip through both forms | 24,396,733 |
| `net` | Trades, on a small ledger with funders, meters and cosigners | The same outcomes and balances as a model of [the rules](../../docs/reference/ledger.md), and every supply kept | 12,678 |
| `api` | Paths, queries and bodies, by the real router | Every refusal has a code | 2,177,660 |
| `answers` | Headers, receipts and proved reads | One encoding; only the truth verifies | 14,654,842 |
| `answers_json` | The same in JSON, and refusals | A round trip | 9,423,825 |
| `hand_overs` | Lists of hand-overs, and saved receipts | One encoding; only the true hand-over is followed | 633,536 |
| `replies` | The stream of replies to a submission | The same replies wherever it is cut | 11,081,555 |
| `folder` | Segments, indexes and a checkpoint, with checksums filled in, by the real recovery | | 657,006 |
| `draft` | A draft's file, as a cosigner reads it | One encoding; only a batch that was signed, and a true account, verify | 13,696,350 |
| `decree` | A decree in both forms, and a proof of the council's state | Only what the council signed passes; allowed orders can be carried out | 920,834 |
| `journal` | A venue's journal, likewise | | 1,367,793 |

The counts are of `6daeed9`, where a parcel's id has its bit for drafts, but those of `net` and `decree` are of `1802cfa9`. Each target ran from its seeds for 180 s on one core of a busy machine, with `-max_len=16384`, and none failed.
`ordering` ran later, for 600 s, and did not fail either. Nor did `net` in an earlier run of 900 s and 167,340 inputs. They were built by `cargo build` with libFuzzer's flags for coverage, debug assertions and overflow checks.
`pieces` ran likewise for 180 s, with a smaller fixture than the others share, and did not fail.
`hand_overs` ran for 90 s, with coverage of only the target's own crate, and did not fail.

Runs on earlier formats found two faults, both mended: a timer in `link_packets` that was seen to late, and an ordering state that names more anchors in a round than there are validators.
A hostile review came before those, and its findings are in [the journal](../reviews/bugs-found-by-review.md).

**What this does not cover.** The runs are short, and inputs were at most 16 KB, so limits on size are left to ordinary tests. No sanitizer was on. `api`
asks a validator that has stopped, so it covers parsing and not answering, and `validator` executes
no height. TLS, HTTP and TOML are left to their libraries, and the store's watermark to its
own tests.

## On protocol 11

These ran at `opt-level` 1 with coverage and assertions, on one core each of a busy machine. None found a fault.

| Target | Reads | Time | Inputs |
| --- | --- | ---: | ---: |
| `proofs` | `HistoryPage`, `Confirmation`, `PagesProof`, `CouncilRead` and cursors | 600 s | 15,785,704 |
| `views` | `View`, `Answered` and `Awaited` | 600 s | 32,452,236 |
| `seal` | `Seal` and `Converting`, as a folder is opened | 600 s | 7,387,014 |
| `check/gateway/test_malformed.py`, with `FUZZ_SEED=1` | Edited requests, by a real gateway | 258 s | 24,998 |
| Each of the 22 older targets | | 45 s | 10,399 to 5,954,764 |

## Rust and Go against each other

If one library accepts bytes that another refuses, a liar can hand a venue a receipt that its other programs cannot read. So
both must refuse the same bytes, and read the same meaning in the rest. That covers the binary form of everything that a venue
verifies: batches, headers, receipts, reads, final answers, streams of replies, and heights of the log.

- **Named cases.** [`cases.txt`](../../crates/validator/tests/validator/vectors/hostile/cases.txt) has a line for each, with one thing wrong or at
  its limit. They are kept in `vectors/hostile.json`, which the ordinary tests of each language read.
- **Random cases.** `.ci/differential` makes one to three random edits to a true case, and compares the two readings. An edit is made
  before the hashing and signing around it, so it reaches checks that a false signature would hide. CI runs seed 0.

```sh
.ci/differential 0 9    # 10,000 cases for each seed, with Go installed
```

When they differ, decide which is right by [the formats](../../docs/reference/formats.md), mend the other, and add the case to `cases.txt`.

The edits are not guided by coverage. JSON is not compared, since Go verifies only the binary form. Drafts and journals
have only the Rust reader, which the Python package uses too.
[What this found](../decisions/068-showing-what-was-verified.md#three-readers-of-one-format).
