# Checking the last tests that changed

An independent check read every existing test, judge, liar and CI step whose behaviour changed from `596b72e2` to `46f720ac`, and asked whether it is as strict as before. Up to `7a20f343` it then read only the lab, the validator's and the commands' tests, `check/` and `.ci/`.
**It built and ran nothing, and mended none of this.** New tests are left out. [An earlier check](checking-the-changed-tests.md) gives the rule.

**Five are weaker in what they reach, and one that was changed after it failed is slightly so. No limit on time or memory was loosened.**

## Weaker

| What | What it lost | What would restore it |
| --- | --- | --- |
| The liar `garble` | Links are now signed, so its padding of an honest leader's proof is a forgery. A peer that checks one ignores the liar for a while, and misses its other odd values, though it is meant to keep everyone listening. `Lies` counts what is sent, so no test would notice. Only half its padded proofs now name strangers. | Pad only its own anchors' proofs, and leave the rest to `forge`. |
| The next core's liars, in `crates/adversary` | Each drops the new `Message::Ticket`, and shows its ticket only in vertices. They do all that they did, but honest tickets now travel sooner than theirs. No liar or puppet sends that message false, late, or for a distant term. The crate's own `Hide` sends a true one to only some. | A tactic that does, and a case in `only_a_true_ticket_wins_the_lot` |
| The lab's newcomers, in `db58404c` | They pass over a validator that the scenario has down within their patience of the visit. That is right before a kill, but it also excuses one that is slow to listen after a restart. | Visit a restarted validator once it listens. |
| `check/drive`, schedule `hand-overs` | The judge demands the same, but both hand-overs now have orders. So it judges no plain migration under load, and no `--give-up` on a chain with no council. | Run it both ways. |
| `a_council_that_a_hand_over_founds_must_sign_the_next`, in `hand_overs.rs` | On purpose, it no longer demands that a council cannot replace itself. It demands that usurpers cannot, but accepts any error. No test shows an offline hand-over replacing a council, so it could pass for the wrong reason. | Follow the same plan once the old council has signed it. |

## Changed after it failed

`epochs::the_committee_changes_under_every_liar` demanded a change of epoch on seed 0. It now demands one on the first of seeds 0 to 2 whose council asks for it, and fails if none asks.

**The old test was wrong, and the new one is as strict wherever a change is asked for.** The council's decrees are drawn at random, so the old one could demand a change that nobody had ordered.
Seed 0 still runs under every liar, with every promise, and the load and limits are the same. `ChangesAsked` counts when a decree is drawn, and not when it commits, so a change that is lost still fails. The counter draws no random number.

**It has one gap.** The council draws no decree while its last is unanswered. So a liar that held up an ordinary decree until the load ended would have failed the old test, and now only moves it to the next seed.
A council whose first decree always asked for a change would close that, and would need no other seed.

## Does `right_convictions` restore what `garble`'s exemption lost?

`3c18ab31`, just before this range, excused `garble` from the demand in `no_behaviour_unseats_an_honest_leader` that nobody be convicted. That demand had caught two things.

- **An honest validator is convicted. This is restored, and widened** to every liar and both cores. It is judged each second and at the end, includes what crashed validators held, and reaches that test through `are_within`. It excuses only those whom the judge itself saw sign twins.
- **`garble` gives itself away, and goes blunt. This is not restored,** since any traitor may be convicted.

No test or mutant in the repository shows that the new promise can fail.

## As strict, or stricter

| What | The change | Verdict |
| --- | --- | --- |
| `padding::` | A liar signs the false links, and votes for the last. The gang are marked as liars, so that the world lets them be caught. | As strict: the same seed, 64 validators, 256 links, no term ended and no stall of 1 s. It now tests a refusal, which a new puppet test pins. It never covered a leader that pads. |
| `tickets::` | It is no longer an expected failure. | Stricter, on the same seed |
| `plots::`, `twins::`, `validity::` | Signed links, and new settings | The same by default |
| The ordering crate's liar `Abstain` | It withholds the new message too. | The same lie |
| The lost-base test, in `check/migration` | It is no longer an expected failure. The chain must also restart, keep one receipt and replace another. | Stricter |
| `following`'s `a_cursor_crosses_a_hand_over…` | The report must also say `"epoch": 1`. | As strict. `cursors.rs` only gains tests. |
| `check/wire`'s verifier | It accepts changed venues, a replaced council and an earlier base, as the protocol now does. Any later hand-over can give a height up. | As strict for the promises that remain. It lacks Rust's new rules on names, distinct keys and dropped parameters. |
| `TestAFalseHandOverIsNotFollowed` | "A new venue" is now lawful, and gives way to "ids freed for no key". | As strict. A new test refuses that venue where there is no council. |
| `check/ledger` | Both kinds of hand-over enter an epoch by one function. | As strict |
| `check/drive`'s bad input | The unknown venue's number skips the one that is admitted. | As strict |
| The test of the timers' list, and `check_journal.py` | They read `deploy/config.toml` and `docs/known-issues.md`. | As strict, in both directions |
| The test of six venues that fill the queue | It is no longer an expected failure. | Stricter |
| `a_mistake_in_the_file_is_named` | One message is reworded. | As strict |
| Six mutants | They follow moved code. | The same faults |
| `.ci/next-core` | It also runs the deepest model check. | Stricter |
| Fixtures of the logging, council, privacy and hand-over tests | New options | The same for their old callers |

The documents' examples are tests too. They were rewritten, and 69 blocks became 73. Those were counted, and not compared.
