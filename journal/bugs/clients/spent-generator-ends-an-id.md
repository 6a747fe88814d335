# In Python, a spent generator ended an id and `True` was an amount

**State:** mended
**Cost:** none

## How it showed

An independent test of the clients saw `Settle({0: -1, True: True})` pay 1. By reading, a repeat with a generator that
was used up sent a `noop`.

## The cause

A `bool` is an `int`, and a spent generator looks like an empty cycle.

## The fix

Both are `InvalidError`, as is a cycle that is no list.

A second test found the same with a spent `map`. Any iterable that has no length and gives nothing is now refused, but for a new generator.

## The test

`test_a_spent_generator_or_a_flag_for_an_amount_uses_no_id`.
