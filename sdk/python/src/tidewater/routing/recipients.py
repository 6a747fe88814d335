"""How a cycle is cut into parts, and whom each part is sent to until it is answered.

A part's first recipient is its *carrier*. The others are *standbys*, and carry it only if they have not seen
it in a parcel within their *hold*. Two are near the venue, and so are quick. Two are beyond the nearest two
fifths of the validators, so neither a dark region nor f liars next door can be all of the recipients.

A standby waits for the recipient ahead of it, for the round trip to that one, and for one step more. Sending
again is safe, but it is load. So a part goes to someone new only when most of its recipients are down, when
all have let go of it, or when it is overdue, and the pauses between those requests double.
"""

from collections.abc import Sequence
from enum import Enum, auto
from itertools import chain
from typing import NamedTuple

from .ranking import Order, Ranking

WORTH_A_CARRIER_BYTES = 16 << 10  # A full batch is a little more.
MAX_UPLOAD_BYTES = 150 << 16  # What one part may have its carrier send to all its peers: 80 ms at 1 Gbit/s.
MAX_PART_BYTES = 256 << 10
MAX_CHAINED_BYTES = 2 << 20  # With one more batch and the lengths, this is under the API's 4 MiB.
MAX_PART_BATCHES = 8192

FIRST_ARE_FAR = (False, False, False, True, True)
STEP_S = 0.13
UNLESS_SEEN_S = 0.001  # The hold that means "now, unless it is already in a parcel".
MAX_HOLD_S = 10.0
OVERDUE_S = 1.0
LONGEST_GAP_S = 10.0
PROMPT_REQUESTS = 10  # So many go without a pause.
FIRST_PAUSE_S = 0.025
LONGEST_PAUSE_S = 2.0


class Part(NamedTuple):
    """Consecutive batches that travel together."""

    batches: slice
    number: int
    of: int


def cut_into_parts(sizes: Sequence[int], order: Order, *, chained: bool) -> list[Part]:
    """A carrier uploads its parcel to everyone, so a cycle is spread over the near validators.

    Chained batches stay together, since only one validator's queue keeps their order.
    """
    most = min(MAX_PART_BYTES, MAX_UPLOAD_BYTES // len(order.validators))
    spread = max(WORTH_A_CARRIER_BYTES, min(sum(sizes) // order.carriers, most))
    starts, filled = list[int](), 0
    for index, size in enumerate(sizes):
        is_full = filled >= (MAX_CHAINED_BYTES if chained else spread)
        if not starts or is_full or index - starts[-1] == MAX_PART_BATCHES:
            starts.append(index)
            filled = 0
        filled += size
    cuts = map(slice, starts, [*starts[1:], len(sizes)])
    return [Part(cut, number, len(starts)) for number, cut in enumerate(cuts)]


class Recipient(NamedTuple):
    validator: int
    hold_s: float  # Zero asks it to carry the part.
    round_trip_s: float


class Setback(Enum):
    """Why a recipient will not answer all of a part."""

    FAILED = auto()  # The request failed, or its answer was false.
    LET_GO = auto()  # It has no room, or has waited as long as it was asked to.
    DROPPED = auto()  # A batch was ordered and dropped. Having been seen, it is carried only with no hold.
    NOT_HELD = auto()  # A batch has committed in a height that this validator no longer holds.


class _Holder(NamedTuple):
    round_trip_s: float
    is_far: bool
    turn: float  # When its hold ends.


class Recipients:
    """The requests for one part. Send it to `first` at once, and later to whoever `poll` names."""

    def __init__(self, part: Part, order: Order, now: float) -> None:
        self._part, self._started = part, now
        self._holders: dict[int, _Holder] = {}  # In the order in which they were sent it.
        self._tried: set[int] = set()  # Who has been asked since everyone last had been.
        self._lacking: set[int] = set()
        self._searches, self._size = 0, len(order.validators)  # Requests that `not_held` has caused.
        self._requests = [0, 0]  # To near validators, and to far ones.
        self._owed, self._must_carry, self._paused_until = 0, True, now
        self._gap_s = max(OVERDUE_S, min(order.usual_wait_s, LONGEST_GAP_S))
        self._overdue_at = now + self._gap_s
        self.first = [one for is_far in FIRST_ARE_FAR if (one := self._add(is_far, order, set(), now))]
        self._wanted = (len(self.first) + 1) // 2  # How many holders there should be that are not down.

    @property
    def is_held(self) -> bool:
        """Whether anyone, for all we know, is waiting to answer all of the part."""
        return bool(self._holders)

    def poll(self, ranking: Ranking, now: float) -> list[Recipient]:
        """Whom to send it to now. Call this after a setback or news of health, and at the `deadline`."""
        if self._overdue_at <= now:
            self._owed = max(self._owed, 2)
            self._overdue_at, self._gap_s = now + self._gap_s, min(LONGEST_GAP_S, 2 * self._gap_s)
        down, added = ranking.health.worth_replacing(), []
        while self._paused_until <= now and self._is_short(down):
            is_far = (sum(self._requests) - len(self.first)) % 2 == 1
            self._owed, pause_s = max(0, self._owed - 1), LONGEST_PAUSE_S
            if recipient := self._add(is_far, ranking.order(now), down, now):
                added.append(recipient)
                # The search for a validator that still holds an old height is not slowed down.
                excess = sum(self._requests) - PROMPT_REQUESTS - self._searches
                pause_s = 0 if excess < 0 else min(pause_s, FIRST_PAUSE_S * (1 << min(excess, 16)))
            self._paused_until = now + pause_s
        return added

    def deadline(self, ranking: Ranking) -> float:
        is_short = self._is_short(ranking.health.worth_replacing())
        return min(self._overdue_at, self._paused_until) if is_short else self._overdue_at

    def set_back(self, validator: int, setback: Setback) -> None:
        """Takes it that a recipient will not answer all of the part. It may then be asked again."""
        if self._holders.pop(validator, None) and setback in (Setback.LET_GO, Setback.DROPPED):
            self._wanted = max(1, self._wanted - 1)
        if setback is Setback.DROPPED:
            self._owed, self._must_carry = max(1, self._owed), True
        elif setback is Setback.NOT_HELD and validator not in self._lacking:
            self._lacking.add(validator)
            # Two for one, or each liar that sits on the part would end one line of the search.
            more = min(2, self._size - self._searches)
            self._owed, self._searches = self._owed + more, self._searches + more

    def finish(self, ranking: Ranking, now: float) -> None:
        ranking.delivered(self.first, now - self._started, now)

    def _is_short(self, down: set[int]) -> bool:
        return self._owed > 0 or len(self._holders.keys() - down) < self._wanted

    def _add(self, is_far: bool, order: Order, down: set[int], now: float) -> Recipient | None:
        if (validator := self._choose(is_far, order)) is None:
            return None
        up = [holder for one, holder in self._holders.items() if one not in down]
        hold_s = 0 if self._must_carry else UNLESS_SEEN_S
        # The near and the far form separate lines behind the carrier.
        if not self._must_carry and (line := [one for one in up if one.is_far == is_far] or up[:1]):
            hold_s = min(MAX_HOLD_S, max(0, line[-1].turn - now) + line[-1].round_trip_s + STEP_S)
        self._must_carry = False
        self._holders[validator] = _Holder(order.round_trips_s[validator], is_far, now + hold_s)
        self._tried.add(validator)
        self._requests[is_far] += 1
        return Recipient(validator, hold_s, order.round_trips_s[validator])

    def _choose(self, is_far: bool, order: Order) -> int | None:
        """The best near or far validator that has not been tried, unless all are holders."""
        if len(self._tried) == len(order.validators):
            self._tried = set(self._holders)
        (_, first, of), ranked = self._part, order.validators
        if is_far:
            # Each is a fifth of the committee beyond the last, and so in another region.
            among = ranked[order.usable * 2 // 5 : order.usable]
            first += order.usable * self._requests[is_far] // 5
        else:
            among = ranked[
                : min(of, order.usable)
            ]  # The parts of a cycle stand by for each other's carriers.
        first %= max(1, len(among))
        return next(
            (one for one in chain(among[first:], among[:first], ranked) if one not in self._tried), None
        )
