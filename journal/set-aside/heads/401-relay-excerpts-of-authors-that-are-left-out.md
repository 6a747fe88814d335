# Relay excerpts of authors that are left out

This is about [heads](../heads.md), which are not in the product.

**State:** set aside
**Area:** ordering
**Decision:** A vertex may relay one excerpt: the slot, stamp and notes of another's vertex, under that author's signature. Validators relay the author of whom the heights have brought nothing for longest.
**Cost:** One more hash for each vertex. A relay adds 0.1 to 0.6 kB and a signature check to its vertex. A validator that is left out has about 16 questions answered in a second, and two pages.

## The problem
Once only an anchor's history is fetched, a leader can leave up to `f` honest authors out for good, and nobody notices, since every round commits. One that has no link to an author does the same.
That author's private questions waited, and it could not tell which heights were fresh. If `f` liars withheld `ready`, no epoch could end. Two expected failures showed it.

## Options
| | Why not |
| --- | --- |
| Complain of primaries that omit an author whom a quorum witness | Liars hide from an honest leader alone, and have it struck. The successor may lie too, and each takes 14 rounds to replace. It was the rule for `ready`, and is deleted. |
| Second the vertex, so that it joins the seconder's history | Liars could plant history in honest vertices again, which is the very cause that heads remove. |
| `f + 1` say that they hold the notes | It fails if fewer hear the author, as in the test that had to pass again. Each question would be repeated 50 times. |
| The author sends its questions to peers, who ask them as their own | It needs a message, a fair queue for peers and retries, and then two more rules, for `ready` and for reads. |
| Leaders fetch the chains that they lack | It mends broken links, but not lying leaders. |
| **Relay a signed excerpt** | One rule serves questions, `ready` and reads, with no message and no fetch. It also replaced the rule that `f + 1` parents witness a reader's vertex, which failed for one that is three rounds away. |

## Who relays
A fixed relayer for each author and round is cheapest, but is unsound. A leader may omit any 49 honest authors, and a chain is collected after 32 rounds. So it can omit the victim and its last 32 relayers for ever.
If all relay at once, one validator with a bad link puts its notes in 149 vertices of each round. So the relayers double every two rounds, and the most overdue author goes first.
All 150 have joined after 18 rounds. Liars that have themselves left out are heard in their turn, and go to the back.

Only an author's latest excerpt counts in a height, after its own vertices. Otherwise liars could use up its 64 notes by repeating old ones.
