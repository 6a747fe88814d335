# Who may say "never signed"

**State:** in force
**Area:** disks
**Decision:** Only the first set-up of a newly made key may write that it has never signed.
**Cost:** A key can be set up as new on one chain, once.

## The problem
A validator on an empty data folder assumes that it has forgotten, and waits for the chain to move
past anything that it can have signed. At genesis that would be everyone, so set-up writes a "never
signed" record. Written for a key that has signed, the record skips the wait and invites twins.

The natural thing to do after losing a disk is to run set-up again. So the dangerous command is the
one that an operator reaches for, at the worst moment.

## The options
Nothing here was measured. The choice is about what a tired person does.

| | After a lost disk |
| --- | --- |
| A flag or a prompt: "this key is new" | It is in the shell's history and the provisioning script. |
| Ask the peers whether the chain has started | They may be down or cut off, and at genesis they are. |
| A mark beside the config, or in the key file, once set-up has run | The mark is lost with the disk, or the key's backup is from before it. |
| A ticket that `keygen` leaves in the data folder, and set-up uses up | It is gone. |

The first three need something to be present, or someone to be right, for set-up to be safe. The
ticket turns that round: its absence is the safe case. Only `keygen` knows that a key is new, and
whatever loses the log loses the ticket. So `tidewater setup` has no dangerous mode, and the guide
tells an operator who has lost a disk to run it.

## What it costs
- A key can be set up as new on one chain, once. If the genesis changes after set-up, the members
  make new keys. `setup` demands the confirmed chain id to make that rare.
- Restoring a copy of the data folder from between `keygen` and `setup` brings the ticket back. That
  is an old backup, which the challenge at every start deals with as far as it can.

## Found by writing the guide and following it
- **An archive had gaps.** `archive = true` stopped pruning, but a validator more than 256 heights
  behind could still jump to a checkpoint, and its log could then never be audited. The store knew
  of archives and catch-up did not. An archive now takes heights only.
- **The README's first command failed** on a fresh clone, because the workspace has two programs and
  `cargo run` would not choose. Every test named its program.
- **The audit cried wolf.** With the wrong genesis file it reported a difference at height 1, for
  which the guide says to stop the chain. It now tells a wrong chain, one validator's false log and
  a wrong certified height apart.
