"""Submits and reads, verifying every answer and going elsewhere when one is missing or false."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import count
from typing import Self, TypeVar

from . import wire
from .batch import Batch
from .credential import Identity
from .delivery import Answer, Expired, Superseded, deliver, read_lookup
from .errors import InvalidError, NotCurrentError, NotHeldError, UnansweredError, require
from .genesis import Genesis
from .header import Certificates, Header, read_certified
from .log import MAX_GROWTH, Movement, Record
from .receipt import Receipt
from .signatures import Key
from .state import (
    PROFILES_PER_PAGE,
    AccountRead,
    NonceRead,
    read_account_proof,
    read_keepers,
    read_nonce_proof,
)
from .validators import FAULTS, MAX_ANSWER_BYTES, RefusedError, Validators

T = TypeVar("T")

PAGE_HEIGHTS = 256
PAGE_BYTES = 4 << 20
PAGE_WAIT_MS = 500
SEARCH_AGAIN_S = 1
READS_AT_ONCE = 16
LATEST = "headers/latest"
CLOCK_SLACK_MS = 2000  # How far the chain's time may be ahead of this machine's clock with no second look.
MOVES_WITHIN_S = 5  # How long the chain's time is watched before it counts as standing still.


class Client:
    """Use it in `async with`. A call raises `UnansweredError` after `patience_s` with no true answer.

    `account`, `nonces` and `lookup` read the present, as `latest` defines it, which takes about as long
    as a commit. With `at_least` they take one round trip, and give that height or any later one: pass
    that of `latest()` to read many accounts, or that of a receipt.

    `height` is the highest that it has verified, and no read is from lower. It starts at `min_height`.

    A real chain serves only those who have a `key`: a venue's, or a read key. A `Venue` lends its own.
    """

    def __init__(
        self, genesis: Genesis, *, key: Key | None = None, min_height: int = 0, patience_s: float = 60
    ) -> None:
        self.genesis = genesis
        self.height = min_height
        self._validators = Validators(genesis, patience_s)
        self._certificates = Certificates(genesis)
        self._verifying = asyncio.Lock()
        self._pages_cancelled = 0
        if key:
            self.adopt(key)

    def adopt(self, key: Key) -> None:
        """Has a client that is a stranger prove this key from now on."""
        self._validators.identity = self._validators.identity or Identity(self.genesis, key)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._validators.close()

    async def submit(self, batches: Sequence[Batch]) -> list[Answer]:
        """The final answer for each batch. It is always safe to submit a batch again.

        If n - f validators have pruned the height that answers one, it raises `NotHeldError`.
        """
        for batch in batches:
            await self._validators.turn()
            batch.check(self.genesis)
        answers = await deliver(self._certificates, self._validators, batches)
        for answer in answers:
            match answer:
                case Receipt(header) | Superseded(Receipt(header)) | Expired(NonceRead(header)):
                    self._saw(header)
        if not all(answers):
            raise NotHeldError(answers)
        return [answer for answer in answers if answer]

    async def latest(self) -> Header:
        """A header at or above every height that was final when this was called.

        It is stamped later than this machine's clock was at the call, so it committed after the call.
        And whatever the clocks say, it is no lower than the latest headers of f + 1 validators.
        That takes about as long as a commit. On a stalled chain it raises `NotCurrentError`.
        """
        called_at_ms = time.time_ns() // 1_000_000
        highest = await self._highest_header_of(self.genesis.max_faulty + 1)
        if highest.timestamp_ms > called_at_ms:
            return highest
        try:
            return await self._header_stamped_after(called_at_ms)
        except UnansweredError as error:
            raise NotCurrentError(self.height) from error

    async def require_moving_time(self, time_ms: int) -> None:
        """Refuses a draft that is dated `time_ms`, if the chain's time is stuck ahead, where nothing expires.

        To a slow clock every chain seems to be ahead. But then its time moves.
        """
        ahead_ms = time_ms - time.time_ns() // 1_000_000
        if ahead_ms <= CLOCK_SLACK_MS:
            return
        # The drafter chose the time, and may have taken it from before the chain's time stopped.
        # So may f liars and f validators that lag, who could then show it moving.
        time_ms = max(time_ms, (await self._highest_header_of(self.genesis.quorum)).timestamp_ms)
        try:
            await asyncio.wait_for(self._header_stamped_after(time_ms), MOVES_WITHIN_S)
        except (TimeoutError, UnansweredError) as error:
            raise InvalidError(
                f"the chain's time is {ahead_ms // 1000} s ahead of this machine's clock and was not seen to "
                f"move, so a draft might not expire. If this clock is slow, put it right; otherwise sign no "
                f"draft until the chain's time moves again"
            ) from error

    async def _latest_header(self, min_height: int, validator: int, time_limit_s: float) -> Header:
        verify = partial(self._read_header, min_height)
        return await self._ask(LATEST, min_height, verify, validator, time_limit_s)

    async def _highest_header_of(self, enough: int) -> Header:
        ask = partial(self._latest_header, self.height)
        offered = await self._validators.answers(f"/v1/{LATEST}", enough, ask)
        return max(offered, key=lambda header: header.height)

    async def _header_stamped_after(self, time_ms: int) -> Header:
        async def follow(validator: int, time_limit_s: float) -> Header:
            async with asyncio.timeout(time_limit_s):
                while (
                    header := await self._latest_header(self.height + 1, validator, time_limit_s)
                ).timestamp_ms <= time_ms:
                    pass
                return header

        return await self._validators.first_answer(f"/v1/{LATEST}", follow)

    async def account(self, account: int, *, at_least: int | None = None) -> AccountRead:
        require(0 <= account < 1 << 32, f"{account} is not an account's number")
        return await self._read(
            f"accounts/{account}",
            await self._floor(at_least),
            lambda reader, header: AccountRead(
                header, read_account_proof(reader, header.state, account), reader.since(0)
            ),
        )

    async def nonces(self, venue: int, *, at_least: int | None = None) -> NonceRead:
        self._check_venue(venue)
        return await self._read(
            f"venues/{venue}/nonces",
            await self._floor(at_least),
            lambda reader, header: NonceRead(
                header, *read_nonce_proof(reader, header.state, venue), reader.since(0)
            ),
        )

    async def latest_nonces(self, venue: int) -> NonceRead:
        """The latest of f + 1 reads. Unlike `nonces` it waits for no commit, and may miss the last few."""
        self._check_venue(venue)

        def verify(reader: wire.Reader) -> NonceRead:
            header = self._read_header(min_height, reader)
            return NonceRead(header, *read_nonce_proof(reader, header.state, venue), reader.since(0))

        path, min_height = f"venues/{venue}/nonces", self.height
        ask = partial(self._ask, path, min_height, verify)
        reads = await self._validators.answers(f"/v1/{path}", self.genesis.max_faulty + 1, ask)
        return max(reads, key=lambda read: read.header.height)

    async def lookup(self, venue: int, nonce: int, *, at_least: int | None = None) -> Receipt | NonceRead:
        """The receipt of the batch that used a nonce, or proof that it is unused so far."""
        self._check_venue(venue)
        require(0 <= nonce < 1 << 64, f"{nonce} is not a nonce")
        min_height = max(self.height, at_least or 0)

        def verify(reader: wire.Reader) -> Receipt | NonceRead:
            answer = read_lookup(reader, self.genesis, venue, nonce)
            recent = isinstance(answer, Receipt) or answer.header.height >= min_height
            require(recent, "a read is from an earlier height")
            return answer

        answer = await self._get(f"venues/{venue}/nonces/{nonce}", min_height, verify)
        self._saw(answer.header)
        # A receipt is true for ever, so only "unused" has to be of the present.
        if at_least is None and isinstance(answer, NonceRead):
            return await self.lookup(venue, nonce, at_least=(await self.latest()).height)
        return answer

    async def receipt_if_held(self, venue: int, used_nonce: int) -> Receipt | None:
        """The receipt for a used nonce, or None if all have been asked and n - f have pruned it."""
        path = f"venues/{venue}/nonces/{used_nonce}"

        def verify(reader: wire.Reader) -> Receipt:
            if not isinstance(answer := read_lookup(reader, self.genesis, venue, used_nonce), Receipt):
                raise InvalidError("a read is from before the nonce was used")
            return answer

        return await self._validators.held_answer(
            f"/v1/{path}", partial(self._ask, path, self.height, verify)
        )

    async def record_if_held(self, height: int) -> Record | None:
        """A height that has been reached, such as a receipt's, or None if it has been pruned likewise."""
        ask = partial(self._page, height, 1)
        page = await self._validators.held_answer(f"height {height}", ask, may_be_large=True)
        return page[0] if page else None

    async def log(self, *, after: int = 0, until: int | None = None) -> AsyncIterator[Record]:
        """Every height above `after`, in order, up to and including `until` or else for ever."""
        # Each page comes from another validator, so that one which trickles cannot hold the cursor back.
        ranks = count(self._pages_cancelled)
        while until is None or after < until:
            limit = PAGE_HEIGHTS if until is None else min(PAGE_HEIGHTS, until - after)
            try:
                records = await self._find_page(after + 1, limit, next(ranks))
            except asyncio.CancelledError:
                # Or a caller with a short timeout would begin with the same silent validator every time.
                self._pages_cancelled += 1
                raise
            for record in records:
                self._saw(record.header)
                after = record.header.height
                yield record

    async def _find_page(self, first_height: int, limit: int, first_rank: int) -> list[Record]:
        page, task = partial(self._page, first_height, limit), f"the log from height {first_height}"

        async def ask(validator: int, time_limit_s: float) -> list[Record]:
            try:
                return await page(validator, time_limit_s)
            except RefusedError as refusal:
                if not refusal.says_pruned:
                    raise
            # Perhaps only one archive has it. Asked in turn, a few liars would use up the patience first.
            # And asked by distance, a near liar could answer every search with one height.
            while True:
                if records := await self._validators.held_answer(task, page, may_be_large=True, by_lot=True):
                    return records
                await asyncio.sleep(SEARCH_AGAIN_S)  # The archive may only have dropped a connection.

        return await self._validators.first_answer(task, ask, first_rank=first_rank, may_be_large=True)

    async def statement(
        self, venue: int, *, after: int = 0, until: int | None = None
    ) -> AsyncIterator[tuple[Header, list[Movement]]]:
        """Each height of `log`, with every movement on the accounts that `venue` keeps, whoever signed it.

        The cursor is the header's height: store it with its movements, and pass it as `after`.
        """
        self._check_venue(venue)
        # A keeper never changes, so a read from now holds for any height, and for a whole page.
        pages: dict[int, Sequence[int]] = {}

        def keeper(account: int) -> int | None:
            page, offset = divmod(account, PROFILES_PER_PAGE)
            keepers = pages.get(page, ())
            return keepers[offset] if offset < len(keepers) else self.genesis.keeper(account)

        async for record in self.log(after=after, until=until):
            movements = await asyncio.to_thread(list, record.movements())
            unknown = (m.account for m in movements if keeper(m.account) is None)
            wanted = list({account // PROFILES_PER_PAGE: account for account in unknown}.values())
            for start in range(0, len(wanted), READS_AT_ONCE):
                pages.update(await asyncio.gather(*map(self._keepers, wanted[start : start + READS_AT_ONCE])))
            yield record.header, [m for m in movements if keeper(m.account) == venue]

    async def _keepers(self, account: int) -> tuple[int, Sequence[int]]:
        return account // PROFILES_PER_PAGE, await self._read(
            f"accounts/{account}",
            self.height,
            lambda reader, header: read_keepers(reader, header.state, account),
        )

    def _saw(self, header: Header) -> None:
        self.height = max(self.height, header.height)

    def _check_venue(self, venue: int) -> None:
        require(0 <= venue < len(self.genesis.venues), f"venue {venue} is not in the genesis")

    async def _floor(self, at_least: int | None) -> int:
        if at_least is None:
            at_least = (await self.latest()).height
        return max(self.height, at_least)

    def _read_header(self, min_height: int, reader: wire.Reader) -> Header:
        header = read_certified(reader, self.genesis)
        require(header.height >= min_height, "a read is from an earlier height")
        self._saw(header)
        return header

    async def _read(self, path: str, min_height: int, read_proof: Callable[[wire.Reader, Header], T]) -> T:
        return await self._get(
            path, min_height, lambda reader: read_proof(reader, self._read_header(min_height, reader))
        )

    async def _get(self, path: str, min_height: int, verify: Callable[[wire.Reader], T]) -> T:
        return await self._validators.first_answer(
            f"/v1/{path}", partial(self._ask, path, min_height, verify)
        )

    async def _ask(
        self,
        path: str,
        min_height: int,
        verify: Callable[[wire.Reader], T],
        validator: int,
        time_limit_s: float,
    ) -> T:
        query = {"min_height": min_height}
        async with self._validators.request(validator, f"/v1/{path}", query, time_limit_s) as body:
            reader = wire.Reader(await body.take(MAX_ANSWER_BYTES))
        await self._validators.turn()
        answer = verify(reader)
        reader.finish()
        return answer

    async def _page(self, first_height: int, limit: int, validator: int, time_limit_s: float) -> list[Record]:
        """At least one record. Those that verify before a fault are kept.

        The time limit is the validator's, and so ends before they are verified. A large height can take
        longer than that, and several copies of it at once would each take as long as all.
        """
        query = {"from_height": first_height, "limit": limit, "wait_ms": PAGE_WAIT_MS}
        most_bytes = MAX_ANSWER_BYTES + MAX_GROWTH * self.genesis.height_weight
        frames, records, page_bytes = list[bytes](), list[Record](), 0
        with _kept_despite_a_fault(frames):
            async with self._validators.request(validator, "/v1/log", query, time_limit_s) as body:
                while len(frames) < limit and page_bytes < PAGE_BYTES:
                    if (frame := await body.frame(most_bytes)) is None:
                        break
                    frames.append(frame)
                    page_bytes += len(frame)
        with _kept_despite_a_fault(records):
            for height, frame in enumerate(frames, first_height):
                require(frame.startswith(wire.unsigned(height)), "the log skips a height")
                async with self._verifying:
                    records.append(await asyncio.to_thread(Record.verify, self.genesis, frame, lazily=True))
        if not records:
            raise RefusedError("no new height")
        return records


@contextmanager
def _kept_despite_a_fault(gathered: Sequence[object]) -> Iterator[None]:
    try:
        yield
    except FAULTS:
        if not gathered:
            raise
