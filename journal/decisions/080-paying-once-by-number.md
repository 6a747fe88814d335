# Paying once, by number

**State:** in force
**Area:** clients
**Decision:** An id is a number that fixes its nonces, and its answer is the batch that took them.
**Cost:** Ids are public numbers below 2^44, and a cycle has at most 2^20 transactions.

## The problem
A cycle was paid once only while its venue's journal was the one and only, and whole. [A1](../bugs/clients/A1-paid-twice.md) lists six ways in which it was not, the options,
and the ledger's new rules. This page is about the venue's side: what a program that remembers nothing may tell its caller.

## The choice
**The answer for an id is the batch that took its nonces, and never the fate of one signing.** Another machine may have made another, and a liar chooses which true
receipt to show. [The rules](../../docs/reference/formats.md) hold whichever it chooses. The journal stores those same batches and receipts, and is read by the same rules,
so an old one can be incomplete but cannot be wrong.

| Question | Choice | Why not the other |
| --- | --- | --- |
| Is an expired draft "never"? | No. Only a withdrawal of the signer's own id is. | The signer may have signed a renewal and forgotten it. |
| A batch is superseded by a withdrawal | It is cancelled, and the cycle's other receipts are still returned. | `id_reused` would be said of the very cycle that was paid. |
| Other transactions under an id that the journal has as unfinished | `id_in_use` if the chain has not touched the id, and otherwise the chain's answer | An old journal that said `id_reused` could refuse the very cycle that a standby has paid. To send them unasked would hide a mistake in the books. |
| A batch is dropped | Read the leaf, for another cycle's digest or a lack of room. | Waiting for its expiry takes an hour if the clock is an hour fast. |
| One withdrawal across several ids | It stops at the border of each id that is partly paid. | That id's cycle would find another's digest on its nonces, and be told `id_reused`. |
| Close the gaps between ids unasked? | No. | After one mistyped id, the gap holds the venue's future. |
| Record a cycle's batch when it is signed again? | No. | Its receipt is recognised from the chain, as another machine's is. |

The guard, the recovery, labels, notes, the journal's stamp and the client's model of the chain's clock are gone, and both waits of 25 s with them.

## What it costs

**Ids** are numbers below 2^44, and public. A venue's cycles and trades share them, a cosigner must tell the drafter its id, and a capped mandate takes two.
A cycle has at most 2^20 transactions, and cannot choose its batches' size. Each stretch of skipped ids is a gap until the venue closes it.

**Formats.** The journal is version 3 and a draft version 2, and neither program reads the old ones. A cycle's cut and digest are now part of the format.
Nonces in JSON are strings.

**Availability.** Any signer can cancel a trade until it commits. A cosigner that has lost its journal is not warned of a renewal. A receipt whose height is pruned is gone unless a journal or
an archive has it. Repeating an id without its journal fetches each height at which it was paid.

**The wait** has fallen, since nothing is read before a cycle, and no note commits before a signature leaves. These are medians of 15, in ms, through the command, on
`tidewater localnet --validators 4 --network world` with each venue's own genesis file. Both programs were of the dev profile, and ran at the same time on one very busy machine, so trust only the
differences. Each step of a trade is a whole command, with its start and its connections.

| | `34ef07c` | Now |
| --- | ---: | ---: |
| A cycle of 2,000 payments, by its `wait_ms` | 404 | 297 |
| `cosign draft` | 802 | 416 |
| `cosign sign` | 836 | 306 |
| `cosign settle` | 728 | 652 |
| All three | 2,355 | 1,380 |
| Repeating a cycle after losing the journal | a recovery of 25 s, by design | 29 |

It has not been measured at 150 validators.

## The tests in Rust

| Test | Shows |
| --- | --- |
| `crates/node/tests/api/paying_once.rs` | A disk and a memory that are rolled back, a lost journal, a standby, two journals with one draft, batches that a wrong clock dated, three machines at once, holes, and a full leaf |
| `crates/node/tests/api/journal.rs`, `cosigning.rs` | Crashes, an id with other contents, a liar's old reads, a cheating drafter, renewals, and withdrawal by either signer |
| `crates/cli/tests/pruning.rs`, `accounts_file.rs` | A log that is really pruned, and a new chain |
| `crates/cli/tests/kills.rs`, `cosigning_kills.rs` | The command, killed at random |

Where a test used to expect `journal_behind` and then a recovery, it now expects the first payment's receipt at once, and the same balances.
