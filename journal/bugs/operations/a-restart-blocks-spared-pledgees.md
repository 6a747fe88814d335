# A restart blocked pledgees whom the council had spared

**State:** mended
**Cost:** Such a venue's new key is suspended too, until the council resumes it.

## How it showed
An independent test of the operator's and the council's tools suspended a defaulter with `keep`, gave it a new key, and restarted the chain behind that decree. The pledgee's debit then failed as `suspended`, and no review had said so.

## The cause
A plan can suspend a venue's accounts without its key, but that always blocks the pledgees. It did so even where the base had the suspension already.

## The fix
A suspension that the base has is not repeated. One that spares the pledgees is repeated whole, with the key. A field for both would have made the plan unreadable to earlier clients, and a key can wait for a decree where a pledge cannot. `review` says when pledgees are blocked.

## The test
`test_a_restart_spares_the_pledgees_of_a_venue_that_has_a_new_key` in `check/guards/test_rights.py`.
