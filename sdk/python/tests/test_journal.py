"""No payment rests on the journal. The library's own tests have its bytes, its syncs and its damage."""

import asyncio
import json
import resource
import struct
import subprocess
import time
import zlib
from itertools import count
from pathlib import Path

import pytest
from codec import batches_in
from network import OPENING_BALANCE, PROGRAM, Network, Request, intercepted

from tidewater import (
    Batch,
    Client,
    ExpiredError,
    Genesis,
    IdReusedError,
    JournalError,
    NonceTakenError,
    Sender,
    Settle,
    UnansweredError,
    Venue,
    nonces_of,
)

pytestmark = pytest.mark.anyio
PAYMENT = Settle({0: -1, 1: 1})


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
        for sent in batches_in(request.body) if request.body else ():
            images.setdefault(sent.encoded, journal.read_bytes())
        return request.forward()

    with intercepted(network, lambda request: 503 if request.body else request.forward()) as genesis:
        async with Client(network.genesis) as client, Client(Genesis.load(genesis), patience_s=1) as cut_off:
            with Venue(cut_off, key, journal, lifetime_s=0) as venue:
                while not await venue.unfinished():
                    with pytest.raises(UnansweredError):
                        await venue.settle(1, [PAYMENT])
            expired_ms = 1000 * time.time()
            while (await client.latest()).timestamp_ms <= expired_ms:
                pass

    with intercepted(network, watch) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            with Venue(client, key, journal, lifetime_s=600) as venue:
                assert await venue.unfinished() == [1]
                receipts = await venue.resume(1)

    assert [sent in image for sent, image in images.items()] == [True], "it was sent before it was listed"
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
        sender = Sender(client, network.keys[0], lifetime_s=600)
        await sender.settle(sender.sign([PAYMENT], first_nonce=0))
        taken = sender.sign([PAYMENT] * 2, first_nonce=0)
        expired = [Batch.sign(network.genesis, network.keys[0], [PAYMENT], first_nonce=2, valid_until_ms=1)]
        with pytest.raises(ExpiredError):
            await sender.settle(expired)
        with pytest.raises(NonceTakenError):
            await sender.settle([*taken, sender.renew(expired[0])])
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


def renumbered(journal: bytes, number: int) -> bytes:
    """Gives every entry another id of one byte, by docs/reference/formats.md."""
    out, at = journal[:66], 66
    while at < len(journal):
        length, end = journal[at : at + 4], at + 8 + int.from_bytes(journal[at : at + 4], "little")
        entry = bytes([number]) + journal[at + 9 : end]
        out, at = out + length + struct.pack("<I", zlib.crc32(entry)) + entry, end
    return out


async def test_a_journal_with_a_false_answer_is_not_believed(network: Network, tmp_path: Path) -> None:
    """The receipt is true, and of another id."""
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.settle(1, [PAYMENT])
        (journal := tmp_path / "journal").write_bytes(renumbered(journal.read_bytes(), 2))
        with (
            Venue(client, network.keys[0], journal) as venue,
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


async def test_a_write_that_has_failed_sends_nothing_and_does_not_stop_the_next(
    network: Network, tmp_path: Path
) -> None:
    """As when a disk is full for a while."""
    journal, limits = tmp_path / "journal", resource.getrlimit(resource.RLIMIT_FSIZE)
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], journal) as venue:
            await venue.settle(1, [PAYMENT] * 1000)
            resource.setrlimit(resource.RLIMIT_FSIZE, (journal.stat().st_size + 10, limits[1]))
            try:
                with pytest.raises(JournalError, match="too large"):
                    await venue.settle(2, [PAYMENT])
            finally:
                resource.setrlimit(resource.RLIMIT_FSIZE, limits)
            await venue.settle(3, [PAYMENT])
        with Venue(client, network.keys[0], journal) as venue:
            assert (await venue.unfinished(), len(await venue.resume(3))) == ([], 1)
        assert await credited(client) == 1001
