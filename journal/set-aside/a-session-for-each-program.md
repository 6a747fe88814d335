# A session for each program

## The problem
After [generations](fencing-a-journal.md), two ways to pay twice were left. A backup that was restored with no recovery had its original's generation, and so had two first journals of one key. In both
the chain showed nothing yet, because the forgotten batch was still on its way. Our defence was a stamp in the file, of its inode and a time, and [the fifth check](../reviews/trying-to-cheat-a-venue.md) got past it with a clock
that was 15 s fast. No file can know that it is the newest. So whoever opens one must first have the chain end whatever it may have forgotten.

## The options
Only the chosen row was built. The others were reasoned, and have no figures.

| Option | |
| --- | --- |
| The chain keeps a keyed hash of each id | It would end the whole class, clones too. But the state would grow for ever, by 32 bytes for each cycle: 166 MB a day for 60 venues that settle each second. Expiring ids would bring a clock back. |
| Each batch names the digest of the one before | The committed batches are then one journal's prefix. But the graph orders parcels as it likes, so a cycle that is spread over many carriers would be mostly dropped and sent again. |
| Each program begins a generation | It needs no new rule. But `cosign sign` is a program, and would end the very draft that it is about to sign. |
| A program's first batch must commit before it sends another, and a flag marks a file whose program went further | It needs no new rule and no further commit. But a crash would force a recovery, which ends every draft, and a draft leaves its first nonce unused, so it needs a rule of its own. It is one more inference in two languages. |
| **A second counter, which only batches with one signer name** | Chosen. A co-signed batch needs no such fence, since its signature leaves only after its note has committed, and a note has one signer. |

The session is kept only in memory. So a crash after the fence leaves nothing to mend, and no copy of a file can have one. The check that follows is the old comparison with the chain. It used to be made on a read that might lag, with
batches still on their way. It is now made on the fence's own answer, and so is exact.

Gone are the stamp, its three tuning numbers, suspect files, the recovery that a copy ran by itself, and a new journal's wait for the present. A journal may now be moved or copied freely.

**The price** is one commit for each program that signs or sends, which each command is, and 7 bytes on each of its batches. The time was not measured. A program that starts on a stalled chain now signs nothing.

## A thief's runs of nonces
A thief could spread 4,096 runs so far apart that nobody could join them. Drafts and batches out of order were then dropped for ever.

| Option | |
| --- | --- |
| A new key forgets the old nonces, or marks the gaps as used | Every used nonce has a receipt and stays used, and lookups, proofs of expiry and recoveries all lean on that. |
| A run may begin only near another | A cycle of a million transactions needs a long reach, and the gaps would then take billions of `noop`s to fill. |
| **A new key raises the limit, to leave 1,024 free runs** | Chosen. Only the council can cause it. It stops at 16,384, so that a proof is at most 330 kB. |

## What remains
Two clones of one *running* program share a session. Nothing that either can do tells it from the other, so only the first two options above would stop them. We took a restart after restoring a snapshot of memory to be a fair thing to ask.

## How we know
Our own runs, with four validators, in the dev profile.

```sh
.ci/attacks target/debug test_sessions.py test_stolen_key.py
```

With the program and package of 11f3d47, the first two tests of `test_sessions.py` fail, and so does the thief's. Rust, Python and Go agree on `vectors/sessions.json` and on eight new hostile cases.
The thief's test also found that the Python recovery fetched a height again for each batch in it, so 4,095 batches kept it for over five minutes.
