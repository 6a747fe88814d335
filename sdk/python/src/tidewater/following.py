"""Following changes of committee, as a light client does, without trusting retired keys.

In an epoch that has ended, f sitting liars and one retired key can certify anything. So no certificate
shows that its own epoch is still running. Only the validators can, by each saying that it knows no later
one, which their health checks do. And a header of an ended epoch is checked by the hash chain that leads
back to it from the hand-over. The Rust library follows the same rules: see docs/epochs-for-venues.md.
"""

import asyncio
import json
import time
from bisect import bisect_left, insort
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple, Self

from . import wire
from .epochs import MAX_HAND_OVERS, Epochs, HandOver
from .errors import UnansweredError, UnconfirmedError, UntrustedError, require
from .header import Header, read_header
from .validators import MAX_ANSWER_BYTES, BusyError, Validators

MAX_ANCESTORS = 256
MOST_RECENT = 16 * MAX_ANCESTORS
TIME_LIMIT_S = 5.0
NO_ANCESTOR = "a header does not chain to its epoch's hand-over"


class Moment(NamedTuple):
    """The monotonic clock stands still while a machine is suspended, and the wall clock can be set back."""

    steady_s: float
    wall_s: float

    @classmethod
    def now(cls) -> Self:
        return cls(time.monotonic(), time.time())

    def age_s(self) -> float:
        return max(time.monotonic() - self.steady_s, time.time() - self.wall_s)


class Follower:
    def __init__(
        self, epochs: Epochs, validators: Validators, trust: bytes | None, fresh_for_s: float
    ) -> None:
        self.epochs, self.validators = epochs, validators
        self._trust, self._fresh_for_s = trust, fresh_for_s
        # A time since which a quorum has known no later epoch. That stays true of the epochs after it.
        self._confirmed: Moment | None = None
        self._heard: dict[int, Moment] = {}  # The next such quorum, as far as it is gathered.
        self._confirming = asyncio.Lock()
        # The digests of headers that chain to a hand-over: one for each page walked, and the last few pages.
        self._marks: list[tuple[int, bytes]] = []
        self._recent: dict[int, bytes] = {}
        epochs.listeners.append(self._heard.clear)
        validators.hears_health = self._hear_health

    @property
    def has_trusted(self) -> bool:
        return self._trust is None or self.epochs.includes(self._trust)

    @property
    def pages_walked(self) -> int:
        return len(self._marks)

    async def confirm(self) -> None:
        """Follows the hand-overs until a quorum of the latest committee has lately known no later one."""
        await self.reach_trusted()
        if self._is_fresh():
            return
        try:
            async with self.validators.patience("/v1/epochs"), self._confirming:
                if not self._is_fresh():
                    started = Moment.now()
                    await self.validators.answers("/v1/epochs", lambda it: it.quorum, self._ask_epoch)
                    self._confirm(started)
        except UnansweredError as error:
            raise UnconfirmedError(self.epochs.latest.epoch) from error

    async def reach_trusted(self) -> None:
        """One validator that has the trusted hand-over is enough, however many others hide it."""

        async def ask(validator: int, time_limit_s: float) -> None:
            await self._ask_epoch(validator, time_limit_s)
            if not self.has_trusted:
                raise BusyError("it lacks the trusted hand-over")

        if not self.has_trusted and self.epochs.genesis.has_council:
            with suppress(UnansweredError):
                await self.validators.answers("/v1/epochs", lambda _: 1, ask, widely=True)
        if not self.has_trusted:
            raise UntrustedError

    async def follow_to(self, validator: int, epoch: int) -> None:
        """Fetches the hand-overs that lead to an epoch that a validator has named."""
        while (known := self.epochs.latest.epoch) < epoch:
            _, hand_overs = await self._page(validator, known, TIME_LIMIT_S)
            for hand_over in hand_overs:
                await self.validators.turn()
                self.epochs.push(hand_over)
            require(self.epochs.latest.epoch > known, "a validator names an epoch that it cannot show")

    async def ancestor(self, height: int) -> bytes | None:
        """The digest of a header by the chain from its epoch's hand-over, or None if there is none yet."""
        while (known := self._known_above(height)) and known[0] > height:
            task = f"the headers below height {known[0]}"
            await self.validators.first_answer(task, lambda one, limit_s: self._step(one, height, limit_s))
        return known[1] if known else None

    async def vouch(self, validator: int, header: Header) -> None:
        """Refuses a certified header unless it chains to a hand-over, or its epoch is confirmed.

        Every header that comes from a validator passes through here before it is believed.
        """
        if self.epochs.end_of(header.epoch) is None:
            try:
                await self.confirm()
            except UnconfirmedError as error:
                raise BusyError(str(error)) from error
        self.epochs.charter_of(header)  # That may have brought the hand-over.
        while (known := self._known_above(header.height)) and known[0] > header.height:
            await self._step(validator, header.height, TIME_LIMIT_S)
        require(known is None or known[1] == header.digest, NO_ANCESTOR)

    def _is_fresh(self) -> bool:
        is_recent = self._confirmed is not None and self._confirmed.age_s() <= self._fresh_for_s
        return is_recent or not self.epochs.genesis.has_council

    def _confirm(self, since: Moment) -> None:
        self._confirmed = max(since, self._confirmed or since)

    async def _hear_health(
        self, validator: int, status: int, answer: bytes, asked: tuple[float, float]
    ) -> None:
        # A venue whose key has been replaced is refused everywhere, and would never learn why.
        if status in (401, 403) and self.epochs.genesis.has_council:
            await self._ask_epoch(validator, TIME_LIMIT_S)
        if status != 200:
            return
        try:
            epoch = json.loads(answer)["epoch"]
        except (KeyError, TypeError, ValueError, RecursionError):
            return
        require(isinstance(epoch, int), "an epoch is not a number")
        await self.follow_to(validator, epoch)
        charter = self.epochs.latest
        if epoch == charter.epoch and validator in charter.validators:
            self._heard[validator] = Moment(*asked)
            if len(self._heard) >= charter.quorum:
                self._confirm(min(self._heard.values()))
                self._heard.clear()

    async def _ask_epoch(self, validator: int, time_limit_s: float) -> None:
        # An empty page first, or a new client would fetch every hand-over from every validator.
        latest, _ = await self._page(validator, (1 << 64) - 1, time_limit_s)
        await self.follow_to(validator, latest)
        if latest != self.epochs.latest.epoch:
            raise BusyError("it lacks the latest hand-over")

    async def _page(
        self, validator: int, known: int, time_limit_s: float
    ) -> tuple[int, tuple[HandOver, ...]]:
        reader = await self._get(validator, "/v1/epochs", {"from": known}, time_limit_s)
        page = reader.unsigned(), reader.listed(lambda: HandOver.read(reader), MAX_HAND_OVERS)
        reader.finish()
        return page

    def _known_above(self, height: int) -> tuple[int, bytes] | None:
        """The nearest height at or above this one whose digest is known, in an epoch that has ended."""
        if (last := self.epochs.end_of(self.epochs.epoch_at(height))) is None:
            return None
        if height in self._recent:
            return height, self._recent[height]
        at = bisect_left(self._marks, (height, b""))
        return min([*self._marks[at : at + 1], (last.height, last.digest)])

    async def _step(self, validator: int, height: int, time_limit_s: float) -> None:
        """Walks one page towards `height`. A short page is refused, or a liar could crawl."""
        known = self._known_above(height)
        if known is None or known[0] == height:  # Another call has got there.
            return
        (top, expected), digests = known, {}
        count = min(MAX_ANCESTORS, top - height + 1)
        reader = await self._get(validator, "/v1/ancestors", {"height": top, "limit": count}, time_limit_s)
        for header in reader.listed(lambda: read_header(reader), count):
            require(header.digest == expected, NO_ANCESTOR)
            digests[header.height], expected = expected, header.previous
        reader.finish()
        require(len(digests) == count, NO_ANCESTOR)
        if height not in digests:
            if (mark := (top - count, expected)) not in self._marks:
                insort(self._marks, mark)
            return
        if len(self._recent) >= MOST_RECENT:
            self._recent.clear()
        self._recent |= digests

    async def _get(self, validator: int, path: str, query: Mapping[str, int], limit_s: float) -> wire.Reader:
        async with self.validators.request(validator, path, query, limit_s) as body:
            return wire.Reader(await body.take(MAX_ANSWER_BYTES))
