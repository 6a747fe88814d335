# `genesis update` wrote a genesis that no command could read

**State:** mended
**Cost:** each TOML file that is saved is parsed once more

## How it showed
A review followed "Changing an address" on a chain of four. The update exited with 0, and left `serials = [0, 0, 0, N]`. Every command then failed with
``bad_genesis: `serials` lists the same value twice``, so each validator that restarted stayed down.

## The cause
The strict reader took every list of names or numbers for a set, and `serials` is a sequence. The test had two validators, whose serials differ, and the
document's rehearsal never read its copy again.

## The fix
A kind of file names the keys that are sequences. The file was always right, so one that was written before loads as it is, with its chain id.

That mends one key. For the kind, `FileKind::save` parses what it is about to write, and refuses with the old file intact if it cannot. So the next
sequence that someone adds to a genesis fails at its first save.

Looking for more of the kind found one: the new file took its mode from the umask, and its owner from whoever ran the update. Under root with a umask
of 077 the validator's user could not read it. A replaced file now keeps its owner and mode.

## The test
`crates/cli/tests/written_files.rs` reads back every file of a ceremony of 150 validators, 60 venues and 100,000 accounts, after two moves. It loads a genesis
that a7e4c72 updated, and checks the mode. All three failed before. `a_value_that_could_not_be_read_back_leaves_the_old_file` is in `crates/settings/src/file.rs`.
