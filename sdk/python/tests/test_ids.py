"""An id is paid once by the ledger's rules, and what a venue is told of it is true."""

import asyncio
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from urllib.parse import parse_qs

import pytest
from codec import CYCLE_NONCES, batches_in, join_frames, split_frames
from keeper import unlucky_client
from network import OPENING_BALANCE, Network, Request, intercepted
from proxy import Slow

from tidewater import (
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
    Record,
    Settle,
    Superseded,
    TooManyRunsError,
    UsedBeforeError,
    Venue,
    nonces_of,
    parse_id,
)

pytestmark = pytest.mark.anyio
CEILING = 5 * 10**12
PAYMENT = Settle({0: -1, 1: 1})
THREE_BATCHES = [PAYMENT] * 2049
NOT_HELD = b'{"code":"not_held","message":"that height has been pruned"}'


async def credited(network: Network) -> int:
    async with Client(network.genesis) as client:
        account = (await client.account(1)).account
    assert account
    return account.balance - OPENING_BALANCE


async def pay_in_part(
    client: Client, network: Network, number: int, parts: Sequence[int], *, ordered: bool = False
) -> list[Answer]:
    """As a machine would that died meanwhile."""
    async with unlucky_client(network.genesis_file) as (keeper, unlucky):
        with Venue(unlucky, network.keys[0], network.genesis_file.with_name("dead")) as venue:
            kept = await keeper.interrupt(venue.settle(number, THREE_BATCHES, ordered=ordered), number)
    return await client.submit([kept[part] for part in parts])


def test_an_id_is_a_number_and_anything_else_is_shown_a_good_one() -> None:
    good: list[int | str] = [270104_00017, "270104_00017", "0" * 5000 + "27010400017"]
    assert set(map(parse_id, good)) == {27010400017}
    assert (parse_id("0"), parse_id(2**44 - 1)) == (0, 2**44 - 1)
    for bad in "rent", "", "_1", "1__2", "1_", " 1", "1\n", "+1", "٣", "9" * 5000, -1, 2**44, 1.0, True, None:
        with pytest.raises(InvalidError, match="such as 270104_00017"):
            parse_id(bad)  # type: ignore[arg-type]


async def test_consecutive_ids_are_one_run_though_one_is_empty(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            for number, cycle in enumerate([[PAYMENT], [], THREE_BATCHES], CEILING - 3):
                receipts = await venue.settle(number, cycle)
                assert await venue.withdraw(number) == receipts
        read = await client.nonces(0)
    assert (read.used, read.open) == ((range((CEILING - 3) * CYCLE_NONCES, CEILING * CYCLE_NONCES),), {})
    assert (read.first_fresh_id, read.ceiling) == (CEILING, CEILING)


async def test_an_id_at_the_ceiling_is_refused_and_not_kept(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            for call in venue.settle(CEILING, [PAYMENT]), venue.withdraw(CEILING):
                with pytest.raises(InvalidError, match="ceiling") as refusal:
                    await call
                assert refusal.value.code == "bad_id"
            assert not await venue.unfinished()


@pytest.mark.parametrize(("ordered", "paid"), [(False, 1), (True, 0)])
async def test_a_half_paid_cycle_is_finished_by_itself_and_by_no_other(
    network: Network, tmp_path: Path, ordered: bool, paid: int
) -> None:
    async with Client(network.genesis) as client:
        [early] = await pay_in_part(client, network, 17, [paid], ordered=ordered)
        # The others' batches live for an hour, as a fast clock's would, and none of them is answered so.
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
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
                with pytest.raises(InvalidError, match="goes upwards, and has at most"):
                    await venue.close_ids(first, through)
        read = await client.nonces(0)
    assert (read.used, read.open) == ((range(nonces_of(17).start, nonces_of(last).stop),), {})


@pytest.mark.parametrize("full_of", ["gaps", "half-paid cycles"])
async def test_a_full_leaf_is_called_by_its_name_and_can_be_emptied(
    network: Network, tmp_path: Path, full_of: str
) -> None:
    count, spare = (4096, CYCLE_NONCES - 1) if full_of == "gaps" else (256, 0)
    sign = partial(Batch.sign, network.genesis, network.keys[0], [Noop()], part=Part(b"\1" * 32, spare))
    async with Client(network.genesis) as client:
        await client.submit([sign(first_nonce=nonces_of(2 * n).start) for n in range(count)])
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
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
            sent = batches_in(request.body)
            if old := [index for index, batch in enumerate(sent) if batch.nonces.start in nonces]:
                if len(old) < len(sent):
                    real = split_frames(request.forward())
                    return join_frames(*without_answers(real, old))
                return join_frames(*(bytes([3, index, 3]) for index in old))
        elif ("/nonces/" in path and int(path.rpartition("/")[2]) in nonces) or (
            path == "/v1/log" and int(parse_qs(query)["from_height"][0]) <= height
        ):
            return 404, NOT_HELD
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
            assert await client.lookup(0, nonces_of(1).start) == receipt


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
                with pytest.raises(UsedBeforeError):
                    await venue.settle(1, THREE_BATCHES, ordered=True)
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


async def test_the_log_is_read_though_the_only_archive_drops_a_connection_or_two(network: Network) -> None:
    drops = [ConnectionResetError(), ConnectionResetError()]

    def doctor(request: Request) -> bytes | tuple[int, bytes]:
        if request.api != network.genesis.apis[0]:
            return 404, NOT_HELD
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
            return 404, NOT_HELD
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


async def test_a_program_that_has_been_idle_for_a_day_signs_no_expired_batch(
    network: Network, tmp_path: Path, set_clock: Callable[[int], None]
) -> None:
    is_asleep = False
    async with unlucky_client(network.genesis_file, lambda: not is_asleep) as (keeper, client):
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.settle(1, [PAYMENT])
            set_clock(86_400)
            is_asleep = True
            [sent] = await keeper.interrupt(venue.settle(2, [PAYMENT]), 2)
    assert sent.valid_until_ms is None


async def test_a_program_that_has_run_for_a_day_with_no_new_height_is_paid_at_its_first_try(
    network: Network, tmp_path: Path, pass_time: Callable[[int], None]
) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.settle(1, [PAYMENT])
            pass_time(86_400)
            [receipt] = await venue.settle(2, [PAYMENT])
        record = await anext(client.log(after=receipt.header.height - 1))
    assert [batch.valid_until_ms for batch, _ in record.committed] == [None]


async def test_a_reader_that_keeps_cancelling_its_wait_still_leaves_a_silent_liar(network: Network) -> None:
    """Whoever a new reader asks first is silent, and it never waits long enough to find that out."""
    asked, is_over = dict[str, None](), threading.Event()

    def doctor(request: Request) -> bytes | int:
        asked.setdefault(request.api)
        if request.api == next(iter(asked)):
            is_over.wait()
        return request.forward("/v1/log?from_height=1&limit=1&wait_ms=1000")

    with intercepted(network, doctor) as genesis:
        try:
            async with asyncio.timeout(120), Client(Genesis.load(genesis)) as client:
                while not isinstance(record := await within(0.5, anext(client.log())), Record):
                    pass
        finally:
            is_over.set()
    assert record.header.height == 1


async def test_a_reader_that_has_cancelled_its_wait_asks_another_next(network: Network) -> None:
    asked, is_over = list[str](), threading.Event()

    def doctor(request: Request) -> int:
        asked.append(request.api)
        is_over.wait()
        return 503

    with intercepted(network, doctor) as genesis:
        try:
            async with asyncio.timeout(60), Client(Genesis.load(genesis)) as client:
                for tries in range(2):
                    reading = asyncio.ensure_future(anext(client.log(until=1)))
                    while len(asked) == tries:  # noqa: ASYNC110
                        await asyncio.sleep(0.01)
                    reading.cancel()
                    await asyncio.wait([reading])
        finally:
            is_over.set()
    assert asked[0] != asked[1]


async def within(seconds: float, call: Awaitable[object]) -> object:
    with suppress(TimeoutError):
        return await asyncio.wait_for(call, seconds)
    return None


@pytest.mark.parametrize("archives", [1, 4])
async def test_a_height_that_takes_14_seconds_is_read_within_the_usual_patience(
    network: Network, tmp_path: Path, archives: int
) -> None:
    """A full one takes that long at 10 Mbit/s. It is wanted for a receipt's batch, and for a statement."""
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "lost") as venue:
            [paid] = await venue.settle(1, [PAYMENT])
    height = paid.header.height

    def doctor(request: Request) -> bytes | tuple[int, bytes]:
        if not request.path.startswith("/v1/log"):
            return request.forward()
        if request.api not in network.genesis.apis[:archives]:
            return 404, NOT_HELD
        return Slow(request.forward(f"/v1/log?from_height={height}&limit=1&wait_ms=1000"))

    with intercepted(network, doctor) as file:
        async with Client(Genesis.load(file)) as client, Client(Genesis.load(file)) as reader:
            with Venue(client, network.keys[0], tmp_path / "new") as venue:
                statement = reader.statement(0, after=height - 1)
                receipts, (_, movements) = await asyncio.gather(venue.withdraw(1), anext(statement))
    assert (receipts, [movement.delta for movement in movements]) == ([paid], [-1, 1])


async def test_a_spent_generator_or_a_flag_for_an_amount_uses_no_id(network: Network, tmp_path: Path) -> None:
    spent = (one for one in [PAYMENT])
    assert list(spent)
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            for cycle in spent, filter(None, spent), [Settle({0: -1, 1: True})], None:
                with pytest.raises(InvalidError):
                    await venue.settle(1, cycle)  # type: ignore[arg-type]
            assert len(await venue.settle(1, (one for one in [PAYMENT]))) == 1


async def test_a_repeat_that_is_invalid_says_that_its_id_is_paid(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "first") as venue:
            await venue.settle(1, [PAYMENT])
        with Venue(client, network.keys[0], tmp_path / "second") as venue:
            for cycle_id, refusal in (1, IdInUseError), (2, InvalidError):
                with pytest.raises(refusal):
                    await venue.settle(cycle_id, [{"sweep": {"from": 1}}])
                with pytest.raises(refusal, match="must be a settle"):
                    await venue.net(cycle_id, [Noop()])
                with pytest.raises(refusal, match="no venue of this chain"):
                    await venue.draft(cycle_id, [PAYMENT], {99: 1})
