# Seats and numbers have different types inside the validator

**State:** in force
**Area:** operations
**Decision:** In `crates/validator` a `ValidatorId` is a seat. Whatever comes from a link, outlasts an epoch or is shown to people is a `Number`.
**Cost:** The other crates still have one type for both. The status's readers unwrap a `Number`.

## The problem

The two are equal until the first `unseat`, so nearly every test passes with them mixed. [Five places](../bugs/operations/seats-shown-as-numbers.md) had mixed them.

## The options

| | Lines that name the type outside the validator | |
| --- | --- | --- |
| A new type for seats, everywhere | About 630, in consensus, the liars and the simulator, and much of `types` | The protocol's code would change on most pages, for no bug there. |
| A new type for numbers, everywhere | About 550, in the client, the commands, the links, the node and the hand-over | It is the better end, but those crates know only numbers, so it would find little. |
| A new type for numbers, where the validator meets the rest | About 25 | Taken. |

The counts are of `grep -c 'ValidatorId\|ValidatorSet'` by crate. Only the last was built.

## What it does not catch

A seat can still be written to the log, and the effects that name a peer are converted in one function and not by their type.
A number is no identity either, since the council may give it to another key. Whatever asks who has signed [compares keys](../bugs/operations/a-reused-number-cannot-start.md).
