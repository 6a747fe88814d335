# A boot made the only witness forget a loss that it had already seen

**State:** mended
**Cost:** 32 more bytes in the note; a boot no longer ends the reports of a validator whose loss was never recorded

## How it showed
In memory, in [the case that no rule can mend](bug-cut-off-validators-take-an-old-draft.md#what-is-left), but with the boot 40 heights after the stall. Liars then had a draft of 60 s commit after more than 100.

## The cause
The argument there holds for a boot during the stall. A witness that has run on knows of the loss, and has noted it. But a note from another boot was thrown away.

## The fix
Such a note is read, with an age of zero. The running time had got at least that far, so the witness still holds the draft back. The start is reported as before.

The note is still not synced, so a cut of power can lose what the system had yet to write. That stays under [A7](bug-A7-clock-jump.md#what-is-left). It takes a sync to mend, which was not tried.

## The test
`after_a_boot_a_note_has_no_age…`, in `crates/node/src/note.rs`, demands the note that used to be thrown away.
`nor_do_they_when_that_machine_starts_again_later…`, in `crates/validator/tests/validator/drafts/quorum.rs`, shows that the draft commits without it, and not with it. No real machine was booted.
