# A mandate's holder can measure a third venue's funder without paying

**State:** limit
**Cost:** none

## How it showed

[An independent test of privacy](../../reviews/attacking-privacy-and-epochs.md) found a bank's exact balance with 20 nets. Each drew a guess through a mandated account, and paid it back. After a restart the holder also learns which venue keeps the funder, since its debits wait until that venue reopens.

[The first fix](a-repaid-draw-hides-a-probe.md) shows each probe to the bank, and the manual lists both facts as disclosed.

## The cause

The bank gave its mandate to the account's keeper. That keeper can pass the power to draw on to any venue, and the bank has no say.

## Why it stays

The ledger promises three things, on which credit lines rest:

1. A holder's debit of a short account succeeds just if the funder, and the keeper's room on it, cover the shortfall.
2. A signer learns whether its transaction succeeded.
3. A venue may pay its own money to others.

So the holder debits a guess into an account of its own. By 1 and 2 it learns whether the funder has that much, up to the cap. By 3 it pays the money back, and halves its range. Each step is an ordinary payment, which an honest clearing house makes too, so no rule can refuse only the probe. The same goes for a restart: by 1, a debit that needs the funder succeeds only once that funder's keeper has reopened, and every venue sees who reopens.

| Idea | Why it does not end the leak |
| --- | --- |
| A net never repays a third venue's funder, or never draws on it in step 5 | Plain payments measure it as well. Honest nets would lose their credit lines. |
| Hide the funder's number, so that the holder cannot pay it back | It pays the short account back, and has learnt as much. Or it guesses downwards, and only its last guess moves anything. |
| Limit failed guesses | Halving needs only 20 to 60, and a member that is really short would shut out its clearing house. |
| Round or blur the cover | That breaks 1 for honest payments, and still tells the balance roughly. |
| Only the keeper's own debits may draw on a third venue | That ends it, by giving up 1. No member could clear on its bank's credit line. |
| The bank consents to each holder | That ends it for the others, and is a new right in the ledger. A holder with consent still measures. |

The bank sees every guess that succeeds. With a cap no higher than what it keeps in the funder, the holder learns only the keeper's room.

## The test

In `crates/ledger/tests/ledger/privacy.rs`, `a_draw_that_is_paid_back_tells_a_mandates_holder_nothing…` is expected to fail. `a_mandates_holder_can_measure_a_funder_by_plain_payments…` plays the proof, with no net. The leak after a restart has no test.
