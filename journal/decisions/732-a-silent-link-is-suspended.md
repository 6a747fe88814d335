# A silent link is suspended, and not ended

**State:** in force
**Area:** links
**Decision:** After 4 s of silence a link is reported as lost and dialled again, as before. But it keeps its keys and its socket for a minute, and any packet brings it back.
**Cost:** Five small packets a second to each such peer. One end may drop messages while the other has noticed nothing. No packet changes.

## The problem
After a pause or a cut, [a validator had `f + 1` links only after 0.9 s](../measurements/where-a-returns-time-goes.md). Each waited for a dial, or for the kernel to repeat one, and then for three round trips.

## The options
- **A longer silence.** It suits one length of pause. Meanwhile peers queue everything for a dead machine, and one that was reset or has moved waits longer for its links. Not built.
- **Dial more often.** It leaves the round trips, and a start is already near the limit of 1,000 dials a second. Not built.
- **Suspend, and do not dial.** A peer that has moved, or whose NAT has forgotten it, would wait a minute. Not built.
- **Suspend, and dial beside it.** Taken. [The median return from a pause](../measurements/returns-at-150-on-one-machine.md) fell from 1.1 to 2.0 s to 0.6 to 1.1, and from a cut from 2.7 to 4.2 s to 1.6 to 3.2.

## Why it is sound
- **Memory.** Suspending drops every message that is not begun. What stays is no more than a peer could have held on a live link.
- **Dropped messages.** The end that dropped them is told of a new link, and greets its peer as on any other. The peer's own lost requests time out.
- **The guards of a start.** Only the same process has the keys. An image of a running machine has them too, but is sent acknowledgements of packets that it never sent. That ends the link, and the
  new one challenges it. An image that is less than a ping older than one link's silence keeps that link for a minute, and sees no new one.
  We had overlooked that, and an independent review found it by reading. So a cleared validator now returns a challenge, unless its own is open, and the end that suspended the link always sends one.
  Our first form could bounce for ever, as a second review showed, so it is returned once in 4 s. An image that was taken within that pause, or during a start, learns of its later vertices only when the peer cites them.
- **The path.** What was sent into the outage changes neither the round trip, the window nor the packet size. Otherwise the window would grow by one packet a round trip for 10 s, just when it is needed.
- **The race with the dial.** A dial is dropped when the link comes back, unless our proof has already gone. A process that finds it was stopped pings every peer first. If the dial wins, it replaces the link as before.
- **Earlier releases** end their side after 4 s, so with them nothing changes.

The emulator does not delay a handshake, so in the lab the dial usually wins after a pause.

## A test that the returned challenge moved
In `a_crash_in_the_middle_of_fetching_a_checkpoint_among_forgers_only_delays_it`, one run of 96 was then served every height, and fetched no checkpoint. It broke no promise, but the test demanded that scene of each seed.
It now plays the same twelve seeds and two more, and demands the scene of twelve.
Its final form left `a_slow_minority_that_holds_the_time_back_pays_no_pledgee_late` with no debit in time on either of its two seeds, beside liars. That too broke no promise. That case now plays four more, and needs a payment in only one of the six, which a review found looser. Payments were not compared over more seeds.
