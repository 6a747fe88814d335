# Both OpenAPI descriptions are derived from the real types

**State:** in force
**Area:** clients
**Decision:** The real types derive `JsonSchema`, and one pass rewrites the result in what generators get right.
**Cost:** The `types` crate takes 41 CPU seconds to build in place of 34, measured twice on a busy machine. `utoipa` is gone.

## The problem
[Generated clients threw or did not compile](../bugs/clients/generated-clients-do-not-work.md). The schemas were 772 lines of likenesses and a TOML file, and had drifted.

## The options
| Option | Verdict |
| --- | --- |
| `utoipa` on the real types | Not built. Our types lean on serde's `into`, `with` and untagged variants, which `schemars` follows or refuses to compile. |
| Derive behind a feature, and commit the documents | Not built. It spares the usual build, but CI would build every crate twice. |
| `schemars`, and a small builder for routes | Chosen. |

Derived schemas are exact, and generators choke on exact. So `portable.rs` joins a choice of objects into one object with optional fields, names every object, and gives integers `int32` or `int64`. Objects stay open, so that a later field cannot make a client throw after it has paid. The tests close them.

Hand-overs, charters, orders and contributions stay opaque objects, as before. The log is written in pieces, so four small types still only describe it.

## Wrong guesses
- Named enums. Go puts all their words in one scope, where `committed` clashed. Words are inline.
- That compiling the validator's clients was enough. Java's names both media types in `Accept`, and was sent binary. A validator now sends binary only if it is preferred.

## What is left
A pledge's `until` above 2^63 fits no `int64`. A new word in an enum still needs a client to be generated again.
