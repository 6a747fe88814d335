# On a private chain, one liar could make a statement omit lines

**State:** mended
**Cost:** none

## How it showed
In an independent attack, a validator answered `/views` with true, whole heights. `statement --follow` then left out a payment to a newly opened account, and said nothing.

## The cause
For a whole height, a statement asks which accounts of a page are its own, and remembers every other number as another's. That holds for open heights, whose accounts are older than any answer, and not for later ones.

## The fix
A client that asks for views refuses a whole height of a private epoch.

## The test
`privacy::a_whole_private_height_is_refused_in_place_of_a_view`, in the command line's crate.
