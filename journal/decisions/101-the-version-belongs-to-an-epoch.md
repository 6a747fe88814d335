# The protocol's version belongs to an epoch

**State:** in force
**Area:** ledger
**Decision:** A genesis names the version of epoch 0, and a hand-over that of the next. Every verifier reads protocols 9 and 10, and a validator runs only 10.
**Cost:** Two branches in the rules of `settle`, and two forms of header and of state summary, for good. Every chain's state has a council's part, even with no council.

## The problem
The next ledger and header ran behind [the previews](081-previews.md) `ledger` and `epochs`. Those were read from the genesis, which a migration must not change. So on a migrated chain the ledger would have kept protocol 9's rules for ever.
Turning them on for the whole chain is no better: a short account is `insufficient_funds` in other bytes, so an audit would find the old history false.

## How the ledger knows its rules
We weighed these on paper, and built the last.

| Option | Why not, or why |
| --- | --- |
| A version in each `Block` | Every caller must get it right, and a state could have one version's root under the other's rules. |
| A field of the state, set by whoever restores it | A checkpoint at the base is of the old epoch, and is restored by a validator of the new one. Nothing would check the field. |
| **The rules are protocol 10's exactly when the state has a council's part** | That part is under the root. So a restored state has its own height's rules, whoever served it. `State::enter_epoch` adds it before the first height of an epoch. |

## The chain id covers the version
In protocol 9 it did not, since a program took only one. Now an edit of that line would give two members the same id and different rules. A genesis of protocol 9 keeps its id.

## Vectors
The first release's are in `vectors/protocol-9/`, byte for byte. Rust and Go read them, and nothing writes them. Generating them again would need the old signers, which are deleted, and would let a writer and a reader drift together.
Those of an unreleased protocol may be rewritten under the same number.

## What we left out
The design's new genesis has `auditors`, `private`, `openings`, `supplies`, and an asset's `kind` and `issuer`. Nothing reads those yet, so they come with their code. The three parameters that it loses go with the core that uses them.

## What the switch showed
- **Eleven fixtures built headers by hand, and five began a checkpoint without its frontier.** The preview's tests had never reached the store's.
- **Rust and Go had never been compared on protocol 10's outcomes,** since both refused them on the vectors' chain. They agree on what is valid. The two tests only printed `listed` differently.
- **A new chain id is a new draw for every seed of the simulator,** because digests break ties. Three tests that name their seeds failed, with no change to ordering.
  In one, seed 9800024 at 28 validators, a batch waited 3.1 s where 3.07 s is allowed. Its trace shows a real wait: the only leader failed, one of its slots stayed undecided, and a liar led the second round of the rotation.
  Everyone then waited out the whole overtime, 8 × 340 ms. That is [C4's first cause](../bugs/ordering/C4-slow-seeds.md), with an undecided slot in place of skipped rounds. It is a rule of the released core, and we did not mend it.
