"""Which validators to use, best first, from what this client has itself measured and suffered.

Nothing here is for ever, and nobody is left out: the worst validator is merely last.
"""

from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from math import ceil, inf
from statistics import median_high

from .health import Health

NEAR_S = 0.015  # Round trips are compared in steps of this, so one region's validators are equally near.
MAX_ROUND_TRIP_S = 0.32  # No path on Earth is longer, and a liar must not lengthen others' holds.
SUSPICIOUS_S = 0.15  # How much later than its carrying would explain an answer must be, to blame a recipient.
WAIT_SAMPLES = 15
REMEMBERED_FOR_S = 60.0  # A suspicion or a false answer. For lies it doubles each time, up to 64 times this.


@dataclass(frozen=True)
class Order:
    """The ranking at one moment."""

    validators: list[int]  # All of them, best first.
    usable: int  # How many of the first are neither down nor avoided. They come by distance.
    carriers: int  # Over how many of the first a large cycle is spread.
    round_trips_s: dict[int, float]  # By validator.
    usual_wait_s: float


class Ranking:
    def __init__(self, lots: Sequence[int], now: float) -> None:
        """`lots` break ties. They are fixed, so that a venue stays with validators that serve it well."""
        self.health = Health(len(lots), lots[0], now)
        self._lots = dict(enumerate(lots))
        self._suspected_until = dict.fromkeys(self._lots, -inf)
        self._avoided_until = dict.fromkeys(self._lots, -inf)
        self._lies = dict.fromkeys(self._lots, 0)
        self._waits_s = deque[float](maxlen=WAIT_SAMPLES)

    def seat(self, lots: Mapping[int, int]) -> None:
        """Changes the committee to the validators that have `lots`. Only the newcomers' are used."""
        for one in lots.keys() - self.health.members:
            self._lots[one], self._lies[one] = lots[one], 0
            self._suspected_until[one] = self._avoided_until[one] = -inf
        self.health.seat(lots.keys())

    def order(self, now: float) -> Order:
        """Those who have not answered yet count as the furthest."""
        everyone, down = self.health.members, self.health.down
        trips = {one: min(self.health.round_trip(one, inf), MAX_ROUND_TRIP_S) for one in everyone}
        is_bad = {one: (self._avoided_until[one] > now, one in down) for one in everyone}
        usable = [one for one in everyone if not any(is_bad[one])]
        edge = min((trips[one] for one in usable), default=0) + NEAR_S
        distance = {one: max(0, ceil((trip - edge) / NEAR_S)) for one, trip in trips.items()}
        # Among suspects the oldest suspicion comes first, so the innocent get their turn.
        suspicion = {one: until if until > now else -inf for one, until in self._suspected_until.items()}
        ranked = sorted(everyone, key=lambda i: (is_bad[i], distance[i], suspicion[i], self._lots[i]))
        near = [one for one in usable if distance[one] == 0]
        # A chain that slows down makes suspects of everyone, and one carrier would be slower still.
        carriers = max(sum(suspicion[one] == -inf for one in near), len(near) // 2, 1)
        return Order(ranked, len(usable), carriers, trips, median_high(self._waits_s or [0]))

    def avoid(self, validator: int, until: float) -> None:
        self._avoided_until[validator] = max(self._avoided_until[validator], until)

    def lied(self, validator: int, now: float) -> None:
        self.avoid(validator, now + REMEMBERED_FOR_S * (1 << min(6, self._lies[validator])))
        self._lies[validator] += 1

    def delivered(self, recipients: Sequence[tuple[int, float, float]], wait_s: float, now: float) -> None:
        """Notes how long a part took that was first sent to `recipients`.

        A validator that sits on a batch still returns the receipt that a standby earned, so only the
        lateness gives it away. A suspect goes behind the others that are as near, for a while.
        """
        lateness_s = wait_s - median_high(self._waits_s or [wait_s])
        for validator, hold_s, round_trip_s in recipients:
            if hold_s + 2 * round_trip_s + SUSPICIOUS_S < lateness_s:
                # The carrier goes behind its standbys, or a region of suspects would keep its order.
                self._suspected_until[validator] = now + REMEMBERED_FOR_S - hold_s
            elif hold_s == 0:
                self._suspected_until[validator] = -inf
        self._waits_s.append(wait_s)
