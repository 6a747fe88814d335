# A recovery from wiped disks once took a minute

**State:** unconfirmed
**Cost:** none yet

## How it showed

At `62594141`, a recovery from two wiped disks took 61 s. In [a later check](../../reviews/the-last-check-of-protocol-12.md), one wiped validator took 16 s to be healthy. Neither log was kept.

## The cause

It is not known. [A sleeper that learnt of no checkpoint in a new epoch](../catching-up/no-checkpoint-is-named-in-a-new-epoch.md) waited 31 s, and is mended. Nothing shows that these were the same.

## The next step

Wipe disks under load, again and again, and keep the logs. There is no test, since nobody has made it happen again.
