# A ceremony that trusts nobody

**State:** in force
**Area:** operations
**Decision:** The genesis keeps each member's signature on its own entry, and every reader checks them all.
**Cost:** Nobody can point a real chain's genesis at a proxy unless the validator signs that address.

## The problem
The operations guide said that whoever assembles the genesis need not be trusted. An [internal review](../README.md#reviews) of 68054f5 showed that
`genesis confirm` read the same, but for a digest, when the assembler had:

- taken a venue's balances, or given itself an unlimited mandate on them;
- pointed every API at its own plain HTTP host, and so collected a credential with which it read as that venue;
- added a venue whose key was all zeros, for which a signature of all zeros holds.

Our wrong guess was that comparing the chain id is enough. It shows that all members have the same genesis, and not that it is the
one that they agreed on. It also leaves addresses out. Each validator checked its own address, but only in its own copy.

## Addresses
| Option | A venue that is handed altered addresses | A validator that moves |
| --- | --- | --- |
| Put addresses in the chain id | Notices, if it compares the id again | Needs a new chain |
| Check signatures in `assemble` and `confirm` only | Notices nothing, if the copy comes after the ceremony | Is edited in by hand |
| **Keep each member's signature in the genesis, and check all at every read** | Cannot load the file | Signs its new addresses |

We built only the last. It costs a convenience: nobody can point their own copy of a real chain's genesis at a tunnel or a proxy
unless the validator signs that address. A test chain may have no signatures, so that the lab can put relays in between. An assembler
could use that by calling the chain a test, so `confirm` refuses a test chain to a member with a real key.

A contribution names no chain, since there is none yet, and so a later member could join with the same file. Its signature also
covers the role and whether the key is a test key.

## Weak keys
We expected a signature on the contribution to rule out the key of zeros. It does not, since anyone can make that signature. So
there is a separate rule: a key must be the canonical encoding of a point of prime order. Every key from a seed is. Refusing only the
eight points of small order would leave each sound key with seven aliases, which differ by such a point and share its secret.

Rust asks curve25519-dalek, Python asks libsodium, and Go multiplies by the group's order. All three run `vectors/members.json`,
which has 19 weak keys and 19 genesis files.

## What `confirm` shows
It builds the opening state with the code that validators use, and walks it. Reading the ranges and the CSV file separately would
have been lighter, but would have been a second account of what a genesis means.

Listing the mandates on a venue's accounts is not enough. A draw needs only the right of the short account's keeper, so a mandate on
an account with 7 cents reaches the million that funds it, and a third venue reaches it through a mandate on someone else's account.
`confirm` names everyone who can cause a draw. Rights are grouped by kind, venue and asset. Only the lists of account numbers are cut
short, so one right cannot hide among a thousand others.

## What it costs
Our own figures, from 1ddd206, in the dev profile on a machine that others were using. The genesis had 150
validators, 60 venues and 20 million accounts in 61 ranges, each with a funder and `mandates = "all"`.

| | Command | |
| --- | --- | --- |
| The genesis file | `wc -c genesis.toml` | 57 kB, of which 28 are signatures |
| A whole command that only reads it | `tidewater certificate 0`, 20 times | 21 ms each, and 17 with the signatures removed |
| Reading it in Python | `python -m timeit` of `Genesis.load` | 31 ms |
| A venue's confirmation | `tidewater genesis confirm genesis.toml --contribution FILE` | 1.5 s, 228 MB and 406 lines |

## What is left to people
- A signature shows that someone holds a key, and not who. The assembler can add members of its own, so members must call the roll.
  Names in contributions would not help, since the assembler could sign any name.
- A contribution does not expire. After a validator has moved, anyone can hand out its old addresses again. Whoever controls those
  can then pass for that one validator's API, with an ordinary certificate for the old name.
- `confirm` shows what the genesis says. Only a member's own books say what it should.

The 23 cases of `check/attacks/test_ceremony.py` each fail on 68054f5, with that commit's program and Python package.
