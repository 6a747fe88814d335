# Exports from a checkpoint, and archives by default

**State:** in force
**Area:** operations
**Decision:** An export starts from a validator's newest certified checkpoint, and the first `f + 1` validators of a real chain, at most three, are set up as archives.
**Cost:** Two more routes in the API. An export no longer audits old heights unless asked. Up to three members need an archive's disk, or must say no.

## The problem
[With the defaults, a chain that had pruned could be neither audited nor exported.](../bugs/operations/no-archive-by-default.md) Even with an archive, an export replayed
everything at about 1 µs a transaction, with the venues stopped: an hour for each day of full load.

## Where an export's state comes from
| Option | Why, or why not |
| --- | --- |
| Read a data folder's checkpoint file | It needs no new route. But only that operator could export, and a running validator locks its folder. |
| Read every account with its proof | Reads are at different heights, so the sum is no state. |
| **Serve the checkpoint through the API** | Chosen. It is the manifest and pieces that a peer takes, checked by the same `Restore`. Whoever may read could already read every account. |

An audit still starts from the genesis unless told otherwise. Falling back by itself would let a script that once checked everything pass on less.
An export does start from the checkpoint, since its promise is only that the file is the certified state, and `f + 1` signatures give that as they do for a receipt.

One validator on loopback had 20 million accounts, 8.5 million uniform payments, and a checkpoint at 8 million. Each export ran twice, alternately, in the
test profile on a busy machine, so these are rough. All four files had the same digest.

| `export-accounts --from` | CPU seconds |
| --- | ---: |
| `genesis` | 17.0, 17.9 |
| `checkpoint` | 14.3, 10.6 |

The gain is small on so short a history, since both write the 20 million lines and read them back. But a checkpoint leaves at most about 8 million transactions to
replay, however old the chain is.

## Who is an archive
| Option | Why, or why not |
| --- | --- |
| A warning at the first pruning | It comes when the history is already going, and a validator does not know whether a peer is an archive. |
| Every validator, unless told not to | All disks would fill in the same week, at up to 140 GB a day, and that stops the chain. |
| A list in the genesis, under the chain id | The best record of an agreement. But it changes the id's bytes, and released clients refuse a genesis with a key that they do not know. |
| A list outside the chain id | The assembler could hand each member a file that names someone else. |
| `setup` demands one of two flags | It breaks every script, and four operators can each answer no, thinking that another said yes. |
| **A rule on the validators' numbers** | Chosen. The chain id covers their order, so all agree on who it is, and no file changes. `confirm` shows it. |

`f + 1` include an honest one. At 150 that would be 50 archives, so it stops at three, which is a guard against lost disks and not against liars.

Only a new key gets the default. An archive that has lost its disk waits until a peer serves every height, so on an older chain with no archive, a `setup`
after a lost disk would have made a validator that never came back. For the same reason the config is written before the key's ticket is used up: a set-up that
is interrupted and repeated must choose alike.

## What is left
Nothing tells the others when an archive's operator turns it off later.
