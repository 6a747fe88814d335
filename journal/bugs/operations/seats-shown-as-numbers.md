# After an unseating, the operator was told the wrong validator

**State:** mended
**Cost:** `graph` and `transactions_dropped` in the status change their meaning on such a chain

## How it showed
A review and an independent test unseated validator 0. `/health` then waited for validator 4, which was up, while 5 was down. The log convicted an honest validator of signing twins. The page drew the graph against the wrong rows.

## The cause
Seats and numbers had one type, and only two fields of the status were converted. The counts of dropped transactions, the carriers of waiting batches and the times of the last link were also kept by seat across a change of epoch, and clocks' answers by a number that another key may have taken.

## The fix
They have [different types](../../decisions/585-seats-and-numbers.md). Warnings give the number, and the debug log says `seat` where it means one.

## The test
`the_status_names_validators_by_their_numbers_after_an_unseating`, in `crates/validator/tests/validator/turnover`.
