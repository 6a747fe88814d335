"""Among 150 validators, 49 liars that stall cannot use up a call's patience. Nor can one among seven.

The validators are imitated, and so is their one height.
"""

import asyncio
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from statistics import median

import pytest
from codec import FIRST_EXTENSION, digest, join_frames, listed, signed_message, signing_key, sized, unsigned
from network import PROGRAM
from proxy import standing_in

from tidewater import Client, Genesis, NotHeldError, Receipt

pytestmark = pytest.mark.anyio
SIZE, FAULTY = 150, 49
PRUNED = 404, b'{"code":"not_held","message":"that height has been pruned"}'
# Venue 0's nonce 0 was one transaction, whose outcome was `ok`.
RESULT = bytes(32) + bytes(5) + listed([b"\0"])
Reply = tuple[int, bytes] | None


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return committee(tmp_path_factory.mktemp("committee"), SIZE)


def committee(folder: Path, size: int) -> Path:
    def run(line: str) -> None:
        subprocess.run([PROGRAM, *line.split()], cwd=folder, check=True, stdout=subprocess.DEVNULL)

    (folder / "ledger.toml").write_text("venues = 1\nassets = ['USD']")
    for n in range(size):
        run(f"keygen validator v{n} --address 127.0.0.1:{1 + n} --api http://127.0.0.1:{1 + SIZE + n}")
    run("keygen venue north")
    members = " ".join(f"v{n}/validator.toml" for n in range(size))
    run(f"genesis assemble --test --name large --ledger ledger.toml {members} north/venue.toml")
    # A test chain needs no signatures, and without them its APIs can be anywhere.
    (file := folder / "genesis.toml").write_text(file.read_text().partition("[signatures]")[0])
    return folder


def first_height(folder: Path, results: bytes, faulty: int = FAULTY) -> bytes:
    """Its certified header."""
    chain = Genesis.load(folder / "genesis.toml").chain
    header = b"\1" + chain + bytes(3) + digest("order", b"") + results + bytes(32) + digest("resume", b"")
    header = FIRST_EXTENSION + header
    message = signed_message("header", chain, digest("header-10", header))
    keys = enumerate(signing_key(folder / f"v{n}/validator.key") for n in range(faulty + 1))
    return header + b"\0" + listed(unsigned(n) + key.sign(message).signature for n, key in keys)


@asynccontextmanager
async def imitated(
    folder: Path, reply: Callable[[int], Reply], requests: list[tuple[int, str]] | None = None
) -> AsyncIterator[Client]:
    """Validator 0 is the nearest, the next 49 are near, and one that has no reply stalls."""

    async def answer(number: int, path: str, _body: bytes) -> tuple[int, bytes]:
        if path == "/health":
            await asyncio.sleep(0.1 * (number > 0) + 0.2 * (number > FAULTY))
            return 200, b"{}"
        if requests is not None:
            requests.append((number, path))
        return reply(number) or await asyncio.Future[tuple[int, bytes]]()

    async with (
        standing_in(folder / "genesis.toml", folder / "imitated.toml", answer) as file,
        Client(Genesis.load(file)) as client,
    ):
        yield client


@pytest.mark.parametrize("silent", [0, FAULTY])
async def test_all_are_asked_for_a_pruned_receipt(folder: Path, silent: int) -> None:
    requests = list[tuple[int, str]]()

    def reply(number: int) -> Reply:
        return None if number in range(0, 3 * silent, 3) else PRUNED

    async with imitated(folder, reply, requests) as client:
        with pytest.raises(NotHeldError):
            await client.lookup(0, 0)
    asked = [number for number, path in requests if "/nonces/" in path]
    assert set(asked) == set(range(SIZE))


async def test_a_read_gets_past_the_nearest_49(folder: Path) -> None:
    receipt = b"\0" + first_height(folder, digest("result", RESULT)) + RESULT + bytes(2)

    async def seconds() -> float:
        start = time.monotonic()
        assert isinstance(await client.lookup(0, 0), Receipt)
        return time.monotonic() - start

    async with imitated(folder, lambda number: None if number < FAULTY else (200, receipt)) as client:
        assert median(await asyncio.gather(*(seconds() for _ in range(20)))) < 30


async def test_the_log_is_read_from_the_only_archive(folder: Path) -> None:
    """The nearest has pruned it. Asked one at a time, nine liars would use up the patience."""
    log = join_frames(first_height(folder, bytes(32)) + sized(b"") + listed([]) + listed([]))

    def reply(number: int) -> Reply:
        return (200, log) if number == SIZE - 1 else None if 1 <= number <= FAULTY else PRUNED

    async def read() -> list[int]:
        return [record.header.height async for record in client.log(until=1)]

    async with imitated(folder, reply) as client:
        assert await asyncio.gather(*(read() for _ in range(10))) == [[1]] * 10


@asynccontextmanager
async def seven(folder: Path, reply: Callable[[int], Awaitable[Reply]]) -> AsyncIterator[Client]:
    """The lower its number, the nearer a validator is. One that has no reply stalls."""

    async def answer(number: int, path: str, _body: bytes) -> tuple[int, bytes]:
        if path == "/health":
            await asyncio.sleep(0.1 * number)
            return 200, b"{}"
        return await reply(number) or await asyncio.Future[tuple[int, bytes]]()

    async with (
        standing_in(folder / "genesis.toml", folder / "imitated.toml", answer) as file,
        Client(Genesis.load(file)) as client,
    ):
        yield client


@pytest.mark.parametrize("first", ["stalls", "has pruned"])
async def test_some_honest_validator_gets_a_narrow_link_to_itself_though_the_nearest(
    tmp_path: Path, first: str
) -> None:
    """Of seven validators the nearest lies, or else only the two farthest are archives."""
    folder, starts = committee(tmp_path, 7), list[float]()
    log = join_frames(first_height(folder, bytes(32), 2) + sized(b"") + listed([]) + listed([]))

    async def reply(number: int) -> Reply:
        if first == "has pruned" and number < 5:
            return PRUNED
        starts.append(start := time.monotonic())
        await asyncio.sleep(1)
        is_alone = sum(abs(other - start) < 1 for other in starts) == 1
        return (200, log) if number and is_alone else None

    async with seven(folder, reply) as client:
        assert (await anext(client.log(until=1))).header.height == 1


@pytest.mark.parametrize("fault", ["dropped", "busy"])
async def test_a_liar_that_stalls_does_not_use_up_the_archives_tries(tmp_path: Path, fault: str) -> None:
    """Of seven, five have pruned. The liar is busy until they have said so, and then says nothing."""
    folder, archive, liar, tries = committee(tmp_path, 7), 0, 1, [0] * 7
    receipt = b"\0" + first_height(folder, digest("result", RESULT), 2) + RESULT + bytes(2)

    async def reply(number: int) -> Reply:
        tries[number] += 1
        if number == archive and tries[archive] > 2:
            return 200, receipt
        if number == liar and tries[liar] > 1:
            return None
        if number not in (archive, liar):
            return PRUNED
        if fault == "dropped":
            raise ConnectionResetError
        return 429, b""

    async with seven(folder, reply) as client:
        assert isinstance(await client.lookup(0, 0), Receipt)
