# An intact validator signed away its payments, and was told after it was sealed

**State:** mended
**Cost:** One more flag for a signer on the lost side of a fork.

## How it showed

A review of the design found it, and an independent test repeated it on real processes. A plan with too low a `--height`, or without the newest report, was signed by the validator that held the payment.

## The cause

The drafter's `gives_up` stood for every signer's consent. `sign` worked out the loss, sealed, and then printed it.

## The fix

[A signer consents to a named height](../../decisions/141-consent-to-a-named-height.md), before the seal. `review` names the certified payments that the reports show beyond the base.

## The test

`a_validator_refuses_before_it_is_sealed_to_give_up_payments_that_it_holds` in `crates/hand-over/tests/hand_over/consent.rs`.
