# A suspended venue cannot revoke a read key

**State:** open
**Cost:** none yet

## How it showed
A review of [revocation](read-key-for-good.md) noted it, and a real chain showed it. The stolen key keeps what any suspended key may read, which includes the venue's earlier trades. After `resume` it reads everything, until the withdrawal commits.

## The cause
A revocation is a batch, and nothing that a suspended key signs may commit.

## What is left
No fix was built. An exception for revoking ids would break that promise, and let a thief of the venue's key use up its runs of nonces. An order by which the council revokes would do, and needs a new protocol.
A new key for the venue ends all its read keys.

## The test
`test_a_suspended_venue_revokes_a_read_key`, in `check/guards/test_stolen_keys.py`, is expected to fail.
