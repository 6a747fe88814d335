# What was told `id_reused` could be paid twice once a hand-over gave its id back

**State:** mended
**Cost:** one more entry in the journal for each refusal

## How it showed

An independent test of the clients sent a refused payment under a new id, had the first id freed, and repeated it. It was paid twice if the refusal had come from `cosign draft`, or after a timeout and `paid`. It was also paid twice if it had been a trade that only its net's reference named. In mending those, a fourth way showed: a refusal beside another unfinished cycle, and then a `--give-up`.

## The cause

The journal never recorded a refusal. The guard inferred one from whatever else the call had left behind, which for some calls was nothing. One repeat signed before it asked the guard, and the comparison of lines had lost a net's reference.

## The fix

Each refusal is an entry of its own, with the digest of what was refused. The guard is asked before any signing is recorded. One type compares payments for it and for freed ids.

## The test

`what_was_told_id_reused_and_sent_again_is_refused_however_it_was_told` in `crates/cli/tests/venue`, and the first test in `crates/cli/tests/following/traces.rs`.
