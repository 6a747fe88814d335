# A mandate's holder can measure a third venue's funder without paying

**State:** open
**Cost:** none yet

## How it showed

[An independent test of privacy](../../reviews/attacking-privacy-and-epochs.md) found a bank's exact balance with 20 nets. Each drew a guess through a mandated account, and paid it back. After a restart the holder also learns which venue keeps the funder, since its debits wait until that venue reopens.

[The first fix](a-repaid-draw-hides-a-probe.md) shows each probe to the bank, and the manual lists both facts as disclosed. Neither stops the probe.

## The cause

The bank gave its mandate to the account's keeper. That keeper can pass the power to draw on to any venue, and the bank has no say. The holder then learns from each outcome whether the funder covers its guess, up to the cap.

## What is left to try

Nothing was built. Whoever may draw can learn by really drawing, so only the bank's consent to each holder would end the leak. That is a new right in the ledger. Until then a bank should keep only the agreed cover in the funder, and set a cap.

## The test

`a_draw_that_is_paid_back_tells_a_mandates_holder_nothing…`, in `crates/ledger/tests/ledger/privacy.rs`, is expected to fail. The leak after a restart has no test.
