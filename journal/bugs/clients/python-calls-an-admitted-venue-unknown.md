# Python called an admitted venue unknown, and that `final`

**State:** mended
**Cost:** a venue that is not known costs one round of questions

## How it showed

An independent test of the clients read a venue that a decree had admitted. `nonces`, `lookup` and `statement` raised `unknown_venue` until some other call had learnt the epoch.

## The cause

Python checked the number before anyone was asked. [The commands had been mended](admitted-venue-unknown-to-others.md), and it had not.

## The fix

`Client::require_venue` asks for hand-overs, and calls a venue unknown only on a quorum's word. Drafts use it for their cosigners too.

## The test

`test_what_a_decree_will_bring_in_is_not_final_and_is_then_found` in `check/guards/test_classes.py`.
