# Rules apart from policy, in the field's words

**State:** in force
**Area:** ordering
**Decision:** `consensus` holds only what decides a header, policy lives in `validator`, and names are the field's own.
**Cost:** Older pages use words and paths that have gone.

## The problem
[The internal review](../README.md#reviews) of `68054f5` found that an engineer who knows BFT would gladly inherit the commit rule and the simulator, and would not touch the defences around them. The counts are the review's.

- The `consensus` crate mixed what decides a header with one validator's opinions, in 17 flat modules. A new defence had five possible homes, and nobody could tell from where a rule was whether changing it would split the chain.
- The mechanisms against liars and overload had gone from about 21 to 44 since `4b490fc`, and the tuning numbers from 90 to 137.
- Their words were private, and came from our own design notes. A bench had seats, lineups and deputies. "Room" had three meanings, and three types were called `Pace`.
- The transport and the API were inside `node`, and the simulator and the liars inside `lab`.

## The options
| | |
| --- | --- |
| Keep the words, and add a glossary | No risk. But every reader pays for ever, to learn new names for things that they know. |
| Rename along with each change of design | Nobody could tell which behaviour had changed on purpose. |
| **Move and rename first, in commits that change no behaviour** | Chosen. It can be checked by comparing output, and later work starts from the new names. |

Only the last was done. Words for which the field has none, or several, were kept and put in [the glossary](../../docs/design/glossary.md): vertex, anchor, height, parcel, carrier, standby, twin, liar, common and scarce.

## What moved
| Commit | |
| --- | --- |
| `18ba75e` | `lab` gives up three crates: `sim`, `adversary` and `workload`. |
| `f97ff20` | `node` gives up three: `transport`, `api` and `settings`. |
| `5c4afc3` | `consensus` keeps only what decides a header, in `dag`, `commit`, `leaders` and `availability`. The pacemaker, the choice of parents, suspects and parking go to `validator`, in `proposer`, `sync`, `mempool` and `peers`. |

## How we knew that nothing changed
The simulator runs the real validator and is deterministic, so a change of behaviour shifts its output. We built `5c4afc3` and its parent `518dfdf`, and ran both. These are our own runs.

| `tidewater-lab` | On both commits |
| --- | --- |
| `sim --validators 4..=16 --seeds 0..40 --rigour full` | The same output, with a SHA-256 that begins `2085697e` |
| `measure standard crash all-liars split --rate 2000 --seconds 8` | The same output, with a SHA-256 that begins `0b1b19a8` |
| Traces, of 42,514 lines | They differ only in the renamed words. |

That covers `5c4afc3`, which is the commit that touches the protocol. For the other two we later ran the same two commands on `68054f5` and `f97ff20`, and their outputs were identical too
(SHA-256 `2085697e…` for `sim`, and `28923c54…` for `measure`). The simulator does not run the HTTP server or the sockets.

## Old and new words
Pages of this journal that are older than `5c4afc3` keep the old words and paths, as do their commands, which are for the commits that they name.

| Old | New |
| --- | --- |
| the bench; a seat; `bench_seats` | the leader set; a place in it; `leader_set_size` |
| leader, first in line, leading seat | primary |
| deputy | backup |
| lineup | a round's leaders, or its leader slots |
| named round | scheduled round |
| unseated, set aside | replaced, banned. Complaints and strikes have since taken the place of bans. |
| fallen | failed leaders |
| on trial | not yet judged |
| doubt, to doubt | accusation, to accuse |
| trust | suspects |
| patience, reluctance | backoff, extra wait; elsewhere, timeout |
| lots | jitter |
| `Pace`, of a venue | `RateLimiter` |
| `Pace`, of the pacemaker | `Advice` |
| `Pace`, of the ordering thread | `Coalescing` |
| `Turns` | `RoundRobin` |
| `Turn` | `Context` |
| room | module, or capacity. A meter's *room* is part of the ledger's format, and stays. |
| shelf | `ParcelStore` |
| repair, relay (of vertices) | `Fetcher`, `Server` |
| door | the API's server, or the transport's listener |
| the API's seats | `ConnectionLimit` |
| lobby | pending handshakes |
| `Rejection::Forged` | `Rejection::Malformed`, since the signature is good |

## What went wrong
Much of the renaming was done by search and replace. The compiler and the simulator check code, and nothing checks prose. "Doubts" was both a noun and a verb, so the documents came to say that validators
"accusation" each other. Those had to be found by reading.

The liars and the tests were renamed less thoroughly. The workload `unseat` keeps its name, since published figures refer to it.
