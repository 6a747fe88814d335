"""The journal refuses all damage, and a venue with one pays each id once."""

import asyncio
import json
import os
import subprocess
import time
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
    InvalidError,
    JournalError,
    Key,
    NonceTakenError,
    Noop,
    Sender,
    Settle,
    UnansweredError,
    Venue,
    wire,
)
from tidewater.journal import Entry, Event, Journal
from tidewater.label import Caption, LabelKey, Outline

pytestmark = pytest.mark.anyio
CHAIN = bytes([7] * 32)
PAYMENT = Settle({0: -1, 1: 1})


def batch(first_nonce: int, valid_until_ms: int) -> bytes:
    """Ten noops. The journal checks no signature."""
    return CHAIN + bytes([1, first_nonce, valid_until_ms, 0, 10]) + b"\5" * 10 + bytes(64)


@pytest.fixture
def path(tmp_path: Path) -> Path:
    """A journal with every kind of entry: six cycles, one renewed, and an empty one that is finished."""
    journal = Journal(tmp_path / "journal", CHAIN, 1)
    for number, cycle_id in enumerate("fedcba"):
        journal.append(Entry(cycle_id, Event.BEGUN, [batch(10 * number, 5)], 10 * number + 10))
    journal.append(Entry("empty", Event.BEGUN, [], 60))
    journal.append(Entry("empty", Event.ANSWERED, []))
    for valid_until_ms in 8, 9:
        journal.append(Entry("e", Event.RENEWED, [batch(10, valid_until_ms)]))
    journal.close()
    assert list(tmp_path.iterdir()) == [journal.path], "a journal is one file"
    return journal.path


def refusal(path: Path, chain: bytes = CHAIN, venue: int = 1) -> JournalError:
    with pytest.raises(JournalError) as error:
        Journal(path, chain, venue)
    return error.value


def test_the_bytes_are_those_of_version_4(path: Path) -> None:
    """The Rust library's tests expect the same digest."""
    journal = Journal(path, CHAIN, 1)
    journal.append(Entry("a", Event.NOTE_BEGUN, nonce=60))
    journal.append(Entry("a", Event.NOTE_COMMITTED))
    journal.append(
        Entry("b", Event.FORGOTTEN),
        Entry("g", Event.RECOVERED, [batch(70, 5)], outline=Outline.new(1, 70, [Noop()] * 20)),
        Entry("", Event.CHECKED, nonce=90, used=[range(60, 61), range(70, 80)], generation=1),
    )
    journal.close()
    assert wire.digest("journal", path.read_bytes()).hex()[:16] == "d73d074ccf83fdeb"


def test_the_bytes_of_a_label_are_those_of_the_rust_library() -> None:
    key, caption = Key(bytes([1] * 32)), Caption("monday", Outline.new(1, 300, [Noop()], cosigners=[2]), 5)
    label = LabelKey(key, CHAIN).seal(caption)
    assert wire.digest("journal", label).hex()[:16] == "2c991990708b13ff"
    assert LabelKey(key, CHAIN).open(label) == caption
    assert LabelKey(key, bytes(32)).open(label) is LabelKey(key, CHAIN).open(b"\0") is None


def test_explained_nonces_have_the_same_bytes_as_in_rust() -> None:
    assert Entry("", Event.EXPLAINED, used=[range(10)]).encode() == bytes([0, 8, 1, 0, 9])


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
    journal.append(Entry("g", Event.BEGUN, [batch(60, 5)], 70))
    journal.close()
    journal = Journal(path, CHAIN, 1)
    assert (journal.unfinished(), journal.next_nonce) == (list("fedcbag"), 70)
    renewed = journal.cycle("e")
    assert renewed
    assert renewed.batches == [Batch.decode(batch(10, 9))]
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
    journal.append(Entry("a", Event.BEGUN, [batch(0, 5)], 10))
    journal.close()
    whole = journal.path.read_bytes()
    assert synced == [empty, empty, ["journal"], empty + whole[len(empty) :], whole]


def test_a_journal_that_is_open_foreign_or_of_another_version_is_refused(path: Path) -> None:
    journal = Journal(path, CHAIN, 1)
    assert refusal(path).code == "journal_busy"
    journal.close()
    assert refusal(path, venue=2).code == refusal(path, chain=bytes(32)).code == "foreign_journal"
    path.write_bytes(path.read_bytes().replace(b"journal\n\4", b"journal\n\1"))
    assert "its format is version 1, and this program reads version 4" in str(refusal(path))


async def credited(client: Client) -> int:
    account = (await client.account(1)).account
    assert account
    return account.balance - OPENING_BALANCE


async def test_an_id_belongs_to_one_cycle_and_a_key_to_one_journal(network: Network, tmp_path: Path) -> None:
    cycle, key = [PAYMENT] * 1025, network.keys[0]
    async with Client(network.genesis) as client:
        with Venue(client, key, tmp_path / "journal") as venue:
            a, same, b = await asyncio.gather(*(venue.settle(cycle_id, cycle) for cycle_id in "aab"))
            assert a == same != b
            backwards = [Settle({1: 1, 0: -1})] * 1025
            for other, ordered in (cycle[1:], False), (backwards, False), (cycle, True):
                with pytest.raises(IdReusedError):
                    await venue.settle("a", other, ordered=ordered)
            with pytest.raises(InvalidError):
                await venue.settle("", cycle)

        with Venue(client, key, tmp_path / "second") as venue:
            with pytest.raises(JournalError) as error:
                await venue.settle("a", cycle)
            assert error.value.code == "journal_behind"
        assert not (tmp_path / "second").exists()
        assert (await Venue.recover(client, key, tmp_path / "second")).recovered == 2
        with Venue(client, key, tmp_path / "second") as venue:
            assert await venue.settle("a", cycle) == a
            await venue.settle("c", [PAYMENT])
        assert await credited(client) == 2051

    def down(request: Request) -> int:
        asked.append(request)
        return 503

    asked: list[Request] = []
    with intercepted(network, down) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            with Venue(client, key, tmp_path / "journal") as venue:
                assert await venue.settle("a", cycle) == await venue.resume("a") == a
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
            if not Batch.decode(sent).is_fence:  # It moves nothing, and is in no journal.
                images.setdefault(sent, journal.read_bytes())
        return request.forward()

    with intercepted(network, lambda _: 503) as genesis:
        async with Client(network.genesis) as client, Client(Genesis.load(genesis), patience_s=1) as cut_off:
            with Venue(cut_off, key, journal, lifetime_s=0) as venue:
                venue._is_checked = True
                with pytest.raises(UnansweredError):
                    await venue.settle("a", [PAYMENT])
            expired_ms = 1000 * time.time()
            while (await client.latest()).timestamp_ms <= expired_ms:
                pass

    with intercepted(network, watch) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            with Venue(client, key, journal, lifetime_s=600) as venue:
                assert await venue.unfinished() == ["a"]
                receipts = await venue.resume("a")

    assert [sent in image for sent, image in images.items()] == [True, True]
    journal.write_bytes(list(images.values())[-1])
    async with Client(network.genesis) as client:
        with Venue(client, key, journal) as venue:
            assert await venue.unfinished() == ["a"]
            assert await venue.settle("a", [PAYMENT]) == receipts
        assert await credited(client) == 1


async def test_a_cycle_whose_nonce_was_taken_says_so_every_time(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.settle("a", [PAYMENT])
            rival = Sender(client, network.keys[0])
            await rival.settle(rival.sign([PAYMENT] * 2, first_nonce=1))
            for _ in range(2):
                with pytest.raises(NonceTakenError):
                    await venue.settle("b", [PAYMENT])
        assert await credited(client) == 3


async def test_a_taken_nonce_does_not_lose_the_rest_of_an_unordered_cycle(network: Network) -> None:
    async with Client(network.genesis) as client:
        sender, hasty = (Sender(client, network.keys[0], lifetime_s=seconds) for seconds in (600, -600))
        await sender.settle(sender.sign([PAYMENT], first_nonce=0))
        taken, expired = sender.sign([PAYMENT] * 2, first_nonce=0), hasty.sign([PAYMENT], first_nonce=2)
        with pytest.raises(NonceTakenError):
            await sender.settle(taken + expired)
        assert await credited(client) == 2


async def test_an_old_read_does_not_hide_that_a_journal_is_behind(network: Network, tmp_path: Path) -> None:
    old = Request(network.genesis, network.genesis.apis[0], "/v1/venues/0/nonces?min_height=1", b"").forward()
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.settle("a", [PAYMENT])
    requests, fresh = count(), f"/v1/venues/0/nonces?min_height={client.height}"

    def lie_first(request: Request) -> bytes:
        return old if next(requests) == 0 else request.forward(fresh if "nonces" in request.path else None)

    with intercepted(network, lie_first) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            with (
                Venue(client, network.keys[0], tmp_path / "forgetful") as venue,
                pytest.raises(JournalError, match="does not know"),
            ):
                await venue.settle("a", [PAYMENT])


async def test_an_old_read_does_not_hide_that_a_journal_with_entries_is_behind(
    network: Network, tmp_path: Path
) -> None:
    """The file is no copy, as after a rollback of its whole disk."""
    key, read = network.keys[0], "/v1/venues/0/nonces?min_height="
    async with Client(network.genesis) as client:
        with Venue(client, key, tmp_path / "journal") as venue:
            await venue.settle("a", [PAYMENT])
        old = Request(network.genesis, network.genesis.apis[0], f"{read}{client.height}", b"").forward()
        forgotten = Sender(client, key)
        await forgotten.settle(forgotten.sign([PAYMENT], first_nonce=1))
    requests, fresh = count(), f"{read}{client.height}"

    def lie_first(request: Request) -> bytes:
        return old if next(requests) == 0 else request.forward(fresh if "nonces" in request.path else None)

    with intercepted(network, lie_first) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            with (
                Venue(client, key, tmp_path / "journal") as venue,
                pytest.raises(JournalError, match="does not know"),
            ):
                await venue.check_journal()


async def test_the_command_shares_the_journal(network: Network, tmp_path: Path) -> None:
    journal, file = tmp_path / "journal", tmp_path / "cycle.jsonl"
    file.write_text('{"settle": [[0, -1], [1, 1]]}')

    async def run(*arguments: str | Path) -> dict[str, object]:
        command = [PROGRAM, *arguments, "--genesis", network.genesis_file, "--json"]
        return dict(
            json.loads((await asyncio.to_thread(subprocess.run, command, stdout=subprocess.PIPE)).stdout)
        )

    submit: list[str | Path] = ["submit", file, "--key", network.key_files[0], "--journal", journal]
    assert (await run(*submit, "--id", "theirs"))["run"] == "new"
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], journal) as venue:
            await venue.settle("theirs", [PAYMENT])
            [receipt] = await venue.settle("ours", [PAYMENT])
            assert "journal_busy" in str(await run(*submit, "--id", "ours", "--timeout", "0"))
        assert (await run(*submit, "--id", "ours"))["run"] == "repeated"
        assert await credited(client) == 2

    file.write_bytes(receipt.encoded)
    assert (await run("verify", file))["height"] == receipt.header.height


@pytest.mark.parametrize("lacking", [3, 4])
async def test_an_unfinished_cycle_is_looked_up_and_stops_the_venue_if_every_validator_has_pruned_it(
    network: Network, tmp_path: Path, lacking: int
) -> None:
    """The journal gave nonce 0 to "a", and another journal gave it to "b"."""
    key, pruned = network.keys[0], network.genesis.apis[:lacking]
    mine, other = Journal(tmp_path / "mine", network.genesis.chain, 0), tmp_path / "other"
    unsent = Batch.sign(network.genesis, key, [PAYMENT], first_nonce=0, valid_until_ms=0)
    mine.append(Entry("a", Event.BEGUN, [unsent.encoded], 1))
    mine.close()
    async with Client(network.genesis) as client:
        with Venue(client, key, other) as venue:
            await venue.settle("b", [PAYMENT])

    def doctor(request: Request) -> bytes | tuple[int, bytes]:
        if request.api in pruned and "/nonces/" in request.path:
            return 404, b'{"code":"not_held"}'
        return request.forward()

    with intercepted(network, doctor) as genesis:
        async with Client(Genesis.load(genesis), min_height=client.height) as client:
            refusal = pytest.raises(JournalError, match="does not know" if lacking < 4 else "--history")
            with Venue(client, key, mine.path) as venue, refusal:
                await venue.check_journal()


async def test_a_height_that_has_been_looked_at_may_be_pruned(network: Network, tmp_path: Path) -> None:
    key, journal = network.keys[0], Journal(tmp_path / "journal", network.genesis.chain, 0)
    unanswered = Batch.sign(network.genesis, key, [PAYMENT], first_nonce=0, valid_until_ms=1 << 60)
    journal.append(Entry("a", Event.BEGUN, [unanswered.encoded], 1))
    journal.close()
    async with Client(network.genesis) as client:
        await client.submit([unanswered])
        with Venue(client, key, journal.path) as venue:
            await venue.check_journal()

    def doctor(request: Request) -> bytes | tuple[int, bytes]:
        return (404, b'{"code":"not_held"}') if "/nonces/" in request.path else request.forward()

    with intercepted(network, doctor) as genesis:
        async with Client(Genesis.load(genesis), min_height=client.height) as client:
            with Venue(client, key, journal.path) as venue:
                await venue.settle("b", [PAYMENT])
                assert await venue.unfinished() == ["a"]


def test_a_journal_that_is_closed_is_free_though_a_child_has_its_descriptor(path: Path) -> None:
    journal = Journal(path, CHAIN, 1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[journal.file._file.fileno()]):
        journal.close()
        Journal(path, CHAIN, 1).close()
