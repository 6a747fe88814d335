# Fast clocks beside dead validators can cost a pledgee the end of its pledge

**State:** limit
**Cost:** none

## How it showed
It is the other half of [the proof](unheard-majority-revives-a-pledge.md#what-protocol-12-cannot-do) that slow clocks cannot be told from fast ones. Of seven validators two are down, and two others start with clocks a day fast. A debit of a pledge that ends within that day is left out until one of the four is mended, and the pledge may lapse meanwhile.

If the fast ones are three, they make the chain's time, and the pledge lapses early. Protocol 12 does that too.

That such a debit also [holds up the rest of its batch](a-late-debit-holds-up-its-batch.md) is an open bug, and no part of this limit.

By argument, a pledgee can also lose the time that the end of a restart's hold gives it, since that is counted from the time which slow clocks hold back.

## Why it stays
The five see the same messages and readings as three slow clocks beside two right ones, with a pledge that has ended. So whoever pays this debit pays that one. Locking the account pays neither, and [would let a late pledgee lock it](../../decisions/625-a-height-lists-a-pledgees-debit-only-in-time.md#the-options).

It takes more than `f` faults. A pledgee loses nothing while a majority of validators are honest, can be heard, and have clocks that are not past the end of any pledge that its batch debits. A fast clock that has heard a majority stamps rightly.

## The test
`two_fast_clocks_of_seven_keep_out_no_pledgee…`, in `crates/validator/tests/validator/pledging.rs`, is expected to fail.
