# A client asks for hand-overs unless a header is fresh

**State:** partly superseded by [118](118-a-lease-on-the-newest-epoch.md)
**Area:** clients
**Decision:** A header of the newest known epoch counts only if, in the last ten seconds, the client has seen a fresh header or asked every validator for hand-overs. Books that hold a given-up transaction are closed, and never rewound.
**Cost:** An answer from the journal or from old history first waits for a quorum, or for 5 s at most. After a hand-over that gives up, an old receipt costs a walk over every header above it.

## The problem
[One list of epochs](084-one-list-of-epochs.md) makes a hand-over bind a whole program once it is known. A venue has only the genesis, so it must find out.
Inventing a hand-over takes a quorum. Hiding one takes a single near liar: a given-up receipt is truly signed, and a client takes the first true answer. Its own journal does the same to it, with no liar at all.

## Finding out
| Option | Why not, or why |
| --- | --- |
| Fetch only when a header names an unknown epoch | It is enough for a migration. But only 5 of our 12 tests pass with it: it is the planted fault `hand-over-hidden`. |
| Ask `f + 1` validators | `f` liars and one honest validator that slept through the hand-over are `f + 1`. It is `few-asked-for-hand-overs`. |
| Ask a quorum before any answer | Every `submit` would wait for handshakes with two thirds of the world. Not built. |
| Refuse to answer without a quorum | A journal would no longer give its receipts while the chain is down, which it does today. |
| **A fresh header confirms its epoch. Otherwise ask all, until a quorum has answered or all have failed** | A payment's own receipt is fresh, so the usual case sends nothing more. |

A header that was stamped after the client started shows that a quorum was still running its epoch, and a hand-over's signers have sealed their folders.
What is left is a client that reaches no honest validator of the new epoch. Only `--trust`, or a hand-over that it has stored, helps that one. The design's signed confirmation would not.

Whatever else a header needs is fetched from the validator that showed it. So a liar that names an epoch and withholds its hand-over delays only its own answer, and needs no timer.

Medians of seven commands, on 10 validators over loopback, in a development build on a busy machine, so rough:

| Command | ms |
| --- | ---: |
| `submit`, a new id, in epoch 0 | 207 |
| The same in epoch 1 | 242 |
| The same with an empty journal, so that it fetches the hand-over | 256 |
| `submit`, an id that the journal has, so that it asks everyone | 40 |
| The same with every validator stopped | 23 |
| The same after a hand-over that gave up, 1,430 heights below the base | 166 |
| `nonce` for that receipt, as a stranger | 587 |

## Anchors
A `history` path is 32 bytes a level, but somebody must make it. That takes the tree's frontier at the receipt's height, which a validator that prunes does not keep, and protocol 9 has no tree.
So clients walk down from the base by `previous`, at about 11,000 headers a second above. They keep every 256th digest, so a reader of the whole log needs little memory. `verify` takes a path too, but no program makes one.

A saved receipt carries the headers between, at 700 bytes each in JSON. We first allowed 4,096, and then saw a receipt of 1 MB. A cycle can have a thousand receipts, so the limit is 1,024.
A route by which archives give paths would lift it, and online epochs will want one.

**The journal is no anchor,** though the design made it one. That is right against retired keys, which forge afterwards. It is wrong after a fork, since the journal may have been on the lost side. So such an id is `used_before` once its headers are pruned.

## Books
| Option for books that hold a given-up transaction | Why not, or why |
| --- | --- |
| Rewind in place, and move the rows to another table | Other systems read `transactions` by position. They would miss the new rows at the same positions, and keep the old ones, with no error anywhere. |
| Empty them and index again, unasked | On a pruned chain that destroys the only copy. |
| **Close them with every row, and index into a new database** | Somebody must reconcile anyway. |

Empty heights are dropped in place, since a migration nearly always leaves some. Books had only their last header's digest, so they could not tell whether the base was their own.
Equal times and positions would be a guess. They now keep the last 65,536 digests.

An export needs neither: its files never change, and a reader cuts each at the end of its epoch. The epoch is in the name, or a new file could replace the only copy of a given-up one.

## What we had missed
- **A cache of verified certificates** would have gone on passing a header after its hand-over was followed. It now places each one again.
- **The floor for reads** was the highest verified height. After a hand-over that is above the chain, so no validator would answer, and no header would ever bring the news. It now falls to the base, and a read or a log that gets nothing asks for hand-overs.
- **A bare height is a bad cursor.** Above a base it means two things, and a reader would skip the new epoch's first heights. The command's cursor now has its epoch. The libraries' [got theirs later](../bugs/clients/a-bare-cursor-skipped-heights.md).
- **"An account's asset and keeper never change"** is false if its opening was given up. A statement now forgets what it had read of them, and a draft's proof from an epoch that may have forked describes nothing.
- **Books that stop short of the base** never meet the height that contradicts them. `index` now asks for their anchor before it says that they are whole.
- **A net was refused on a migrated chain,** by the client itself, which knew only protocol 9 until its first answer. The test against the first release found it.

## How it is checked
`crates/cli/tests/following` makes forks and hand-overs to order, and serves them from stand-ins. Its 14 planted faults were compiled into one build, each behind a switch, and each was caught.
`check/migration/test_venues.py` and the Python package's `test_upgrade.py` use what the first release really wrote.
