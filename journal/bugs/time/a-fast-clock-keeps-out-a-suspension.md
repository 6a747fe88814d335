# One fast clock kept out the suspension of a stolen key

**State:** mended
**Cost:** A signed suspension can be used until it is cancelled or superseded, or 16 epochs pass, where it used to last a week.

## How it showed
An independent test of suspected losses stopped one validator of four, and started another eight days fast. The suspension had no answer in 30 s, and the thief went on paying.

## The cause
[A clock that has passed a deadline keeps its batch out](one-fast-clock-stops-deadlines.md) while another validator is down, and a decree had a week.

## The fix
A decree that suspends a venue got a century, and [now has no deadline](a-setback-ended-a-signed-suspension.md), unless `--valid-for` says otherwise. At first only one with no other order did, and an independent test showed that the manual's own decree for a theft was still kept out. To exempt it in the validators would let a minority of slow clocks pass one that a council had meant to expire.

## The test
`test_a_suspension_that_was_signed_in_advance_passes_after_an_unseat` in `check/guards/test_rights.py` checks the deadline. `one_fast_clock_beside_f_dead_stops_no_decree_on_which_the_clocks_agree`, in `crates/validator/tests/validator/backdating.rs`, shows that such a decree passes.
