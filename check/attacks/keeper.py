"""Validators that keep the batches that a venue sends them, to be let through later or never."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from itertools import count
from pathlib import Path

import httpx
from tidewater import Batch, Client, Genesis, nonces_of

from codec import CYCLE_NONCES, batches_in
from proxy import BINARY, standing_in

_files = count()


class Keeper:
    """Answers for every validator. It keeps each signing of a cycle that `lets_through` does not."""

    def __init__(self, apis: tuple[str, ...], lets_through: Callable[[], bool] = lambda: False) -> None:
        self._apis, self._lets_through = apis, lets_through
        self._verdicts: dict[object, bool] = {}
        self._kept: dict[bytes, Batch] = {}
        self._has_kept = asyncio.Event()

    async def answer(self, number: int, path: str, body: bytes) -> tuple[int, bytes]:
        if path == "/health":
            return 200, b"{}"
        if path.startswith("/v1/epochs") and not self._apis:
            return 503, b""
        batches = batches_in(body) if path.startswith("/v1/batches") else []
        if batches and not self._passes(batches[0]):
            self._kept |= {batch.digest: batch for batch in batches}
            self._has_kept.set()
            await asyncio.Event().wait()
        async with httpx.AsyncClient(timeout=40, headers=BINARY, trust_env=False, verify=False) as http:
            got = await http.request("POST" if body else "GET", self._apis[number] + path, content=body)
        return got.status_code, got.content

    def _passes(self, batch: Batch) -> bool:
        signing = batch.nonces.start // CYCLE_NONCES, batch.signing
        if signing not in self._verdicts:
            self._verdicts[signing] = self._lets_through()
        return self._verdicts[signing]

    def kept(self) -> list[Batch]:
        return sorted(self._kept.values(), key=lambda batch: batch.nonces.start)

    async def interrupt(self, call: Awaitable[object], number: int | None = None) -> list[Batch]:
        """Cancels a call once it has sent every batch of the id `number`, or with none any that is kept.

        It returns those, or nothing if the call has ended without that.
        """

        async def keep() -> None:
            await self._has_kept.wait()
            while number is not None and sum(len(it.nonces) for it in self.kept()) < len(nonces_of(number)):
                self._has_kept.clear()
                await self._has_kept.wait()

        calling, keeping = asyncio.ensure_future(call), asyncio.ensure_future(keep())
        try:
            await asyncio.wait([calling, keeping], return_when=asyncio.FIRST_COMPLETED)
        finally:
            calling.cancel(), keeping.cancel()
            await asyncio.wait([calling, keeping])
        if not calling.cancelled():
            calling.result()
        return self.kept() if calling.cancelled() else []

    def hand_over(self) -> list[Batch]:
        """Gives all that it has kept, and starts afresh."""
        kept, self._kept = self.kept(), {}
        self._has_kept.clear()
        return kept


@asynccontextmanager
async def kept_from(
    genesis: Path, lets_through: Callable[[], bool] = lambda: False
) -> AsyncIterator[tuple[Keeper, Path]]:
    """A keeper, and a genesis file that leads to it."""
    keeper = Keeper(Genesis.load(genesis).apis, lets_through)
    async with standing_in(genesis, genesis.with_name(f"kept-{next(_files)}.toml"), keeper.answer) as file:
        yield keeper, file


@asynccontextmanager
async def unlucky_client(
    genesis: Path, lets_through: Callable[[], bool] = lambda: False, patience_s: float = 60
) -> AsyncIterator[tuple[Keeper, Client]]:
    async with (
        kept_from(genesis, lets_through) as (keeper, file),
        Client(Genesis.load(file), patience_s=patience_s) as client,
    ):
        yield keeper, client
