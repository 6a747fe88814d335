# A `--give-up` can revive a revoked read key

**State:** open
**Cost:** none yet

## How it showed
A review of [revocation](read-key-for-good.md) noted it, and a real chain showed it. All four folders were restored from before a revocation. After `--give-up` the key read every account again, and nothing said so.

## The cause
A revocation is a used id, so it is lost with the height that holds it. If a signer's folder holds that height, `sign` asks for consent, but names no read key.

## What is left
No fix was built. Where no disk has the height, validators cannot tell that key from any other, so a give-up would have to end every read key, and with them every indexer.
A delegation names no epoch, so that needs a new format of certificate. Repeating the withdrawal revokes the key again.

## The test
`test_a_revocation_outlasts_a_give_up`, in `check/guards/test_stolen_keys.py`, is expected to fail.
