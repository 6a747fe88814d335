"""A failure detector: which validators are up, and how far away they are.

A machine that loses its network closes no connection, so only silence shows it. The client checks one
validator after another in rotation, and also each one that it sends a part to. A validator is *down* from
when a check is late until it answers. Validators fail together, so when any one goes down or comes back
the client checks them all: a *sweep*.

Each validator has at most one check under way, and there is at most one sweep in each `CHECK_TIMEOUT_S`.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Collection
from statistics import median_high

CHECK_TIMEOUT_S = 2.0
ROTATION_GAP_S = 0.1
# With HTTP/1.1 a check may need a connection of its own: two round trips, one to ask, and one to spare.
ROUND_TRIPS_ALLOWED = 4
SLACK_S = 0.05  # For queues and scheduling at both ends.
SAMPLES = 8
FIRST_SAMPLES = 3  # These are taken at once, since the first are slowed by the handshakes.


class Health:
    def __init__(self, validators: int, first: int, now: float) -> None:
        """Starts with a check of every validator due. The rotation begins at `first`."""
        self.down: set[int] = set()
        self._round_trips = {one: deque[float](maxlen=SAMPLES) for one in range(validators)}
        self.members = list(range(validators))  # In rising order.
        self._left: set[int] = set()  # Those who sat in an earlier epoch, and do not now.
        self._wanted = set(range(validators))
        self._under_way: set[int] = set()
        self._late_at: dict[int, float] = {}
        self._next, self._next_at = first, now + ROTATION_GAP_S
        self._wants_sweep, self._next_sweep_at = False, now

    def seat(self, members: Collection[int]) -> None:
        """Changes the committee. Each newcomer is due a check, and what was known of its number goes."""
        for validator in set(members).difference(self.members):
            self._round_trips[validator] = deque(maxlen=SAMPLES)
            self._wanted.add(validator)
        self._left = self._left.union(self.members).difference(members)
        self.members, self.down = sorted(members), self.down.intersection(members)

    def worth_replacing(self) -> set[int]:
        """Those who have left, and those who are down unless most are: that is no validator's fault."""
        return self._left if 2 * len(self.down) > len(self.members) else self._left | self.down

    def round_trip(self, validator: int, default: float) -> float:
        """The least of the recent ones, since load and queues only ever add to one."""
        return min(self._round_trips.get(validator, ()), default=default)

    def has_measured(self, enough: int) -> bool:
        """Whether `enough` are up and well measured, or all who may yet turn out so."""
        up = [self._round_trips[one] for one in self.members if one not in self.down]
        return sum(len(samples) >= FIRST_SAMPLES for samples in up) >= min(enough, len(up))

    def start_checks(self, now: float) -> set[int]:
        """Notes who is late, and says whom to check now. Call it after any news, and at the `deadline`."""
        for validator in [validator for validator, at in self._late_at.items() if at <= now]:
            del self._late_at[validator]
            self.lost(validator)
        if self._wants_sweep and self._next_sweep_at <= now:
            self._wants_sweep, self._next_sweep_at = False, now + CHECK_TIMEOUT_S
            self._wanted.update(self.members)
        if self._next_at <= now:
            self._wanted.add(due := self.members[bisect_left(self.members, self._next) % len(self.members)])
            self._next, self._next_at = due + 1, now + ROTATION_GAP_S
        checks, self._wanted = self._wanted.intersection(self.members) - self._under_way, set()
        self._under_way |= checks
        return checks

    def deadline(self) -> float:
        sweep = [self._next_sweep_at] if self._wants_sweep else []
        return min([self._next_at, *self._late_at.values(), *sweep])

    def sending(self, validator: int) -> None:
        """A part is being sent to it, so a check of it is due."""
        self._wanted.add(validator)

    def asked(self, validator: int, now: float) -> None:
        """Its check has left. Nothing is expected of one that has never answered."""
        if samples := self._round_trips[validator]:
            self._late_at[validator] = now + ROUND_TRIPS_ALLOWED * median_high(samples) + SLACK_S

    def answered(self, validator: int, round_trip_s: float, *, is_fit: bool) -> None:
        self._end_check(validator, is_up=is_fit)
        self._round_trips[validator].append(round_trip_s)
        if len(self._round_trips[validator]) < FIRST_SAMPLES:
            self._wanted.add(validator)

    def unanswered(self, validator: int) -> None:
        self._end_check(validator, is_up=False)

    def lost(self, validator: int) -> None:
        """A connection to it has broken, or a request has timed out."""
        self._set(validator, is_up=False)

    def _end_check(self, validator: int, *, is_up: bool) -> None:
        self._under_way.discard(validator)
        self._late_at.pop(validator, None)
        self._set(validator, is_up=is_up)

    def _set(self, validator: int, *, is_up: bool) -> None:
        if validator not in self.members:
            return
        self._wants_sweep |= is_up == (validator in self.down)
        (self.down.discard if is_up else self.down.add)(validator)
