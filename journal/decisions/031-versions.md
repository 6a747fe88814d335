# Versions, and files that ignore nothing

**State:** in force
**Area:** operations
**Decision:** The protocol, the links and the data folder each have a version, and no file that people write ignores a key.
**Cost:** One more round trip for each new link. Two versions cannot run together.

## The problem
The [internal review](../README.md#reviews) of 4b490fc found that nothing had a version. A rolling upgrade stalled the chain in
2 of 3 runs, and said why only at debug level. A folder in a changed format read as "has forgotten
what it signed". Changing a constant of the schedule passed every test, and halted that validator.
And `[[acounts]]` in a ledger file made a real chain with no accounts. Those findings were given to
us. The figures below are our own.

## Links: a greeting after the handshake
The link already had a `1` in its ALPN name, and raising that was the obvious mend. But a failed
ALPN negotiation tells the dialler nothing of what the other side has, and tells the listener only
what a stranger claims, since no key has been proved yet. An alert that any stranger can raise is
worthless. So the name lost its number, and each side sends eight bytes once the keys are proved.
That costs the dialler one more round trip for each new link, and nothing after.

There is no negotiation. With one version in existence, a range would be code that nothing tests.

## The data folder: in the names
| Where the version could be | What goes wrong |
| --- | --- |
| In each segment's first entry | To read it, one must already know the format of blocks. A change there still reads as damage. |
| A `version` file | It can be damaged or lost by itself. Then either the validator refuses to start for one flipped bit, or it guesses, and the bug is back. It also needs its own place in the order of syncs. |
| **The end of every file's name** | A person who renames files can defeat it. |

A name appears in one step with its file, needs no sync of its own, and is read before anything is
opened. The first format, whose names had no ending, is recognised and refused too. The name carries
the protocol's version as well, since the log is replayed under the protocol's rules.

## The genesis: in the file, not in the chain id
With the version under the chain id, validators of two versions would be two chains, and would
refuse each other in the handshake without a word about versions. A chain could also never change its
protocol and stay itself. So `protocol_version` is the file's first line, and is read before any other
key: a newer file is refused for its version, and not for a key that is new. Without it, an auditor
with a newer program would have reported a true chain as wrong.

The Python package does not compare it. A venue that is out of date can fail to verify, and cannot be
deceived, and most changes to the protocol do not touch what it verifies.

## The transcript
Seven validators go through 160 fixed rounds, with twins, direct and indirect skips, a history cut
by collection, bad clocks, and batches that expire, collide and fail. The real orderer and executor
make 114 headers of that. The choices come from a hash, because a library may change its generator.

The first plan was that headers alone would pin every constant. They cannot. Adding one to each:

| Constant | Headers that change, of 114 |
| --- | --- |
| `NAMED_ROUNDS`, `POINTS_FOR_A_VOTE`, `VENUE_DEPTH`, `EPOCH` | 114 |
| `ASIDE_ROUNDS` | 113 |
| `SCORE_MEMORY` | 112 |
| `KEEPS_SLOTS_ONE_IN`, which was a bare `/ 2` | 103 |
| `MAX_STRIKES`, `MAX_POSTINGS` | **0** |

A limit shows only at its edge, and eight strikes take thousands of rounds. So the macro that declares
the constants also lists them, and the list is in the transcript. All nine changes then fail with
"bump the version", and so does the command that rewrites the vectors, until a version has risen.
The names of hashes stay beside what they hash. The headers and the other vectors pin those.

## Files
`LedgerFile` lacked one attribute, `deny_unknown_fields`, and so did the scenario and the trace. Adding
three would have left the next type to forget it. The TOML files that people write now have one reader, which asks
`serde_ignored` what the type passed over, and refuses any list that repeats a name or a number:
every such list in those files is a set. Checks of meaning return a dotted key, which the reader turns
into a line. Files of JSON lines keep serde's own strictness, and name their line.

Three more faults turned up on the way. A contribution's errors all said "line 1", because
serde reads a tagged enum through a buffer. The trace's line numbers were counted after sorting and
without blank lines. And the genesis's errors quoted the offending line, which could have been a
secret in a key file named by mistake.

The Python package took a genesis with one validator's key twice, and would have counted it twice
towards `f + 1`. No validator would run such a chain, but it is refused now. The Go check refuses
unknown keys, so that it cannot pass a rule that it has never heard of.
