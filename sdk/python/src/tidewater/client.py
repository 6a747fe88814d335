"""Submits and reads, verifying every answer and going elsewhere when one is missing or false."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Sequence
from itertools import starmap
from typing import Any, Self, TypeVar

from . import _native
from ._calls import wait
from ._native import Genesis, Key
from .batch import Batch
from .log import Movement, Record
from .receipt import Answer, Line, Receipt
from .state import AccountRead, AccountsRead, AssetRead, Cursor, Header, NonceRead
from .transactions import AT_ONCE

T = TypeVar("T", bound=Record | tuple[Header, Any])


class Client:
    """Use it in `async with`. A call raises `UnansweredError` after `patience_s` with no true answer.

    Reads are of the present, as `latest` defines it, which takes about as long as a commit. With
    `at_least` they take one round trip, and give that height or any later one: pass that of `latest()`
    for many reads, or that of a receipt.

    `height` is the highest that it has verified, and no read is from lower. It starts at `min_height`.

    A real chain serves only those who have a `key`: a venue's, or a read key. A `Venue` lends its own.
    """

    def __init__(
        self, genesis: Genesis, *, key: Key | None = None, min_height: int = 0, patience_s: float = 60
    ) -> None:
        self.genesis = genesis
        self._native = _native.Client(genesis, key, patience_s)
        self.height = min_height
        # For each venue, and None for the log: the cursor of a reader that was cancelled, and its search.
        self._interrupted: dict[int | None, tuple[int | Cursor, _native.History[Any]]] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self._native.close()
        self._interrupted.clear()

    @property
    def height(self) -> int:
        """The highest that it has verified. Setting it can only raise it."""
        return self._native.height()

    @height.setter
    def height(self, height: int) -> None:
        self._native.raise_height(height)

    async def submit(self, batches: Sequence[Batch]) -> list[Answer]:
        """The final answer for each batch. It is always safe to submit a batch again.

        If n - f validators have pruned the height that answers one, it raises `NotHeldError`.
        """
        return await wait(self._native.submit(batches))

    async def latest(self) -> Header:
        """A header at or above every height that was final when this was called.

        It is stamped later than this machine's clock was at the call, so it committed after the call.
        And whatever the clocks say, it is no lower than the latest headers of f + 1 validators.
        That takes about as long as a commit. On a stalled chain it raises `NotCurrentError`.
        """
        return await wait(self._native.latest())

    async def account(self, account: int, *, at_least: int | None = None) -> AccountRead:
        return await wait(self._native.account(account, at_least))

    async def accounts(self, accounts: Iterable[int], *, at_least: int | None = None) -> AccountsRead:
        """Many accounts at one height. They must lie in at most 64 pages of 1,024 consecutive numbers."""
        return await wait(self._native.accounts(list(accounts), at_least))

    async def asset(self, asset: int, *, at_least: int | None = None) -> AssetRead:
        read = await wait(self._native.asset(asset, at_least))
        if read.asset:
            self.genesis._learn_asset(asset, read.asset.decimals)
        return read

    async def nonces(self, venue: int, *, at_least: int | None = None) -> NonceRead:
        return await wait(self._native.nonces(venue, at_least))

    async def latest_nonces(self, venue: int) -> NonceRead:
        """The latest of f + 1 reads. Unlike `nonces` it waits for no commit, and may miss the last few."""
        return await wait(self._native.latest_nonces(venue))

    async def line(self, venue: int, cycle_id: int | str, line: int) -> Line:
        """What has become of a line of a cycle, from 1. In a cycle of only nets, each trade is a line."""
        return await wait(self._native.line(venue, cycle_id, line))

    async def lookup(self, venue: int, nonce: int, *, at_least: int | None = None) -> Receipt | NonceRead:
        """The receipt of the batch that used a nonce, or proof that it is unused so far.

        That batch may be a withdrawal, whose one outcome is `Ok`. Only `line` tells them apart.
        """
        return await wait(self._native.lookup(venue, nonce, at_least))

    def log(self, *, after: int | Cursor = 0, until: int | None = None) -> AsyncIterator[Record]:
        """Every height above `after`, in order, up to and including `until` or else for ever."""
        return self._follow(self._native.history(None, *_place(after)), None, after, until)

    async def statement(
        self, venue: int, *, after: int | Cursor = 0, until: int | None = None
    ) -> AsyncIterator[tuple[Header, list[Movement]]]:
        """Each height of `log`, with every movement on the accounts that `venue` keeps, whoever signed it.

        Store `header.cursor` with its movements, and pass it as `after`. A bare height does as well,
        until a hand-over gives it two meanings. It then fails as `bad_cursor`.
        """
        history = self._native.history(venue, *_place(after))
        async for header, fields in self._follow(history, venue, after, until):
            movements: list[Movement] = []
            for start in range(0, len(fields), AT_ONCE):
                movements += starmap(Movement, fields[start : start + AT_ONCE])
                await asyncio.sleep(0)
            yield header, movements

    async def _follow(
        self, history: _native.History[T], venue: int | None, after: int | Cursor, until: int | None
    ) -> AsyncIterator[T]:
        # Or a caller with a short timeout would begin with the same silent validator every time.
        if venue in self._interrupted:
            stopped_at = self._interrupted[venue][0]
            if after in (stopped_at, _place(stopped_at)[0]):
                history = self._interrupted.pop(venue)[1]
        height, epoch, trail = _place(after)
        if until is not None and height >= until and epoch is not None:
            # The two may be of different epochs, and so not comparable.
            height = await wait(self._native.carry_over(height, epoch, trail))
        while until is None or height < until:
            try:
                while (fetched := history.pop()) is None:
                    await wait(self._native.fetch(history))
            except asyncio.CancelledError:
                self._interrupted[venue] = after, history
                raise
            epoch, height, trail, item = fetched
            after = Cursor(epoch, height, trail)
            object.__setattr__(item.header if isinstance(item, Record) else item[0], "_cursor", after)
            yield item


def _place(after: int | Cursor) -> tuple[int, int | None, str]:
    """The height, and any epoch and trail. A stored cursor may come back as a plain tuple or list."""
    if not isinstance(after, tuple | list):
        return after, None, ""
    epoch, height, trail = Cursor(*after)
    return height, epoch, trail
