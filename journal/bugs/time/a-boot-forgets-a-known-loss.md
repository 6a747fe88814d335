# A boot made the only witness forget a loss that it had already seen

**State:** mended
**Cost:** 32 more bytes in the note; a boot no longer ends the reports of a validator whose loss was never recorded; speed: two more syncs whenever the running time is over 3 s ahead of the stamps and has gained a second on them, as after any such stall, and once a second while the time stands still; the file then takes a second page

## How it showed
In memory, in [the case that no rule can mend](cut-off-validators-take-an-old-draft.md#what-is-left), but with the boot 40 heights after the stall. Liars then had a draft of 60 s commit after more than 100.

## The cause
The argument there holds for a boot during the stall. A witness that has run on knows of the loss, and has noted it. But a note from another boot was thrown away.

## The fix
Such a note is read, with an age of zero. The running time had got at least that far, so the witness still holds the draft back. The start is reported as before.

A cut of power could still lose the note. So it is synced when it shows a new loss: the running time is over 3 s ahead of the stamps, and has gained a second on them since the last such sync.
That comes before the records that go with it, and never in ordinary rounds. Later notes could tear it, so a spare is then written on another page, and synced too.

A draft that runs out only after the last note on the disk can still commit late, by up to the loss. That stays under [A7](A7-clock-jump.md#what-is-left).
More syncs would narrow that but not close it, since a draft can run out while the machine is down.

## The test
`after_a_boot_a_note_has_no_age…`, in `crates/node/src/note.rs`, demands the note that used to be thrown away.
`nor_do_they_when_that_machine_starts_again_later…`, in `crates/validator/tests/validator/drafts/quorum.rs`, shows that the draft commits without it, and not with it.
`nor_do_they_when_that_machine_loses_power_later…`, after it, keeps only the synced note, and `no_note_is_synced_in_ordinary_rounds…` counts the syncs. `a_torn_note_leaves…`, in `note.rs`, has the spare.
No real machine was booted, and no test sees the calls that sync. Under `strace`, four real validators synced no note in 12 s, made eight such syncs in all after all were stopped for 6 s, and none followed.
