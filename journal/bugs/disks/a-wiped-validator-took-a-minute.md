# A recovery from wiped disks once took a minute

**State:** unconfirmed
**Cost:** none

## How it showed

At `62594141`, a recovery from two wiped disks took 61 s. In [a later check](../../reviews/the-last-check-of-protocol-12.md), one wiped validator took 16 s to be healthy. Neither log was kept.

## The cause

It is not known. [A sleeper that learnt of no checkpoint in a new epoch](../catching-up/no-checkpoint-is-named-in-a-new-epoch.md) waited 31 s, and [a dropped answer](a-dropped-answer-keeps-a-start-cold.md) could hold up a start. Both are mended. Nothing shows that these were the same.

## What was tried

Seven real validators ran a private chain for ten minutes, with the world's delays and 3,000 transactions a second, on a machine at a load of over 100. Every 40 s two were wiped, and started 1 to 9 s later.

All 30 were current within 3.8 to 7.4 s, and no cycle took over 1.8 s. That run had no liar and no change of epoch.

```sh
tidewater-lab generate wipe w --validators 7 --rate 3000 --accounts 200000 --seconds 620 --private   # then list the wipes in its scenario
tidewater-lab run w --out out --keep-logs --protocol-set checkpoint_heights=256 --node-set retention_mb=64
```
