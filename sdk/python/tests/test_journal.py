"""The journal refuses all damage, and no payment rests on it."""

import asyncio
import json
import os
import struct
import subprocess
import time
import zlib
from itertools import count
from pathlib import Path
from typing import IO

import pytest
from network import OPENING_BALANCE, PROGRAM, Network, Request, intercepted

from tidewater import (
    Batch,
    Client,
    Genesis,
    IdReusedError,
    JournalError,
    NonceTakenError,
    Sender,
    Settle,
    UnansweredError,
    Venue,
    nonces_of,
    wire,
)
from tidewater.journal import Entry, Event, Journal
from tidewater.journal_file import HEAD_BYTES

pytestmark = pytest.mark.anyio
CHAIN = bytes([7] * 32)
PAYMENT = Settle({0: -1, 1: 1})


def batch(first_nonce: int, valid_until_ms: int) -> bytes:
    """Ten noops. The journal checks no signature."""
    return CHAIN + bytes([1, first_nonce, valid_until_ms, 0, 10]) + b"\5" * 10 + bytes(64)


@pytest.fixture
def path(tmp_path: Path) -> Path:
    """A journal with every kind of entry: six ids, one renewed, one answered and one forgotten."""
    journal = Journal(tmp_path / "journal", CHAIN, 1)
    for number in reversed(range(6)):
        journal.append(Entry(number, Event.SIGNED, [batch(10 * number, 5)]))
    journal.append(Entry(1, Event.SIGNED, [batch(10, 9)]))
    journal.append(Entry(2, Event.ANSWERED, takers=[(None, b"ours"), (batch(30, 7), b"another")]))
    journal.append(Entry(3, Event.FORGOTTEN))
    journal.close()
    assert list(tmp_path.iterdir()) == [journal.path], "a journal is one file"
    return journal.path


def refusal(path: Path, chain: bytes = CHAIN, venue: int = 1) -> JournalError:
    with pytest.raises(JournalError) as error:
        Journal(path, chain, venue)
    return error.value


def test_the_bytes_are_those_of_version_3(tmp_path: Path) -> None:
    journal = Journal(tmp_path / "journal", CHAIN, 1)
    journal.append(Entry(300, Event.SIGNED, [b"ab"]))
    journal.append(Entry(300, Event.ANSWERED, takers=[(None, b"c"), (b"d", b"e")]))
    journal.append(Entry(5, Event.FORGOTTEN))
    journal.close()
    assert journal.path.read_bytes()[
        : HEAD_BYTES - 4
    ] == b"tidewater journal\n\3\0" + CHAIN + b"\1\0\x6f" + bytes(7)
    entries = b"\xac\2\0\1\2ab", b"\xac\2\1\2\0\1c\1\1d\1e", b"\5\2"
    framed = (struct.pack("<II", len(entry), zlib.crc32(entry)) + entry for entry in entries)
    assert journal.path.read_bytes()[HEAD_BYTES:] == b"".join(framed)


def test_the_bytes_are_those_of_the_rust_library(tmp_path: Path) -> None:
    def whole(number: int, valid_until_ms: int) -> bytes:
        return batch(0, valid_until_ms).replace(CHAIN + b"\1\0", CHAIN + b"\1" + wire.unsigned(number << 20))

    journal = Journal(tmp_path / "journal", CHAIN, 1)
    for number in range(7, 0, -1):
        journal.append(Entry(number, Event.SIGNED, [whole(number, 5)]))
    journal.append(Entry(7, Event.FORGOTTEN))
    journal.append(Entry(5, Event.SIGNED, [whole(5, 9)]))
    assert journal.unfinished() == [6, 4, 3, 2, 1, 5]
    journal.close()
    assert wire.digest("journal", journal.path.read_bytes()).hex()[:16] == "e87c3dc899f4c293"


def test_a_closed_journal_is_free_though_a_child_has_its_descriptor(path: Path) -> None:
    journal = Journal(path, CHAIN, 1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[journal.file._file.fileno()]):
        journal.close()
        Journal(path, CHAIN, 1).close()


@pytest.mark.parametrize("how", ["renamed", "copied"])
def test_a_journal_that_arrives_late_is_used_and_loses_nothing(path: Path, how: str) -> None:
    whole = path.read_bytes()
    journal = Journal(late := path.with_name("late"), CHAIN, 1)
    _ = path.rename(late) if how == "renamed" else late.write_bytes(whole)
    assert journal.unfinished() == [5, 4, 0, 1]
    journal.append(Entry(6, Event.SIGNED, [batch(60, 5)]))
    journal.close()
    assert late.read_bytes()[HEAD_BYTES:].startswith(whole[HEAD_BYTES:])


def test_a_write_that_has_failed_does_not_stop_the_next(path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def full(*_: object) -> None:
        raise OSError("no space left on device")

    journal = Journal(path, CHAIN, 1)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", full)
        with pytest.raises(JournalError, match="no space"):
            journal.append(Entry(6, Event.SIGNED, [batch(60, 5)]))
    assert not journal.recall(6).signed
    journal.append(Entry(7, Event.SIGNED, [batch(70, 5)]))
    assert journal.unfinished() == [5, 4, 0, 1, 7]
    journal.close()


def test_every_flipped_bit_and_every_truncation_is_refused(path: Path) -> None:
    whole = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        for offset, byte in enumerate(whole):
            for bit in range(8):
                os.pwrite(file.fileno(), bytes([byte ^ 1 << bit]), offset)
                assert refusal(path).code in ("damaged_journal", "journal_version")
            os.pwrite(file.fileno(), bytes([byte]), offset)
        Journal(path, CHAIN, 1).close()
        for length in reversed(range(len(whole))):
            file.truncate(length)
            assert refusal(path).code == "damaged_journal"


@pytest.mark.parametrize("tail", [b"", b"\1", bytes(999), b"\xff" * 999], ids=len)
def test_what_the_head_does_not_cover_is_ignored(path: Path, tail: bytes) -> None:
    path.write_bytes(path.read_bytes() + tail)
    journal = Journal(path, CHAIN, 1)
    journal.append(Entry(6, Event.SIGNED, [batch(60, 5)]))
    journal.close()
    journal = Journal(path, CHAIN, 1)
    assert journal.unfinished() == [5, 4, 0, 1, 6]
    assert journal.recall(1).signed == [Batch.decode(batch(10, 9))]
    journal.close()


def test_the_name_each_entry_and_then_its_head_are_synced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """What each sync found is all that a loss of power is sure to leave."""
    synced: list[bytes | list[str]] = []

    def note(file: int | IO[bytes]) -> None:
        path = Path(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}")
        synced.append([name.name for name in path.iterdir()] if path.is_dir() else path.read_bytes())

    monkeypatch.setattr(os, "fsync", note)
    journal = Journal(tmp_path / "journal", CHAIN, 1)
    empty = journal.path.read_bytes()
    journal.append(Entry(0, Event.SIGNED, [batch(0, 5)]))
    journal.close()
    whole = journal.path.read_bytes()
    assert synced == [empty, empty, ["journal"], empty + whole[len(empty) :], whole]


def test_a_journal_that_is_open_foreign_or_of_another_version_is_refused(path: Path) -> None:
    journal = Journal(path, CHAIN, 1)
    assert refusal(path).code == "journal_busy"
    journal.close()
    assert refusal(path, venue=2).code == refusal(path, chain=bytes(32)).code == "foreign_journal"
    path.write_bytes(path.read_bytes().replace(b"journal\n\3", b"journal\n\2"))
    assert "its format is version 2, and this program reads version 3" in str(refusal(path))


async def credited(client: Client) -> int:
    account = (await client.account(1)).account
    assert account
    return account.balance - OPENING_BALANCE


async def test_an_id_belongs_to_one_cycle_in_every_journal(network: Network, tmp_path: Path) -> None:
    cycle, key = [PAYMENT] * 1025, network.keys[0]
    backwards = [Settle({1: 1, 0: -1})] * 1025
    async with Client(network.genesis) as client:
        with Venue(client, key, tmp_path / "journal") as venue:
            a, same, b = await asyncio.gather(*(venue.settle(cycle_id, cycle) for cycle_id in (1, 1, 2)))
            assert a == same != b
        for journal in "journal", "second":
            with Venue(client, key, tmp_path / journal) as venue:
                for other in cycle[1:], backwards, []:
                    with pytest.raises(IdReusedError) as error:
                        await venue.settle(1, other)
                    assert "new id" not in str(error.value)
                assert await venue.unfinished() == []
                assert await venue.settle(1, cycle) == a
                await venue.settle(3, [PAYMENT])
        assert await credited(client) == 2051

    def down(request: Request) -> int:
        asked.append(request)
        return 503

    asked: list[Request] = []
    with intercepted(network, down) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            with Venue(client, key, tmp_path / "journal") as venue:
                assert await venue.settle(1, cycle) == await venue.resume(1) == await venue.withdraw(1) == a
    assert not asked


async def test_a_batch_that_is_signed_again_is_still_the_venues_own_after_a_crash(
    network: Network, tmp_path: Path
) -> None:
    journal, key = tmp_path / "journal", network.keys[0]
    # What a crash would leave at the moment that each batch is first seen by anyone else.
    images: dict[bytes, bytes] = {}

    def watch(request: Request) -> bytes | int:
        reader = wire.Reader(request.body)
        for sent in reader.listed(reader.sized) if request.body else ():
            images.setdefault(sent, journal.read_bytes())
        return request.forward()

    with intercepted(network, lambda _: 503) as genesis:
        async with Client(network.genesis) as client, Client(Genesis.load(genesis), patience_s=1) as cut_off:
            with Venue(cut_off, key, journal, lifetime_s=0) as venue, pytest.raises(UnansweredError):
                await venue.settle(1, [PAYMENT])
            expired_ms = 1000 * time.time()
            while (await client.latest()).timestamp_ms <= expired_ms:
                pass

    with intercepted(network, watch) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            with Venue(client, key, journal, lifetime_s=600) as venue:
                assert await venue.unfinished() == [1]
                receipts = await venue.resume(1)

    first = next(iter(images))
    assert [first in image for image in images.values()] == [True, True], "it was sent before it was listed"
    journal.write_bytes(list(images.values())[-1])
    async with Client(network.genesis) as client:
        with Venue(client, key, journal) as venue:
            assert await venue.unfinished() == [1]
            assert await venue.settle(1, [PAYMENT]) == receipts
        assert await credited(client) == 1


async def test_a_cycle_whose_nonce_was_taken_says_so_every_time(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.settle(1, [PAYMENT])
            rival = Sender(client, network.keys[0])
            await rival.settle(rival.sign([PAYMENT] * 2, first_nonce=nonces_of(2).start))
            for _ in range(2):
                with pytest.raises(NonceTakenError):
                    await venue.settle(2, [PAYMENT])
        assert await credited(client) == 3


async def test_a_taken_nonce_does_not_lose_the_rest_of_an_unordered_cycle(network: Network) -> None:
    async with Client(network.genesis) as client:
        sender, hasty = (Sender(client, network.keys[0], lifetime_s=seconds) for seconds in (600, -600))
        await sender.settle(sender.sign([PAYMENT], first_nonce=0))
        taken, expired = sender.sign([PAYMENT] * 2, first_nonce=0), hasty.sign([PAYMENT], first_nonce=2)
        with pytest.raises(NonceTakenError):
            await sender.settle(taken + expired)
        assert await credited(client) == 2


@pytest.mark.parametrize("journal", ["lost", "rolled back"])
async def test_an_old_read_does_not_hide_a_payment_that_the_journal_has_forgotten(
    network: Network, tmp_path: Path, journal: str
) -> None:
    key, read = network.keys[0], "/v1/venues/0/nonces?min_height="
    async with Client(network.genesis) as client:
        with Venue(client, key, tmp_path / "rolled back") as venue:
            await venue.settle(1, [PAYMENT])
        old = Request(network.genesis, network.genesis.apis[0], f"{read}{client.height}", b"").forward()
        with Venue(client, key, tmp_path / "forgotten") as venue:
            receipts = await venue.settle(2, [PAYMENT])
            assert await venue.settle(3, [PAYMENT])
            withdrawn = await venue.withdraw(3)

    with intercepted(
        network, lambda r: old if "nonces?" in r.path and next(lies) < 2 else r.forward()
    ) as genesis:
        lies = count()
        async with Client(Genesis.load(genesis)) as lied_to:
            with Venue(lied_to, key, tmp_path / journal) as venue:
                assert await venue.withdraw(3) == withdrawn
                assert await venue.settle(2, [PAYMENT]) == receipts
            assert await credited(lied_to) == 3


async def test_a_journal_with_a_false_answer_is_not_believed(network: Network, tmp_path: Path) -> None:
    """The receipt is true, and of another id."""
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            [receipt] = await venue.settle(1, [PAYMENT])
        journal = Journal(tmp_path / "journal", network.genesis.chain, 0)
        journal.append(
            Entry(2, Event.ANSWERED, takers=[(journal.recall(1).signed[0].encoded, receipt.encoded)])
        )
        journal.close()
        with (
            Venue(client, network.keys[0], journal.path) as venue,
            pytest.raises(JournalError, match="false"),
        ):
            await venue.settle(2, [PAYMENT])


async def test_the_command_shares_the_journal(network: Network, tmp_path: Path) -> None:
    journal, file = tmp_path / "journal", tmp_path / "cycle.jsonl"
    file.write_text('{"settle": [[0, -1], [1, 1]]}')

    async def run(*arguments: str | Path) -> dict[str, object]:
        command = [PROGRAM, *arguments, "--genesis", network.genesis_file, "--json"]
        return dict(
            json.loads((await asyncio.to_thread(subprocess.run, command, stdout=subprocess.PIPE)).stdout)
        )

    submit: list[str | Path] = ["submit", file, "--key", network.key_files[0], "--journal", journal]
    assert (await run(*submit, "--id", "1"))["run"] == "new"
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], journal) as venue:
            await venue.settle(1, [PAYMENT])
            [receipt] = await venue.settle(2, [PAYMENT])
            assert "journal_busy" in str(await run(*submit, "--id", "2", "--timeout", "0"))
        assert (await run(*submit, "--id", "2"))["run"] == "repeated"
        assert await credited(client) == 2

    file.write_bytes(receipt.encoded)
    assert (await run("verify", file))["height"] == receipt.header.height
