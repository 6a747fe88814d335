"""Submits and reads, verifying every answer and going elsewhere when one is missing or false."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import count
from typing import NamedTuple, Self, TypeVar

from . import wire
from .batch import Batch
from .charter import Asset, Charter
from .credential import Identity
from .delivery import Answer, deliver, header_of, read_lookup
from .draft import Draft
from .epochs import Epochs, read_carried
from .errors import (
    InvalidError,
    NotCurrentError,
    UnansweredError,
    UnconfirmedError,
    UnknownEpochError,
    require,
)
from .following import NO_ANCESTOR, Follower
from .genesis import Genesis
from .header import Certificates, Header, read_certified, read_header
from .link import load_libraries
from .log import Movement, Record
from .receipt import Receipt
from .signatures import Key
from .state import (
    PROFILES_PER_PAGE,
    AccountRead,
    CouncilRead,
    NonceRead,
    read_account_proof,
    read_council_proof,
    read_keepers,
    read_nonces,
)
from .validators import FAULTS, MAX_ANSWER_BYTES, BusyError, RefusedError, Validators


class _Keepers(NamedTuple):
    header: Header
    keepers: Sequence[int]


# Whatever is read has a header, so that `_ask` can have it vouched for.
T = TypeVar("T", bound=Header | Receipt | NonceRead | AccountRead | CouncilRead | _Keepers)
U = TypeVar("U")

PAGE_HEIGHTS = 256
PAGE_BYTES = 4 << 20
PAGE_WAIT_MS = 500
READS_AT_ONCE = 16
START_TIME_S = 4
MAX_RECORD_BYTES = 256 << 20


class Client:
    """Use it in `async with`. A call raises `UnansweredError` after `patience_s` with no true answer.

    `account`, `nonces` and `lookup` read the present, as `latest` defines it, which takes about as long
    as a commit. With `at_least` they take one round trip, and give that height or any later one: pass
    that of `latest()` to read many accounts, or that of a receipt.

    `height` is the highest that it has verified, and no read is from lower. It starts at `min_height`.

    A real chain serves only those who have a `key`: a venue's, or a read key. A `Venue` lends its own.

    When the council changes the validators it follows by itself, and `epochs` has all that it knows. It keeps
    the hand-overs in `epochs_file`, so that a later start finds the validators even if none of the genesis is
    left. It refuses any chain of them that lacks the digest `trust`. For `fresh_for_s`, see `confirm_epoch`.
    """

    def __init__(
        self,
        genesis: Genesis,
        *,
        key: Key | None = None,
        min_height: int = 0,
        patience_s: float = 60,
        epochs_file: str | os.PathLike[str] | None = None,
        trust: bytes | None = None,
        fresh_for_s: float = 600,
    ) -> None:
        self.genesis = genesis
        self.epochs = Epochs(genesis) if epochs_file is None else Epochs.load(genesis, epochs_file)
        self.height = max(min_height, self.epochs.last_height)
        self._min_height, self._epochs_file = min_height, epochs_file
        self._validators = Validators(self.epochs, patience_s)
        self._follower = Follower(self.epochs, self._validators, trust, fresh_for_s)
        self._certificates = Certificates(self.epochs)
        self.epochs.listeners.append(self._begin_epoch)
        self._saves: set[asyncio.Future[None]] = set()
        if key:
            self.adopt(key)

    def adopt(self, key: Key) -> None:
        """Has a client that is a stranger prove this key from now on."""
        self._validators.identity = self._validators.identity or Identity(self.epochs, key)

    async def __aenter__(self) -> Self:
        await asyncio.to_thread(load_libraries)
        try:
            # So that a venue that has been admitted, or given a new key, finds itself in the charter.
            with suppress(TimeoutError, UnconfirmedError):
                await self._follower.reach_trusted()
                async with asyncio.timeout(START_TIME_S):
                    await self.confirm_epoch()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._validators.close()
        await asyncio.gather(*self._saves, return_exceptions=True)  # It is only a cache.

    async def confirm_epoch(self) -> None:
        """Follows the hand-overs until a quorum has said, within `fresh_for_s`, that it knows no later one.

        No header of that epoch is believed without this, and nothing is signed. Health checks bring
        those answers, so it costs a running client nothing.
        """
        await self._follower.confirm()

    async def ancestor(self, height: int) -> bytes | None:
        """The digest of a header by the chain of headers from its epoch's hand-over, or None if that epoch
        is not known to have ended. This settles whether retired keys have forged a receipt.
        """
        return await self._follower.ancestor(height)

    async def verify_receipt(self, encoded: bytes) -> Receipt:
        """A saved receipt from any source. Unlike `Receipt.verify_offline`, retired keys cannot fool it."""
        self.epochs.extend(read_carried(wire.Reader(encoded)))
        await self.confirm_epoch()
        try:
            receipt = Receipt.verify_offline(self.epochs, encoded)
        except UnknownEpochError:  # It may have begun since the epoch was confirmed.
            await self.latest()
            receipt = Receipt.verify_offline(self.epochs, encoded)
        require(await self.ancestor(receipt.header.height) in (None, receipt.header.digest), NO_ANCESTOR)
        return receipt

    async def verify_draft(self, encoded: bytes) -> Draft:
        """A draft from any source. Unlike `Draft.verify_offline`, retired keys cannot fool it."""
        await self.confirm_epoch()
        self.epochs.extend(Draft.verify_offline(self.epochs, encoded).hand_overs)
        return Draft.verify_offline(self.epochs, encoded)

    async def council(self) -> CouncilRead:
        """What the council has decided: the latest of a quorum's reads."""

        def verify(reader: wire.Reader) -> CouncilRead:
            return read_council_proof(reader, self._read_header(0, reader))

        ask = partial(self._ask, "council", None, verify)
        reads = await self._answers("/v1/council", lambda it: it.quorum, ask)
        return max(reads, key=lambda read: (read.header.epoch, read.serial))

    async def assets(self) -> Sequence[Asset]:
        """By number: those of the genesis, and then those that the council has listed."""
        if self.genesis.has_council:
            return (await self.council()).assets
        return list(map(Asset, self.genesis.assets, self.genesis.decimals))

    async def submit(self, batches: Sequence[Batch]) -> list[Answer]:
        """The final answer for each batch. It is always safe to submit a batch again."""
        await self.confirm_epoch()
        signed_under = Epochs.of(self.epochs)
        for batch in batches:
            await self._validators.turn()
            batch.check(signed_under)
        answers = await deliver(self._certificates, self._follower, batches, signed_under.latest)
        for answer in answers:
            self._saw(header_of(answer))
        return answers

    async def latest(self) -> Header:
        """A header at or above every height that was final when this was called.

        It is stamped later than this machine's clock was at the call, so it committed after the call.
        And whatever the clocks say, it is no lower than the latest headers of f + 1 validators.
        That takes about as long as a commit. On a stalled chain it raises `NotCurrentError`.
        """
        called_at_ms, path = time.time_ns() // 1_000_000, "headers/latest"

        async def ask(min_height: int, validator: int, time_limit_s: float) -> Header:
            verify = partial(self._read_header, min_height)
            return await self._ask(path, min_height, verify, validator, time_limit_s)

        async def follow(validator: int, time_limit_s: float) -> Header:
            async with asyncio.timeout(time_limit_s):
                while (
                    header := await ask(self.height + 1, validator, time_limit_s)
                ).timestamp_ms <= called_at_ms:
                    pass
                return header

        offered = await self._answers(f"/v1/{path}", lambda it: it.one_honest, partial(ask, self.height))
        highest = max(offered, key=lambda header: header.height)
        if highest.timestamp_ms > called_at_ms:
            return highest
        try:
            return await self._validators.first_answer(f"/v1/{path}", follow)
        except UnansweredError as error:
            raise NotCurrentError(self.height) from error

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
        await self._check_venue(venue)
        return await self._read(
            f"venues/{venue}/nonces",
            await self._floor(at_least),
            lambda reader, header: read_nonces(reader, header, venue),
        )

    async def latest_nonces(self, venue: int) -> NonceRead:
        """The latest of f + 1 reads. Unlike `nonces` it waits for no commit, and may miss the last few."""
        await self._check_venue(venue)

        def verify(reader: wire.Reader) -> NonceRead:
            return read_nonces(reader, self._read_header(min_height, reader), venue)

        path, min_height = f"venues/{venue}/nonces", self.height
        ask = partial(self._ask, path, min_height, verify)
        reads = await self._answers(f"/v1/{path}", lambda it: it.one_honest, ask)
        return max(reads, key=lambda read: read.header.height)

    async def lookup(self, venue: int, nonce: int, *, at_least: int | None = None) -> Receipt | NonceRead:
        """The receipt of the batch that used a nonce, or proof that it is unused so far.

        A receipt of an ended epoch takes a request for every 256 heights up to its hand-over.
        """
        await self._check_venue(venue)
        require(0 <= nonce < 1 << 64, f"{nonce} is not a nonce")
        min_height = max(self.height, at_least or 0)

        def verify(reader: wire.Reader) -> Receipt | NonceRead:
            answer = read_lookup(reader, self.epochs, venue, nonce)
            if not isinstance(answer, Receipt):
                self._check_recent(answer.header, min_height)
            return answer

        path = f"venues/{venue}/nonces/{nonce}"
        answer = await self._get(path, min_height, verify)
        self._saw(answer.header)
        # A receipt is true for ever, so only "unused" has to be of the present.
        if at_least is None and isinstance(answer, NonceRead):
            return await self.lookup(venue, nonce, at_least=(await self.latest()).height)
        return answer

    async def receipt_if_held(self, venue: int, used_nonce: int) -> Receipt | None:
        """The receipt for a used nonce, or None if all have been asked and n - f have pruned it."""
        path, asked, lacking = f"venues/{venue}/nonces/{used_nonce}", set[int](), set[int]()

        def verify(reader: wire.Reader) -> Receipt:
            if not isinstance(answer := read_lookup(reader, self.epochs, venue, used_nonce), Receipt):
                raise InvalidError("a read is from before the nonce was used")
            return answer

        async def ask(validator: int, time_limit_s: float) -> Receipt | None:
            asked.add(validator)
            try:
                return await self._ask(path, self.height, verify, validator, time_limit_s)
            except FAULTS as fault:
                if isinstance(fault, RefusedError) and '"not_held"' in str(fault):
                    lacking.add(validator)
                sitting, quorum = self.epochs.latest.validators.keys(), self.epochs.latest.quorum
                if sitting - asked or len(sitting & lacking) < quorum:
                    raise
                return None

        return await self._first_answer(path, ask)

    async def log(self, *, after: int = 0, until: int | None = None) -> AsyncIterator[Record]:
        """Every height above `after`, in order, up to and including `until` or else for ever.

        Retired keys can forge none of it: each height chains to a hand-over, or its epoch has not ended.
        """
        # Each page comes from another validator, so that one which trickles cannot hold the cursor back.
        ranks = count()
        while until is None or after < until:
            limit = PAGE_HEIGHTS if until is None else min(PAGE_HEIGHTS, until - after)
            if last := self.epochs.end_of(self.epochs.epoch_at(after + 1)):
                await self.ancestor(after + 1)
                limit = min(limit, last.height - after)
            else:
                await self.confirm_epoch()
            page = partial(self._page, after + 1, limit)
            task = f"the log from height {after + 1}"
            for record in await self._validators.first_answer(task, page, first_rank=next(ranks)):
                self._saw(record.header)
                after = record.header.height
                yield record

    async def statement(
        self, venue: int, *, after: int = 0, until: int | None = None
    ) -> AsyncIterator[tuple[Header, list[Movement]]]:
        """Each height of `log`, with every movement on the accounts that `venue` keeps, whoever signed it.

        The cursor is the header's height: store it with its movements, and pass it as `after`.
        """
        await self._check_venue(venue)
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
        read = await self._read(
            f"accounts/{account}",
            self.height,
            lambda reader, header: _Keepers(header, read_keepers(reader, header.state, account)),
        )
        return account // PROFILES_PER_PAGE, read.keepers

    def _begin_epoch(self) -> None:
        """Drops whatever retired keys may have forged before the last epoch was known to have ended."""
        last = self.epochs.hand_overs[-1].header
        self.height = max(self._min_height, last.height)
        if self._epochs_file is not None and self._follower.has_trusted:
            with suppress(RuntimeError):  # A journal may be opened before there is a loop.
                save = partial(Epochs.of(self.epochs).save, self._epochs_file)
                self._saves.add(asyncio.get_running_loop().run_in_executor(None, save))

    def _check_recent(self, header: Header, min_height: int) -> None:
        require(header.height >= min_height, "a read is from an earlier height")
        # This is no proof of a lie: the hand-over may have come while the request was on its way.
        if header.height < self.epochs.last_height:
            raise BusyError("its read is of an epoch that has ended")

    def _saw(self, header: Header) -> None:
        if (last := self.epochs.end_of(header.epoch)) and header.height > last.height:
            return
        self.height = max(self.height, header.height)

    async def _check_venue(self, venue: int) -> None:
        if venue >= len(self.epochs.latest.venues):
            await self.confirm_epoch()
        require(
            0 <= venue < len(self.epochs.latest.venues), f"venue {venue} is not in the genesis, nor admitted"
        )

    async def _floor(self, at_least: int | None) -> int:
        if at_least is None:
            at_least = (await self.latest()).height
        return max(self.height, at_least)

    def _read_header(self, min_height: int, reader: wire.Reader) -> Header:
        header = read_certified(reader, self.epochs)
        self._check_recent(header, min_height)
        self._saw(header)
        return header

    async def _read(self, path: str, min_height: int, read_proof: Callable[[wire.Reader, Header], T]) -> T:
        return await self._get(
            path, min_height, lambda reader: read_proof(reader, self._read_header(min_height, reader))
        )

    async def _get(self, path: str, min_height: int, verify: Callable[[wire.Reader], T]) -> T:
        return await self._first_answer(path, partial(self._ask, path, min_height, verify))

    async def _first_answer(self, path: str, ask: Callable[[int, float], Awaitable[U]]) -> U:
        await self.confirm_epoch()  # No answer could be believed without it, and this names the cause.
        while True:
            walked = self._follower.pages_walked
            try:
                return await self._validators.first_answer(f"/v1/{path}", ask)
            except UnansweredError:
                # The walk from a hand-over back to an old receipt may outlast one call's patience.
                if self._follower.pages_walked == walked:
                    raise

    async def _answers(
        self, task: str, enough: Callable[[Charter], int], ask: Callable[[int, float], Awaitable[T]]
    ) -> list[T]:
        await self.confirm_epoch()
        return await self._validators.answers(task, enough, ask)

    async def _ask(
        self,
        path: str,
        min_height: int | None,
        verify: Callable[[wire.Reader], T],
        validator: int,
        time_limit_s: float,
    ) -> T:
        query = {} if min_height is None else {"min_height": min_height}
        async with self._validators.request(validator, f"/v1/{path}", query, time_limit_s) as body:
            encoded = await body.take(MAX_ANSWER_BYTES)
        await self._validators.turn()
        try:
            answer = verify(reader := wire.Reader(encoded))
        except UnknownEpochError as unknown:
            await self._follower.follow_to(validator, unknown.epoch)
            answer = verify(reader := wire.Reader(encoded))
        reader.finish()
        await self._follower.vouch(validator, answer if isinstance(answer, Header) else answer.header)
        return answer

    async def _page(self, first_height: int, limit: int, validator: int, time_limit_s: float) -> list[Record]:
        """At least one record. Those that verified before a fault are kept."""
        query = {"from_height": first_height, "limit": limit, "wait_ms": PAGE_WAIT_MS}
        records: list[Record] = []
        page_bytes = 0
        try:
            async with self._validators.request(validator, "/v1/log", query, time_limit_s) as body:
                while len(records) < limit and page_bytes < PAGE_BYTES:
                    if (frame := await body.frame(MAX_RECORD_BYTES)) is None:
                        break
                    await self._follower.follow_to(validator, read_header(wire.Reader(frame)).epoch)
                    record = await asyncio.to_thread(Record.verify_offline, Epochs.of(self.epochs), frame)
                    require(record.header.height == first_height + len(records), "the log skips a height")
                    await self._follower.vouch(validator, record.header)
                    records.append(record)
                    page_bytes += len(frame)
        except FAULTS:
            if not records:
                raise
        if not records:
            raise RefusedError("no new height")
        return records
