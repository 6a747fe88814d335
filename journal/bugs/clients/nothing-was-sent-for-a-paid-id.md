# A paid id was told that nothing was sent

**State:** mended
**Cost:** a refusal waits for one commit

## How it showed

An independent test repeated a paid cycle after one of its names had left the directory. The gateway answered 400, "nothing was sent".

## The cause

The cycle was read before anything looked at its id.

## The fix

[A refusal first asks whether its id is used](../../decisions/261-a-refusal-asks-about-its-id.md).

## The test

`test_no_refusal_of_a_paid_id_passes_for_unpaid`, in `check/gateway/test_refusals.py`.
