"""An id is paid once by the ledger's rules, and what a venue is told of it is true."""

import asyncio
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from statistics import median
from types import SimpleNamespace
from typing import Any
from urllib.parse import parse_qs

import httpx
import pytest
from network import OPENING_BALANCE, Network, Request, intercepted, join_frames, split_frames

from tidewater import (
    AccountRead,
    Answer,
    Batch,
    Client,
    Genesis,
    IdInUseError,
    IdReusedError,
    InvalidError,
    NonceTakenError,
    Noop,
    NotHeldError,
    Part,
    Receipt,
    Sender,
    Settle,
    Superseded,
    TooManyRunsError,
    UsedBeforeError,
    Venue,
    nonces_of,
    parse_id,
    wire,
)
from tidewater.batch import CYCLE_NONCES
from tidewater.cycle import Cycle, Piece
from tidewater.log import Record
from tidewater.validators import BusyError, RefusedError, Validators

pytestmark = pytest.mark.anyio
PAYMENT = Settle({0: -1, 1: 1})
THREE_BATCHES = [PAYMENT] * 2049


async def credited(network: Network) -> int:
    async with Client(network.genesis) as client:
        account = (await client.account(1)).account
    assert account
    return account.balance - OPENING_BALANCE


async def pay_in_part(
    client: Client, network: Network, number: int, parts: Sequence[int], *, ordered: bool = False
) -> list[Answer]:
    """As a machine would that died meanwhile."""
    pieces = list(Cycle.of(THREE_BATCHES, ordered=ordered).pieces(number))
    return await client.submit(
        Sender(client, network.keys[0], lifetime_s=600).sign_pieces(pieces[i] for i in parts)
    )


def test_an_id_is_a_number_and_anything_else_is_shown_a_good_one() -> None:
    good: list[int | str] = [270104_00017, "270104_00017", "0" * 5000 + "27010400017"]
    assert set(map(parse_id, good)) == {27010400017}
    assert (parse_id("0"), parse_id(2**44 - 1)) == (0, 2**44 - 1)
    for bad in "rent", "", "_1", "1__2", "1_", " 1", "1\n", "+1", "٣", "9" * 5000, -1, 2**44, 1.0, True, None:
        with pytest.raises(InvalidError, match="such as 270104_00017"):
            parse_id(bad)  # type: ignore[arg-type]


def test_one_batch_is_not_ordered_and_a_cycle_has_at_most_its_ids_nonces() -> None:
    assert Cycle.of([PAYMENT], ordered=True) == Cycle.of([PAYMENT])
    assert Cycle.of(THREE_BATCHES, ordered=True).digest != Cycle.of(THREE_BATCHES).digest
    [[noop]] = Cycle.of([]).cuts
    assert list(Cycle.of([noop] * CYCLE_NONCES).pieces(2**44 - 1))[-1].first_nonce == 2**64 - 1024
    with pytest.raises(InvalidError, match="at most"):
        Cycle.of([noop] * (CYCLE_NONCES + 1))


async def test_consecutive_ids_are_one_run_though_one_is_empty(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            for number, cycle in enumerate([[PAYMENT], [], THREE_BATCHES], 2**44 - 3):
                receipts = await venue.settle(number, cycle)
                assert await venue.withdraw(number) == receipts
        read = await client.nonces(0)
    assert (read.used, read.open) == ((range(2**64 - 3 * CYCLE_NONCES, 2**64),), {})


@pytest.mark.parametrize(("ordered", "paid"), [(False, 1), (True, 0)])
async def test_a_half_paid_cycle_is_finished_by_itself_and_by_no_other(
    network: Network, tmp_path: Path, ordered: bool, paid: int
) -> None:
    async with Client(network.genesis) as client:
        [early] = await pay_in_part(client, network, 17, [paid], ordered=ordered)
        # The others' batches live for an hour, as a fast clock's would, and none of them is answered so.
        with Venue(client, network.keys[0], tmp_path / "journal", lifetime_s=3600) as venue:
            with pytest.raises(IdReusedError):
                await venue.settle(17, [*THREE_BATCHES, PAYMENT], ordered=ordered)
            with pytest.raises(IdReusedError):
                await venue.draft(17, [PAYMENT], {1: 1})
            assert (await venue.settle(17, THREE_BATCHES, ordered=ordered))[paid] == early
    assert await credited(network) == 2049


async def test_a_cycle_that_was_given_up_still_shows_what_it_paid(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        [middle] = await pay_in_part(client, network, 17, [1])
        for journal in "first", "first", "second":
            with Venue(client, network.keys[0], tmp_path / journal) as venue:
                if journal == "first":
                    assert await venue.withdraw(17) == [middle]
                with pytest.raises(NonceTakenError) as error:
                    await venue.settle(17, THREE_BATCHES)
                assert list(map(type, error.value.answers)) == [Superseded, Receipt, Superseded]
                assert error.value.answers[1] == middle
                with pytest.raises(IdReusedError):
                    await venue.settle(17, [PAYMENT])
        read = await client.nonces(0)
    assert (read.used, read.open, await credited(network)) == ((nonces_of(17),), {}, 1024)


async def test_an_empty_cycle_is_not_paid_by_a_withdrawal_of_its_id(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        for journal in "first", "other":
            with Venue(client, network.keys[0], tmp_path / journal) as venue:
                if journal == "first":
                    assert await venue.withdraw(17) == []
                with pytest.raises(NonceTakenError):
                    await venue.settle(17, [])


async def test_skipped_ids_are_closed_and_no_others(network: Network, tmp_path: Path) -> None:
    last = 17 + 2**25
    async with Client(network.genesis) as client:
        await pay_in_part(client, network, 20, [1])
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.close_ids(17, last)
            assert await venue.withdraw(18) == await venue.withdraw(last) == []
            with pytest.raises(NonceTakenError):
                await venue.settle(19, [PAYMENT])
            # Whichever batch a validator names, a cycle under a half-paid id is not called merely cancelled.
            with pytest.raises(IdReusedError):
                await venue.settle(20, [PAYMENT])
            for first, through in (5, 4), (0, 2**32):
                with pytest.raises(InvalidError, match="at most 2"):
                    await venue.close_ids(first, through)
        read = await client.nonces(0)
    assert (read.used, read.open) == ((range(nonces_of(17).start, nonces_of(last).stop),), {})


@pytest.mark.parametrize("full_of", ["gaps", "half-paid cycles"])
async def test_a_full_leaf_is_called_by_its_name_and_can_be_emptied(
    network: Network, tmp_path: Path, full_of: str
) -> None:
    count, spare = (4096, CYCLE_NONCES - 1) if full_of == "gaps" else (256, 0)
    pieces = [Piece([Noop()], nonces_of(2 * n).start, None, Part(b"\1" * 32, spare)) for n in range(count)]
    async with Client(network.genesis) as client:
        await client.submit(Sender(client, network.keys[0], lifetime_s=600).sign_pieces(pieces))
        with Venue(client, network.keys[0], tmp_path / "journal", lifetime_s=3600) as venue:
            with pytest.raises(TooManyRunsError, match="same id"):
                await venue.settle(9000, THREE_BATCHES)
            assert await venue.unfinished() == [9000]
            with pytest.raises(IdInUseError):
                await venue.settle(9000, [PAYMENT])
            await venue.close_ids(0, 8999)
            await venue.resume(9000)
        assert (await client.nonces(0)).used == (range(nonces_of(9000).stop),)
    assert await credited(network) == 2049


@contextmanager
def pruned(network: Network, lacking: int, height: int, nonces: range) -> Iterator[Genesis]:
    """So many validators have pruned all up to `height`, at which the venue had used `nonces`."""

    def doctor(request: Request) -> bytes | tuple[int, bytes]:
        path, _, query = request.path.partition("?")
        if request.api not in network.genesis.apis[:lacking]:
            time.sleep(0.5)  # The archive is far away.
        elif request.body:
            reader = wire.Reader(request.body)
            sent = [Batch.decode(one) for one in reader.listed(reader.sized)]
            if old := [index for index, batch in enumerate(sent) if batch.nonces.start in nonces]:
                if len(old) < len(sent):
                    real = split_frames(request.forward())
                    return join_frames(*without_answers(real, old))
                return join_frames(*(bytes([3, index, 3]) for index in old))
        elif ("/nonces/" in path and int(path.rpartition("/")[2]) in nonces) or (
            path == "/v1/log" and int(parse_qs(query)["from_height"][0]) <= height
        ):
            return 404, b'{"code":"not_held"}'
        return request.forward()

    with intercepted(network, doctor) as genesis:
        yield Genesis.load(genesis)


def without_answers(frames: Sequence[bytes], old: Sequence[int]) -> Iterator[bytes]:
    """A header comes just before its first reply, and `old` batches have heights to themselves."""
    for frame, following in zip(frames, [*frames[1:], b""], strict=True):
        if frame[0] != 0:
            yield bytes([3, frame[1], 3]) if frame[1] in old else frame
        elif following[1] not in old:
            yield frame


@pytest.mark.parametrize("lacking", [3, 4])
async def test_a_pruned_id_is_neither_paid_nor_unpaid_unless_an_archive_has_it(
    network: Network, tmp_path: Path, lacking: int
) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "kept") as venue:
            receipts = await venue.settle(1, [PAYMENT])
    with pruned(network, lacking, client.height, nonces_of(1)) as genesis:
        async with Client(genesis) as client:
            with Venue(client, network.keys[0], tmp_path / "new") as venue:
                calls = venue.withdraw(1), venue.settle(1, [PAYMENT]), venue.settle(1, [PAYMENT] * 2)
                told = [(await asyncio.gather(call, return_exceptions=True))[0] for call in calls]
                if lacking == 4:
                    assert list(map(type, told)) == [UsedBeforeError] * 3
                else:
                    assert (told[:2], type(told[2])) == ([receipts, receipts], IdReusedError)
                await venue.settle(2, [PAYMENT])
                assert await venue.unfinished() == []
            with Venue(client, network.keys[0], tmp_path / "kept") as venue:
                assert await venue.settle(1, [PAYMENT]) == receipts
    assert await credited(network) == 2


@pytest.mark.parametrize("silent", [0, 49])
async def test_all_of_150_validators_are_asked_for_a_pruned_receipt_within_the_usual_patience(
    network: Network, monkeypatch: pytest.MonkeyPatch, silent: int
) -> None:
    """The liars are spread among the others, and use all the time that they are given."""
    genesis, asked = network.genesis, list[int]()
    genesis.apis, genesis.validators = genesis.apis[:1] * 150, genesis.validators[:1] * 150
    genesis.max_faulty, genesis.quorum = 49, 101

    async def ask(_path: str, _height: int, _verify: object, validator: int, time_limit_s: float) -> None:
        asked.append(validator)
        if asked.index(validator) in range(0, 3 * silent, 3):
            await asyncio.sleep(time_limit_s)
            raise TimeoutError
        raise RefusedError(404, '{"code":"not_held"}')

    async with Client(genesis) as client:
        monkeypatch.setattr(client, "_ask", ask)
        assert await client.receipt_if_held(0, 0) is None
    assert sorted(asked) == list(range(150))


async def test_validators_that_are_behind_are_not_taken_to_have_pruned_a_receipt(
    network: Network, tmp_path: Path
) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            [receipt] = await venue.settle(1, [PAYMENT])
    refused = set[str]()

    def doctor(request: Request) -> bytes | tuple[int, bytes]:
        if "/nonces/" in request.path and request.api not in refused:
            refused.add(request.api)
            return 404, b'{"code":"not_held","message":"not yet","behind":true}'
        return request.forward()

    with intercepted(network, doctor) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            assert await client.receipt_if_held(0, nonces_of(1).start) == receipt


async def test_a_draft_that_finds_its_id_taken_does_not_leave_it_unfinished(
    network: Network, tmp_path: Path
) -> None:
    async with Client(network.genesis) as client:
        with (
            Venue(client, network.keys[0], tmp_path / "journal") as venue,
            Venue(client, network.keys[0], tmp_path / "standby") as standby,
        ):
            for number in 1, 2:
                await venue.draft(number, [PAYMENT], {1: number})
            await standby.settle(1, [PAYMENT])
            await standby.withdraw(2)
            for number, error in (1, IdReusedError), (2, NonceTakenError):
                with pytest.raises(error):
                    await venue.draft(number, [PAYMENT], {1: number})
            assert await venue.unfinished() == []


async def test_the_rest_of_a_cycle_is_paid_though_its_first_part_has_been_pruned(
    network: Network, tmp_path: Path
) -> None:
    async with Client(network.genesis) as client:
        await pay_in_part(client, network, 1, [0], ordered=True)
    with pruned(network, 4, client.height, nonces_of(1)[:1024]) as genesis:
        async with Client(genesis) as client:
            with Venue(client, network.keys[0], tmp_path / "journal") as venue:
                with pytest.raises(IdReusedError):
                    await venue.settle(1, [PAYMENT])
                with pytest.raises(UsedBeforeError) as error:
                    await venue.settle(1, THREE_BATCHES, ordered=True)
    assert [isinstance(answer, Receipt) for answer in error.value.answers] == [False, True, True]
    assert await credited(network) == 2049


@pytest.mark.parametrize("liars", [1, 4])
async def test_not_held_is_not_believed_of_an_unused_id(network: Network, tmp_path: Path, liars: int) -> None:
    with pruned(network, liars, 0, nonces_of(1)) as genesis:
        async with Client(genesis) as client:
            with Venue(client, network.keys[0], tmp_path / "journal") as venue:
                [told] = await asyncio.gather(venue.settle(1, [PAYMENT]), return_exceptions=True)
                assert isinstance(told, list if liars == 1 else NotHeldError)
                assert await venue.unfinished() == ([] if liars == 1 else [1])


async def test_a_receipt_whose_batch_nobody_holds_ends_the_wait(network: Network, tmp_path: Path) -> None:
    """A liar has kept the receipt of a pruned height, and keeps its batch back."""
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "lost") as venue:
            await venue.settle(1, [PAYMENT])
    with pruned(network, 4, client.height, range(0)) as genesis:
        async with Client(genesis) as client:
            with Venue(client, network.keys[0], tmp_path / "new") as venue, pytest.raises(UsedBeforeError):
                await venue.settle(1, [PAYMENT])


async def test_a_height_that_takes_long_to_verify_still_gives_its_receipt_and_its_statement(
    network: Network, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Any venue can make a height large. Threads share one interpreter, so they take turns."""
    interpreter, verify, is_over = threading.Lock(), Record.verify, threading.Event()

    def slowly(genesis: Genesis, encoded: bytes, **how: bool) -> Record:
        assert how == {"lazily": True}, "or nothing bounds what a false record costs"
        with interpreter:
            is_over.wait(7)
            return verify(genesis, encoded, **how)

    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "lost", lifetime_s=600) as venue:
            receipts = await venue.settle(1, [PAYMENT])
        monkeypatch.setattr(Record, "verify", slowly)
        try:
            with Venue(client, network.keys[0], tmp_path / "new") as venue:
                assert await venue.settle(1, [PAYMENT]) == receipts
            height = receipts[0].header.height
            [(_, movements)] = [line async for line in client.statement(0, after=height - 1, until=height)]
        finally:
            is_over.set()
    assert [movement.delta for movement in movements] == [-1, 1]


@pytest.mark.parametrize("manner", ["slow", "busy"])
async def test_the_one_archive_is_not_passed_over_though_it_is(
    network: Network, monkeypatch: pytest.MonkeyPatch, manner: str
) -> None:
    asked = list[int]()

    async def ask(_path: str, _height: int, _verify: object, validator: int, time_limit_s: float) -> str:
        asked.append(validator)
        if validator != asked[0]:
            raise RefusedError(404, '{"code":"not_held"}')
        if manner == "slow" and time_limit_s < 4:
            raise TimeoutError
        if manner == "busy" and len(asked) == 1:
            raise BusyError(429, '{"code":"retry_later"}')
        return "its receipt"

    async with Client(network.genesis) as client:
        monkeypatch.setattr(client, "_ask", ask)
        assert await client.receipt_if_held(0, 0) is not None


async def test_a_program_that_has_been_idle_for_a_day_signs_no_expired_batch(
    network: Network, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    class Asleep(Client):
        async def submit(self, batches: Sequence[Batch]) -> list[Answer]:
            if time.time_ns is true_ns:
                return await super().submit(batches)
            raise EOFError(batches[0].valid_until_ms)

    true_ns, true_s, day_s = time.time_ns, time.monotonic, 86_400
    async with Asleep(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.settle(1, [PAYMENT])
            monkeypatch.setattr(time, "time_ns", lambda: true_ns() + day_s * 10**9)
            monkeypatch.setattr(time, "monotonic", lambda: true_s() + day_s)
            woke_at_ms = time.time_ns() // 1_000_000
            with pytest.raises(EOFError) as sent:
                await venue.settle(2, [PAYMENT])
    assert sent.value.args[0] >= woke_at_ms + 20_000


async def test_history_is_read_over_a_link_that_can_carry_only_one_copy_in_time(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    asked, running = list[int](), list[int]()

    async def ask(_path: str, _height: int, _verify: object, validator: int, _time_limit_s: float) -> str:
        asked.append(validator)
        if validator == asked[0]:
            raise RefusedError(404, '{"code":"not_held"}')
        running.append(validator)
        await asyncio.sleep(0.05)
        is_alone = running == [validator]
        await asyncio.sleep(0.05)
        running.remove(validator)
        if not is_alone:
            raise TimeoutError
        return "its receipt"

    async with Client(network.genesis, patience_s=20) as client:
        monkeypatch.setattr(client, "_ask", ask)
        assert await client.receipt_if_held(0, 0) is not None


@pytest.mark.parametrize("first", ["stalls", "has pruned"])
async def test_some_honest_validator_gets_a_narrow_link_to_itself_though_the_nearest(
    network: Network, monkeypatch: pytest.MonkeyPatch, first: str
) -> None:
    """Of seven validators the nearest lies, or else only the two farthest are archives."""
    genesis, running = network.genesis, list[int]()
    genesis.apis, genesis.validators = genesis.apis[:1] * 7, genesis.validators[:1] * 7
    genesis.max_faulty, genesis.quorum = 2, 5
    monkeypatch.setattr("tidewater.validators.pause_s", lambda _faults: 0)

    async def page(_height: int, _limit: int, validator: int, _time_limit_s: float) -> list[str]:
        if first == "has pruned" and validator < 5:
            raise RefusedError(404, '{"code":"not_held"}')
        running.append(validator)
        await asyncio.sleep(0.02)
        is_alone = running == [validator]
        await asyncio.sleep(0.02)
        running.remove(validator)
        if validator == 0 or not is_alone:
            raise TimeoutError
        return ["its height"]

    async with Client(genesis, patience_s=20) as client:
        monkeypatch.setattr(client, "_page", page)
        monkeypatch.setattr(client._validators, "order", lambda: SimpleNamespace(validators=list(range(7))))
        assert await client.record_if_held(1) is not None


async def test_a_read_gets_past_49_near_liars_that_stall_within_the_usual_patience(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    """They pass their health checks, so they are the nearest again at each try."""
    genesis, waits_s = network.genesis, list[float]()
    genesis.apis, genesis.validators = genesis.apis[:1] * 150, genesis.validators[:1] * 150
    monkeypatch.setattr("tidewater.validators.pause_s", lambda _faults: 0)

    async def ask(_path: str, _height: int, _verify: object, validator: int, time_limit_s: float) -> str:
        if validator < 49:
            waits_s[-1] += time_limit_s
            raise TimeoutError
        return "the account"

    async with Client(genesis) as client:
        monkeypatch.setattr(client, "_ask", ask)
        order = SimpleNamespace(validators=list(range(150)), usable=150)
        monkeypatch.setattr(client._validators, "order", lambda: order)
        for _ in range(20):
            waits_s.append(0)
            await client.account(0, at_least=0)
    assert median(waits_s) < 30


@pytest.mark.parametrize("archives", [1, 4])
@pytest.mark.parametrize("wanted_for", ["a receipt", "a statement"])
async def test_a_height_that_takes_14_seconds_is_read_within_the_usual_patience(
    network: Network, monkeypatch: pytest.MonkeyPatch, archives: int, wanted_for: str
) -> None:
    """A full one takes that long at 10 Mbit/s."""
    record, waits_s = SimpleNamespace(header=SimpleNamespace(height=1)), list[float]()

    async def page(_height: int, _limit: int, validator: int, time_limit_s: float) -> list[object]:
        if validator >= archives:
            raise RefusedError(404, '{"code":"not_held"}')
        waits_s.append(min(time_limit_s, 14))
        assert sum(waits_s) < 60
        if time_limit_s < 14:
            raise TimeoutError
        return [record]

    async with Client(network.genesis) as client:
        monkeypatch.setattr(client, "_page", page)
        if wanted_for == "a receipt":
            assert await client.record_if_held(1) is not None
        else:
            assert len([one async for one in client.log(until=1)]) == 1


async def test_a_drafts_life_starts_after_its_accounts_have_been_read(
    network: Network, tmp_path: Path
) -> None:
    """Near liars can make a net's reads outlast any life. Nor may they hide an account by an old read."""
    floors, read_at = list[int](), list[int]()

    class Slowed(Client):
        async def account(self, account: int, *, at_least: int | None = None) -> AccountRead:
            floors.append(self.height)
            read = await super().account(account)  # This waits for a commit.
            read_at.append(read.header.timestamp_ms)
            return read

    async with Client(network.genesis) as client:
        await client.latest()
    async with Slowed(network.genesis) as slowed:
        with Venue(slowed, network.keys[0], tmp_path / "journal") as venue:
            draft = await venue.draft(1, [PAYMENT], {1: 1})
    assert (sorted(draft.accounts(network.genesis)), draft.life_s, min(floors) > 0) == ([0, 1], 10, True)
    assert draft.batch.valid_until_ms >= max(read_at) + 10_000


async def test_a_reader_that_keeps_cancelling_its_wait_still_leaves_a_silent_liar(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    asked, is_held = list[int](), asyncio.Event()

    async def page(_height: int, _limit: int, validator: int, _time_limit_s: float) -> None:
        asked.append(validator)
        is_held.set()
        await asyncio.Event().wait()

    async def read() -> None:
        await anext(client.log(until=1))

    async with Client(network.genesis) as client:
        monkeypatch.setattr(client, "_page", page)
        for _ in range(2):
            reading = asyncio.create_task(read())
            await is_held.wait()
            is_held.clear()
            reading.cancel()
            await asyncio.wait([reading])
    assert asked[0] != asked[1]


async def test_the_log_is_read_from_the_only_archive_among_150_beside_49_liars_that_stall(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The nearest has pruned it. Liars that are waited for at the same time cost one wait."""
    genesis, waits_s, waiting = network.genesis, list[float](), set[int]()
    genesis.apis, genesis.validators = genesis.apis[:1] * 150, genesis.validators[:1] * 150
    monkeypatch.setattr("tidewater.validators.pause_s", lambda _faults: 0)

    async def page(height: int, _limit: int, validator: int, time_limit_s: float) -> list[object]:
        if validator == 149:
            return [SimpleNamespace(header=SimpleNamespace(height=height))]
        if not 1 <= validator <= 49:
            raise RefusedError(404, '{"code":"not_held"}')
        waits_s[-1] += 0 if waiting else time_limit_s
        waiting.add(validator)
        try:
            await asyncio.sleep(0.01)
        finally:
            waiting.remove(validator)
        raise TimeoutError

    async with Client(genesis) as client:
        monkeypatch.setattr(client, "_page", page)
        order = partial(SimpleNamespace, usable=150)
        monkeypatch.setattr(client._validators, "order", lambda: order(validators=list(range(150))))
        for _ in range(10):
            waits_s.append(0)
            assert len([one async for one in client.log(until=1)]) == 1
    assert max(waits_s) < 60


async def test_a_near_liar_does_not_get_every_search_for_a_pruned_page(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It would serve one height each time. By lot it loses half of them, and so one of 40 at least."""
    served_by = set[int]()

    async def page(height: int, _limit: int, validator: int, _time_limit_s: float) -> list[object]:
        if validator in (0, 2):
            raise RefusedError(404, '{"code":"not_held"}')
        served_by.add(validator)
        return [SimpleNamespace(header=SimpleNamespace(height=height))]

    async with Client(network.genesis) as client:
        monkeypatch.setattr(client, "_page", page)
        order = partial(SimpleNamespace, usable=4)
        monkeypatch.setattr(client._validators, "order", lambda: order(validators=[1, 0, 2, 3]))
        for _ in range(40):
            await client._find_page(1, 1, first_rank=1)
    assert served_by == {1, 3}


async def test_the_log_is_read_though_the_only_archive_drops_a_connection_or_two(network: Network) -> None:
    drops = [ConnectionResetError(), ConnectionResetError()]

    def doctor(request: Request) -> bytes | tuple[int, bytes]:
        if request.api != network.genesis.apis[0]:
            return 404, b'{"code":"not_held"}'
        if drops:
            raise drops.pop()
        return request.forward()

    with intercepted(network, doctor) as file:
        async with Client(Genesis.load(file)) as client:
            assert [record.header.height async for record in client.log(until=1)] == [1]


@pytest.mark.parametrize("dropped", ["/nonces/", "/v1/log"])
async def test_a_paid_id_keeps_its_receipt_though_the_only_archive_drops_a_connection(
    network: Network, tmp_path: Path, dropped: str
) -> None:
    """`withdraw` looks the receipt up, and then fetches its height for the batch."""
    drops = [ConnectionResetError()]

    def doctor(request: Request) -> bytes | tuple[int, bytes]:
        if request.api != network.genesis.apis[0] and any(it in request.path for it in ("/nonces/", "/log")):
            return 404, b'{"code":"not_held"}'
        if drops and dropped in request.path:
            raise drops.pop()
        return request.forward()

    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "lost") as venue:
            [paid] = await venue.settle(1, [PAYMENT])
    with intercepted(network, doctor) as file:
        async with Client(Genesis.load(file)) as client:
            with Venue(client, network.keys[0], tmp_path / "new") as venue:
                assert [receipt.result for receipt in await venue.withdraw(1)] == [paid.result]
    assert not drops


@pytest.mark.parametrize("fault", [httpx.ReadError("dropped"), BusyError(429, "retry_later")])
async def test_a_liar_that_stalls_does_not_use_up_the_archives_tries(fault: Exception) -> None:
    """Of seven, five have pruned. The liar is busy until they have said so, and then says nothing."""
    archive, liar, tries = 0, 1, [0] * 7

    async def ask(validator: int, time_limit_s: float) -> str:
        tries[validator] += 1
        if validator == archive and tries[archive] > 2:
            return "the receipt"
        if validator == liar and tries[liar] > 1:
            await asyncio.sleep(time_limit_s)
            raise TimeoutError
        raise fault if validator in (archive, liar) else RefusedError(404, '{"code":"not_held"}')

    seven: Any = SimpleNamespace(apis=["http://127.0.0.1:1"] * 7, max_faulty=2)
    assert await Validators(seven, 60).held_answer("a receipt", ask) == "the receipt"
