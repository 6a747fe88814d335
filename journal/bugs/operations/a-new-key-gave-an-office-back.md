# A pending `rekey` ended the suspension that guarded an office

**State:** mended
**Cost:** That venue has no key until the council gives it one.

## How it showed
An independent test of the operator's tools took an asset from its issuer, and then began to replace that venue's key. A restart lost both. Its review said that the venue was suspended, but it reopened with the new key and issued the asset. A `rekey` in `--orders` did the same.

## The cause
A new key ends a key's suspension, so that a robbed venue can undo a thief's work. The plan did both at once, and signers looked only at its list of suspensions.

## The fix
For a venue that would have an office back, the plan removes the key that the pending decree replaces, and installs none. The drafter, the validators and the councillors refuse a new key for it. To leave the old key suspended was rejected, since a later `resume` would revive a thief. To keep the new key suspended needs a rule of the ledger, which protocol 12 lacks.

## The test
`test_a_restart_gives_no_new_key_to_a_venue_that_would_have_an_office_back`, in `check/guards/test_rights.py`.
