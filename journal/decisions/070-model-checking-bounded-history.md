# Model-checking bounded history

**State:** in force
**Area:** tools
**Decision:** A model checks bounded history on the real rules, rebuilt for each move.
**Cost:** 150 lines of stand-ins must follow the product's imports.

Two designs had been halted by a history that one honest validator alone held, and the first form of
the third fell in three ways. The form that was built had met only its author. Someone who had not
written it read it as an enemy, and modelled it. [The model check](../../docs/testing.md)
says what is explored. **No counterexample was found.** All the figures here are our own, from a busy
machine of 32 cores, with the model of 274ca06:

```sh
cargo test -p tidewater-validator --test model history -- --nocapture
```

## Choices

- **The real rules, and no copy.** The lightness rule and its excuse for twins are the subtle part, and
  a copy would have shared the reader's misreadings. Whole `Validator`s cannot be cloned or hashed, so a
  search would have had to replay each path. That was not tried. Instead a state holds a few sets for
  each validator, and the real `Graph`, `Visibility` and `SlowPath` are rebuilt from those for each move.
- **No seam in the product.** A real share holds eight vertices, so passing it takes nine rounds. The model
  compiles the same files beside a share of two. The price is 150 lines of stand-ins, which must follow when
  those files' imports change.
- **Errors are planted around the real code.** A sync is skipped, a word is rewritten on its way in, or a
  twin is struck from the parents. So they stay in the suite, and need no flags.
- **Progress is checked by healing every state,** since Stateright's own check of "eventually" has no notion
  of fairness. It is most of the cost, so its result is kept for states that differ only in their budgets.
- **Eight scenes, and not one.** Any two vertices of the liar in three rounds, with one showing and the slow
  path on one slot, had not ended after 345,421 states. Naming the liar's vertices for each scene that has
  words, and letting validators sign only in order of number, brought the largest to 263,803. Random walks
  have neither limit.

## Does it notice?

Beside the eight planted errors, the real code was edited in 15 ways, one at a time. Each ran against the
walks and the scene of two liars (`--test model -- walks one_liar_carries`), which take ten seconds.

| The edit | What broke first, or among the first |
| --- | --- |
| `f + 1` citations make a vertex public | The bound |
| There is no share | The bound |
| A convicted author is not barred | Nothing of a convict is added |
| Anything is echoed | What is echoed is light |
| Words are sent without a sync | Fetching from one peer |
| `f + 1` echoes are enough for a vouch | Fetching from one peer |
| `f + 1` vouches deliver | Public becomes backed |
| `f + 1` vouches are not joined | Public becomes backed |
| Words from the log are not repeated | Public becomes backed |
| `citable` always gives the first twin | Progress |
| There is no excuse for twins that were cited innocently | Progress |
| An author ignores what its parents say of a conviction | Progress |
| The excuse never ends | **Nothing.** No property counts what liars can make public. |
| Only a quorum of citations backs a vertex | **Nothing** |
| Only the top round is echoed, and not the one below | **Nothing** |

The last two were also missed together. That does not show that they can go: with six rounds and seven
validators, another route may always be open that is closed at 150.

## Wrong guesses

- **A halt of seven validators.** A validator used to repeat its last vertex only if that was of the top
  round. But what is public becomes backed only because its honest citers' vertices reach everyone. So two
  laggards that had missed each other's last vertex should never have echoed the others', and never have
  signed again. Scripted on real validators, they signed 180 ms after their link was mended. The one citer that
  was not lagging had been cited by `f + 1` validators, which backs all that lies beneath it. The model found no
  such state either. The condition was removed all the same, since the argument is simpler without it.
- **That all three old faults would stop the model's chain.** At four validators, whoever relies on a decoy
  or a whisper tends to cite it soon after, and that spreads it. So the model also demands the two steps of the
  argument that they break: that public becomes backed before anyone signs again, and that no more than a
  share comes from one peer.
- **That one decoy would do.** Two honest vouches for one vertex deliver it everywhere, by Bracha's rule. The
  counterexample needs one vouch for the cargo and another for the vertex above it.
- **That Stateright reports the first counterexample.** It overwrites it with later ones of the same batch,
  unless no other property is left to check. So each planted error is searched for with its own property alone.
