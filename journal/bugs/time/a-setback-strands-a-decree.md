# A decree that passed on fast clocks waited until they had been right

**State:** mended
**Cost:** none

## How it showed
Two of 1,800 simulated seeds with changes of epoch failed `progress`, with every batch answered: 7201452 and 7201518. In each, all clocks were an hour ahead when a decree passed.

## The cause
A pending decree's due time was a bare timestamp. After the setback it lay an hour ahead, so a stolen key could not be replaced until then, or until the council decreed it again.

## The fix
Each height lowers the due time to at most one whole notice ahead. So a setback never shortens what is left of a notice, and never makes it longer than a new one.

## The test
`a_decree_that_passed_on_fast_clocks_waits_only_its_notice_once_they_are_set_back`, in `crates/ledger/tests/ledger/council.rs`.
