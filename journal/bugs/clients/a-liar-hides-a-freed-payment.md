# While every honest archive is down, one liar can hide what a freed id paid

**State:** open
**Cost:** none yet

## How it showed

By reading, in a review of [the search of freed ids](../../decisions/145-a-freed-id-is-looked-up-first.md). It takes too
low a `--free-from`, a journal without the receipt, no honest archive in reach, and a liar that claims to hold the
history. The id is then paid again.

## The cause

Nothing proves that a freed id was unused, so the client takes the word of those that say they hold the history.

## What was tried

Demanding `f + 1` of them was weighed, and not built. A large chain has three archives, so every venue with freed ids
would need `--trust-free-from`, and then nothing would be searched. The real fix keeps the freed nonces in the venue's
leaf, which changes the state's format.

## The test

`one_validators_word_does_not_show_a_freed_id_unused` in `crates/client`, which is expected to fail. It tests the rule,
and runs no liar.
