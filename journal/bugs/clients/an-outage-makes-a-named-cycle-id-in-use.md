# In an outage, a good cycle with names was refused as `id_in_use`

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients repeated a cycle with two validators down. It got 409 `id_in_use`, of the class `person`, where the manual's loop stops. The cycle could still commit, and the same request later gave 200.

## The cause

Translating names reads the chain. Any failure of that was taken for a fault of the cycle, and then replaced by what was known of the id.

## The fix

A failure of the class `retry`, a refused key and a fork pass on unchanged, in the commands and the gateway.

## The test

`test_a_named_cycle_is_to_be_repeated_in_an_outage_and_an_unknown_name_is_not_final` in `check/guards/test_classes.py`.
