# On a busy machine, the check of a full disk filled it before anything could be pruned

**State:** mended
**Cost:** none

## How it showed
`check/surface.sh` failed once in CI, at a load of 300 to 570: after `retention_mb` was lowered, the validator did not come back.

## The cause
By reading; that run's logs were not kept. The script fills 24 MB in about 16 cycles, and slept for a second after each "so that checkpoints pass". Nothing is pruned until a checkpoint is 64 heights old. At a few heights a second none was, so the lower limit had nothing to free.

## The fix
It waits for 20 heights after each cycle, which is about a second on an idle machine.

## The test
The same script. It passed at a load of about 120, and was not run at 500.
