# `migrate all --height` undid an old receipt of a fork in silence

**State:** mended
**Cost:** With `--height`, a receipt that no folder can join to the base is refused.

## How it showed
An independent test of [the fix before](all-undoes-a-shown-receipt.md) showed `all` a receipt of a fork's lost side, 400 heights below the chosen one. It exited with 0.

## The cause
A receipt below the plan's heights is checked only by the signers, and they took `--height` for consent.

## The fix
`all` joins each such receipt to the base itself, and demands `--discard-to` for one that does not lead there.

## The test
`test_a_chosen_height_is_no_consent_to_undo_an_old_receipt_of_another_side` in `check/guards/test_survivors.py`.
