# `reopen` ignored an id that at most a third of the validators remembered

**State:** mended
**Cost:** A liar can make a venue repeat `reopen` with a flag, once for each liar. A silent validator holds `reopen` and `reopen --show` up for as much as 10 s. Counted, and not timed.

## How it showed
An independent review refused this part of [a limit](a-low-n-that-nobody-remembers.md). With from one to `f` honest notes left, `reopen` had the higher id in hand and dropped it without a word, or never asked its holder. With a lost journal, a line could then be paid twice.

## The cause
Nothing proves a note, so those could be liars', and [to prove one](../../decisions/650-validators-note-the-highest-ids.md) would cost every height. The client settled that doubt by itself, in the liar's disfavour.

## The fix
The client asks every validator, and any note from N up refuses. Only the venue's books can tell a lie from the last record, so the refusal names each note, and the venue may overrule those validators.

- **A liar burns no ids.** `highest_id`, which programs add one to, rises only to what `f + 1` have seen. Before, one liar beside `f` silent validators could raise it by half of the venue's ids. Higher notes are listed apart.
- **The flag names validators.** A flag that named an id would let a liar change its note at each call. One that named nothing would also silence an honest note behind a liar's.
- **Notes near the ceiling** were cut off in silence, in case a thief had made them. A venue whose own ids were that high had no guard. They now refuse too, and can be overruled.

A silent validator refuses nothing, and `reopen --show` names it. After a disaster some are usually gone for good, so every venue would have to name them, and would learn to do so blindly. A note that is out of reach is thus as good as lost.

## The test
`a_venue_does_not_reopen_unawares_below_an_id_that_one_validator_remembers`, in `crates/cli/tests/cli/following/repeats.rs`. The two beside it that had a liar's or a thief's note ignored now demand the refusal, and then the same N with the flag.
