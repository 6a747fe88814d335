# The council's ledger

**State:** in force
**Area:** ledger
**Decision:** A decree lists an asset or suspends a venue from the next height. A suspended key's batches are dropped. One decree at most waits for a new epoch, and the ledger says when the present one ends.
**Cost:** A fourth digest under the state root. While any venue is suspended, executing a payment takes 17% more instructions.

## The problem

Listing one bond, or replacing one stolen key, meant a new chain. [A first council](../set-aside/a-council.md) was built at `e34bab0`, and set aside.
Its types and most of its rules are used here, as [the design](../designs/epochs.md) asks. A review ran two probes against it, and both found a fault:

| Probe | At `e34bab0` | Now |
| --- | --- | --- |
| A suspended key signs a batch | It commits, fails, and uses up its nonces. So a thief could spend the venue's future ids for the whole day of notice. | `a_suspended_key_uses_up_no_nonce` |
| The council passes decrees that no validator can run | The 65th is refused, and so is every later one, even to remove a key. | `decrees_that_nobody_can_run_do_not_lock_the_council_out` |

[The rules](../../docs/reference/ledger.md) and [the commands](../../docs/operators/council.md) are in the manual. This page has the reasons.

## Suspension

**A batch is dropped, and does not fail.** A failure takes a position and a nonce. A drop takes neither, so the venue pays the same id once it is resumed.
The reason comes after `nonce_used`, so a venue that sends an old batch again still learns that it was paid.

**The key and the accounts are suspended apart.** With one flag, a new key would unfreeze the accounts at once, with the thief's mandates still on them. So `rekey` clears only the key's flag.
The new key undoes the thief's amendments, and `resume` then frees the accounts.

**`resume` is refused while a `rekey` of that venue is pending,** since it would hand the accounts back to the thief for the rest of the notice.
`e34bab0` put such a `resume` off until the next epoch, which made it a second kind of waiting order. Refusing it needs no state.

**A draw on a suspended funder fails as `suspended`, and names the funder.** The design for settlement only withheld the draw. The payer would then read `insufficient_funds`, and look for the cause in its own account.

**A client believes `suspended` only with a proof.** A drop's reason is one validator's word. If it ended the wait, one liar could stop any venue's payments.
So the client asks for the council's proved state, and goes on sending unless that agrees.

### What it costs other venues

Instructions in `Executor::execute` for each payment, counted by callgrind on the example `council_costs`, in a development build:

| Where `settle` looks for a suspended venue | Nobody is suspended | Another venue is |
| --- | ---: | ---: |
| Nowhere, which is wrong | 1,604 | 1,603 |
| **In its second pass, which any suspension turns on** | **1,603** | **1,871** |
| At each debit of its first pass | 1,629 | 1,653 |

The last is cheaper in an emergency, but every chain would always pay 1.6% for it, even one with no council. Take it if venues come to stay suspended for good.
On a busy machine, three rough runs of the second took 105 to 165 ns a payment with nobody suspended, and 116 to 196 ns otherwise.

## Freed ids

Suspension comes too late for ids that the thief has already burned. So `rekey` may free the venue's numbers from `free_from` on.

- **Lower numbers are untouched,** so what the venue paid stays paid.
- **The old key must be suspended, or gone.** Otherwise the venue could pay a freed id during the notice, and pay it again after.
- **Each series is in the charter,** and not only in the ledger's state. A verifier follows charters and executes nothing, and it must know that the thief's receipt for a freed id no longer counts. `Charter::honours` says so.

## One pending decree, and no lock-out

A later decree replaces the pending one, so a mistake is mended by the next decree, and `{"set": {}}` is the way to take one back. A note names a decree's digest, so notes for the old one do not count for the new.

That removes the probe's lock-out. We looked for others, and found three:

| The council could | So |
| --- | --- |
| Suspend or remove every venue, and have nobody to carry its next decree | Some venue has a working key, now **and** in the pending epoch. |
| Set a notice of centuries, which the decree that mends it would have to wait out | A notice is at most 90 days. |
| Admit venues and list assets until the quotas exceed 32 bits of account numbers | The sum is checked for both epochs. |

The design asked only that some venue "keeps or gets" a working key. That is too weak: if the only key to come is in a pending decree that no validator can run, nobody can carry its replacement.

The ledger still does not judge what a parameter means, since it cannot know a later version's. A validator that cannot run the new charter is never ready, and the council replaces the decree.

## The end of an epoch

- **The ledger enforces the notice.** The design left that to each validator's clock. But an auditor can check the ledger's rule, and it costs one comparison.
- **The time that is due is in milliseconds, and not a pair.** As a pair, any setback would end the notice at once. That is the safe side for a deadline, and the wrong one for a notice.
- **Notes count after the height's decrees.** In the other order, a decree could be `ok` in the very height that ends the epoch under another, and be void.

## A decree runs after its height's other transactions

The executor runs a height in parallel, on a directory that must not change under it. `e34bab0` set such batches aside, and merged their results back in.
Here a decree goes through the executor as a `noop`, which gives it its position, and its outcome is written afterwards. It is alone in its batch, so that is one result to replace.

The council's state is one value, which is copied, changed and hashed whole. So a bad order leaves nothing half done, a checkpoint has it in the manifest, and one proof shows all of it.
That is slow only with very many assets. Rough times, from `council_costs` on a busy machine:

| Assets | `suspend` | 512 times `list` |
| ---: | ---: | ---: |
| 2 | 0.09 to 0.15 ms | 0.6 to 1.0 ms |
| 1,000 | 0.14 to 0.20 ms | 0.8 to 1.6 ms |
| 60,000 | 2.6 to 4.7 ms | 25 to 36 ms |

Through the commands, on four validators, drafting, reviewing, signing twice and submitting 512 listings took 0.45 to 0.65 s, up to 10,000 assets. The decree's file was then 1 MB.

When `issue` and `redeem` change `outstanding` at every height, that field should move to a tree.

## Orders that cannot yet take effect

Validators do not yet change epochs. A councillor who saw `ok` for a `rekey` would believe that a stolen key was dealt with. A warning is easily missed, so `council draft`, `sign` and `submit`, and the library's `Cycle`, refuse
those orders. Only a batch that is made by hand can leave a decree pending.

## How it is checked

- The model test and the executor's differential test draw decrees at random among other transactions.
- 21 planted faults, one for each rule that carries safety, were all run and all caught.
- The Go check has its own ledger for these rules. One run of `-council` on 7 validators, under its schedule of every fault, judged 1,405 heights and 204,913 transactions. It saw 16 listings, 766 batches dropped as suspended and 9,113
  such failures, and no broken promise. It is not independent in the usual sense: the Rust's author wrote it.
- The simulator's council lists, suspends and resumes under drawn faults. 200 seeds of 4 to 10 validators on each core kept every promise, through 1,390 listings and 22,861 heights with a venue suspended.

## What went wrong

- **Chains without the preview accepted its outcomes in proofs.** We had gated transactions, and assumed that outcomes followed. But a decoder knows no chain, so Rust verified a receipt that Go and the released program refuse.
  `.ci/differential` found it. Every proof now passes `Proof::check_formats`.
- **A parsed batch grew to 200 bytes** with what it must know of decrees, and the test of memory for each batch failed. Counting a net's trades in 16 bits won the room back.
- **The ledger took every height's `setbacks` for 0,** because it was written before headers had any. After a hand-over, no decree would have expired. `Block` now has the whole `Time`.
