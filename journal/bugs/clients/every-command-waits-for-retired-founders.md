# Every command waited 2 s once three founders had left

**State:** mended
**Cost:** none. The first canvass begins a round trip sooner

## How it showed

An independent check of recorded storms replaced three of four founders, and switched their machines off. Each `submit` then took 2.25 s, even with a journal that had every hand-over.

## The cause

A client first waited for `f + 1` validators of the genesis, for up to 2 s. Only then did it ask for hand-overs, or open its journal.

## The fix

A client that has a key canvasses beside the survey, whose wait then turns to the new committee. A command opens its journal first, which serves even when every founder has left. A client with no key keeps the old order: its canvass would be refused, and the receipts of a `Venue` that is opened on it next would be marked unanchored.

## The test

`a_client_learns_of_hand_overs_while_it_waits_for_founders_that_have_left` in `crates/cli`.
