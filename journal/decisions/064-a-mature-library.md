# A mature library for real chains

**State:** in force
**Area:** signatures
**Decision:** A real chain signs and checks with ed25519-zebra alone, and only a test chain may use the quicker, unreviewed ways.
**Cost:** Checks are slower, and the unreviewed code is still linked into the program.

## The problem
Every signature was checked by a library that calls itself alpha, or, without AVX-512, by [curve arithmetic of our
own](050-tables-of-multiples.md). Both were chosen to fit 150 validators on one machine. But they were in the crate of types, so every
real validator ran them, and every venue that verified a receipt. A verifier that accepts one false signature lets a thief spend a
venue's money, and no security review would welcome either. An [internal reading](../README.md#reviews) of 68054f5 put what they save
an operator at 0.03 of a core. That figure is not our own, but the table below agrees with it.

## The options
| | |
| --- | --- |
| ed25519-dalek | Its single and combined checks [disagree on edge cases](015-signatures-at-the-edges.md), by which a liar could fork the chain. |
| **ed25519-zebra** | The reference implementation of ZIP-215, which is our rule already. Zcash's nodes rely on it, and it stands on curve25519-dalek. Our tests already held the other two against it. |
| Delete the quicker ways | The simplest. But 0.03 of a core is 5 cores at 150, on a machine of 32 that is nearly full, so the lab could no longer measure a whole committee there. |
| Keep them behind a Cargo feature | The lab would then measure another program than the one that operators run, and features are unified across a workspace, so one build could turn them on unseen. |
| **Keep them as a setting that a real chain refuses** | One program. Whether a chain is a test is in its genesis, and so in its id. |

Microseconds for each good signature, by 150 keys. Each is the least of nine runs, on an EPYC with AVX-512 that was very busy, so
trust the ratios more than the times. These are our own figures, at 3e28c02.

| Checked together | ed25519-zebra | Our tables | The alpha library, with AVX-512 |
| ---: | ---: | ---: | ---: |
| 2 | 40 | 15 | 15 |
| 10 | 30 | 12 | 10 |
| 50 | 30 | 13 | 7 |
| 100 | 25 | 13 | 6 |
| 5,000 | 11 | 11 | 2 |

```sh
cargo run --release -p tidewater-fast-signatures --example signature_costs    # then with `tables`, and `simd`
```
The table has the column "groups of 1". A validator checks about 1,500 signatures a second in lots of about 50, so it pays
1,500 × (30 − 7) µs, or 0.035 of a core, more than with the best of the others. A venue pays 2.5 ms for a header with 101 signatures,
once for each height from which it has a receipt.

## The choice
`tidewater-types` signs and checks with ed25519-zebra alone. The other two are in `crates/fast-signatures`, behind one trait, and
`fast_signatures = true` in a validator's config turns on the quicker. On a real chain that validator does not start, and
`Chain::accelerate` refuses any other caller too. The simulator uses them, since its verdicts and its prices stay the same. The lab sets it where validators share a machine, and its report says which
check was used. `.ci/deny` fails if the venue's library comes to depend on that crate.

**Both ways accept the same signatures.** An accelerator can only confirm: what it does not confirm goes to ed25519-zebra, so it
can never refuse a good one. That it confirms no false one is tested, and not proved. `crates/types/tests/types/signatures.rs` puts
ZIP-215's 196 cases, Wycheproof's, points of small and mixed order, and unreduced scalars through all three, alone and in company,
and demands one verdict. No byte of any format changed, and the pinned vectors pass as they were.

## Keeping both kinds of test code from a real chain
The imitated network is the other code that only a test chain may run. The signatures were safe by construction: a `Chain`'s accelerator is a private
field, and its one setter refuses a real genesis. The network was not. Only a line in the node's start refused `[emulation]`, so any other maker of a `Mesh` could imitate on a real chain.

| Option | Why not, or why |
| --- | --- |
| A Cargo feature | `localnet --network` and the lab must work from one `cargo build --release`, so the feature would be on in the program that everyone has. |
| Only the lab's program has both | `tidewater localnet` and `demo` would need a second program, which `cargo install` does not bring, and the lab would not measure what operators run. |
| **The only user of each refuses a real genesis** | An `Emulator` has no public method but its constructor, so it acts only through a `Mesh`, and `Mesh::new` refuses any that imitates on a real chain. It costs one comparison at a start. |

`test` is hashed into the chain's id, so editing it makes another chain. `a_real_chain_cannot_be_linked_through_any_imitation` tries each of the five settings.

## What is left
- The unreviewed code is still linked into the `tidewater` program, though a real chain cannot reach it.
- [The simulator](028-a-simulator-that-charges.md) still charges 24 µs for a signature alone and 10 among others, which are the quicker ways'
  prices. For a real chain that is about 1 ms too little in each batch of 50.
- The lab's venues use the venue's library, and so now ed25519-zebra. What that does to a run of 150 on one machine has not been measured.
