# Signatures at the edges

**State:** partly superseded by [064](064-a-mature-library.md)
**Area:** signatures
**Decision:** A signature must get the same verdict alone and in any batch of checks.
**Cost:** It was met with a library in its alpha stage.

*A real chain now uses ed25519-zebra itself: see [A mature library for real chains](064-a-mature-library.md).*

**The problem.** Validators check signatures together, in whatever groups they happen to arrive. If one signature
passed alone and failed in company, a liar could fork the chain with it. The design's measurements found exactly that
in ed25519-dalek, on 4 of 12 edge cases, and chose an alpha library for its speed. So it has to be tested against
something older: ed25519-zebra.

**The obstacle.** The library puts a namespace in front of every message, so published vectors cannot simply be fed
to it. What `crates/types/tests/types/signatures.rs` does instead:

| Cases | How they get through | Verdict |
| --- | --- | --- |
| ZIP-215's 196 | They hold for any message. | All accepted. |
| 64 with torsion in the key, in R, or in both | Built over a message of ours. | All accepted. |
| Wycheproof's, as published | Only 13 have a message whose first byte can be read as a namespace's length. | As Wycheproof says. |
| Wycheproof's R and s values | Each put into a good signature of ours. | All refused. |
| s plus 1 to 14 times the order | Built. | All refused. |
| Two false signatures whose errors cancel | Built. | Both refused. |

Every case but the 13 is checked alone, among honest signatures, with all the other cases, and by zebra, and the four
must agree. They did, from the first run.

**What this does not show.** Wycheproof's spliced halves would be refused even by a sloppy verifier, since they are
for another message: they test that nothing panics or disagrees. And the tests run whichever of the library's back
ends the processor selects, so one machine tests one of them.
