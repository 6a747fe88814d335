"""What the package of a7e4c72 wrote, which was all Python, still opens and goes on.

`a7e4c72/write.py` says how the files were made.
"""

import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import anyio
import pytest
from a7e4c72.write import PAYMENT, TRADE, TWO_BATCHES
from network import OPENING_BALANCE, PROGRAM, RELEASED, Network, localnet
from proxy import standing_in

from tidewater import (
    BeforeRestartError,
    Client,
    Cursor,
    Draft,
    Expired,
    ForkedError,
    Genesis,
    IdInUseError,
    InvalidError,
    Mandate,
    Ok,
    OnHoldError,
    Receipt,
    Record,
    TidewaterError,
    Venue,
)

pytestmark = pytest.mark.anyio
FILES = Path(__file__).with_name("a7e4c72")


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    """A local network that finds a genesis in its folder has the same chain again.

    The first release starts it, and today's migrates it.
    """
    shutil.copy(FILES / "genesis.toml", tmp_path)
    with localnet(tmp_path, program=RELEASED) as old:
        anyio.run(reach_height, old, 50)
    with localnet(tmp_path) as network:
        yield network


async def reach_height(network: Network, height: int) -> None:
    async with Client(network.genesis) as client:
        while client.height < height:
            await client.latest()


def reopen(client: Client, network: Network, number: int) -> Venue:
    journal = shutil.copy(FILES / f"{number}.journal", network.genesis_file.parent)
    return Venue(client, network.keys[number], journal)


async def credited(client: Client) -> int:
    account = (await client.account(1)).account
    assert account
    return account.balance - OPENING_BALANCE


async def test_a_journal_keeps_its_receipts(network: Network, tmp_path: Path) -> None:
    """No validator answers. One that started this chain afresh would rightly halt at such a receipt."""

    async def down(*_: object) -> tuple[int, bytes]:
        return 503, b""

    async with (
        standing_in(FILES / "genesis.toml", tmp_path / "down.toml", down) as file,
        Client(Genesis.load(file)) as client,
    ):
        saved = Receipt.verify(client.genesis, (FILES / "1.receipt").read_bytes())
        with Venue(client, network.keys[0], shutil.copy(FILES / "paid.journal", tmp_path)) as north:
            assert await north.settle(1, [PAYMENT]) == await north.withdraw(1) == [saved]


async def test_one_changed_byte_of_an_old_journal_is_put_right(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        for name, venue in ("paid.journal", 0), ("0.journal", 0), ("1.journal", 1):
            whole = (FILES / name).read_bytes()
            for at in range(0, len(whole), len(whole) // 100):
                (tmp_path / name).write_bytes(whole[:at] + bytes([whole[at] ^ 0x41]) + whole[at + 1 :])
                with pytest.raises(TidewaterError, match="now in the journal") as refusal:
                    Venue(client, network.keys[venue], tmp_path / name)
                [copy] = re.findall(r"/\S*saved-\w{8}", str(refusal.value))
                assert await anyio.Path(copy).read_bytes() == whole, (name, at)


async def test_a_receipt_halts_a_chain_that_has_lost_that_history(tmp_path: Path) -> None:
    journal, again = tmp_path / "journal", tmp_path / "again"
    with localnet(tmp_path / "first") as network:
        async with Client(network.genesis) as client:
            with Venue(client, network.keys[0], journal) as north:
                await north.settle(1, [PAYMENT])
    again.mkdir()
    shutil.copy(network.genesis_file, again)
    with localnet(again) as network:
        async with Client(network.genesis) as client:
            with Venue(client, network.keys[0], journal) as north, pytest.raises(ForkedError):
                await north.settle(2, [PAYMENT])


async def test_its_receipt_is_refused_by_a_chain_that_has_given_that_history_up(tmp_path: Path) -> None:
    """The journal's receipt is of height 16, and this run of the same genesis has another."""
    shutil.copy(FILES / "genesis.toml", tmp_path)
    with localnet(tmp_path, program=RELEASED) as old:
        await reach_height(old, 50)
    configs = [validator["command"][-1] for validator in old.description["validators"]]
    await anyio.run_process([PROGRAM, "migrate", "all", "--give-up", *configs])
    with localnet(tmp_path) as network:
        async with Client(network.genesis) as client:
            with Venue(client, network.keys[0], shutil.copy(FILES / "paid.journal", tmp_path)) as north:
                with pytest.raises(OnHoldError):
                    await north.settle(1, [PAYMENT])
                rights = await north.rights()
                assert (rights.on_hold, rights.highest_id, rights.undone) == (True, 1, ())
                assert rights.doubted_ids == ()
                await north.reopen(10, [Mandate(0, 1, True)], overrule=[3])
                rights = await north.rights()
                assert (rights.reopened_at, rights.accounts[0].accounts[0]) == (10, 0)
                assert 1 in rights.accounts[0].mandates
                for old_id in 1, 2:
                    await north.allow_repeat(old_id)
                    with pytest.raises(BeforeRestartError):
                        await north.settle(old_id, [PAYMENT])
                [receipt] = await north.settle(11, [PAYMENT])
            assert (receipt.header.epoch, await credited(client)) == (1, 1)

    unaware = Genesis.load(FILES / "genesis.toml")
    assert (unaware.epoch, Receipt.verify(unaware, receipt.encoded), unaware.epoch) == (0, receipt, 1)
    with pytest.raises(InvalidError, match="to be trusted"):
        Receipt.verify(Genesis.load(FILES / "genesis.toml", trust=bytes(32)), receipt.encoded)


async def test_records_and_cursors_of_a_lost_history_are_refused(tmp_path: Path) -> None:
    async def read(network: Network, after: int | Cursor = 0) -> list[Record]:
        async with Client(network.genesis) as client:
            return [record async for record in client.log(after=after, until=5)]

    sides = []
    for folder in tmp_path / "lost", tmp_path / "kept":
        folder.mkdir()
        shutil.copy(FILES / "genesis.toml", folder)
        with localnet(folder, program=RELEASED) as old:
            await reach_height(old, 50)
            sides.append(await read(old))
    lost, kept = sides
    configs = [validator["command"][-1] for validator in old.description["validators"]]
    await anyio.run_process([PROGRAM, "migrate", "all", "--give-up", *configs])
    with localnet(folder) as network:
        again = await read(network)
        assert (again, await read(network, again[2].header.cursor)) == (kept, kept[3:])
        # The lost side had no transaction, which only a cursor with a trail can show.
        assert await read(network, lost[2].header.cursor) == kept
        for after, code in (Cursor(0, 3), "given_up"), (Cursor(0, 9999), "given_up"), (3, "bad_cursor"):
            with pytest.raises(TidewaterError) as raised:
                await read(network, after)
            assert raised.value.code == code

    for before, code in (None, "unanchored"), (again[3].header, "bad_record"):
        with pytest.raises(InvalidError) as refused:
            Record.verify(network.genesis, lost[2].encoded, before=before)
        assert refused.value.code == code
    assert Record.verify(network.genesis, kept[2].encoded, before=again[3].header) == kept[2]


async def test_a_record_of_an_ended_epoch_is_marked_unless_something_anchors_it(network: Network) -> None:
    async with Client(network.genesis) as client:
        first, second, third = [record async for record in client.log(after=0, until=3)]
    alone = Record.verify(network.genesis, second.encoded)
    assert (alone, alone.header.anchored) == (second, False)
    assert not Record.verify(network.genesis, first.encoded, before=alone.header).header.anchored
    assert Record.verify(network.genesis, second.encoded, before=third.header).header.anchored


@pytest.mark.parametrize("by", ["resuming", "repeating"])
async def test_a_journal_finishes_its_cycles(network: Network, by: str) -> None:
    async with Client(network.genesis) as client:
        with reopen(client, network, 0) as north:
            assert await north.unfinished() == [4, 2, 3]
            for number in 2, 3:
                with pytest.raises(IdInUseError):
                    await north.settle(number, [PAYMENT])
                receipts = await (
                    north.resume(number) if by == "resuming" else north.settle(number, TWO_BATCHES)
                )
                assert [len(receipt.result.outcomes) for receipt in receipts] == [1024, 1]
                assert await north.settle(number, TWO_BATCHES) == receipts
            assert await north.unfinished() == [4]
        assert await credited(client) == 4


async def test_a_draft_is_read_and_its_trade_is_renewed_and_paid(network: Network) -> None:
    files = [(FILES / f"{name}.draft").read_bytes() for name in ("unsigned", "signed")]
    unsigned, signed = drafts = [Draft.verify(network.genesis, file) for file in files]
    assert [draft.encode() for draft in drafts] == files
    assert (unsigned.unsigned, signed.unsigned, signed.batch.transactions) == ([1], [], (TRADE,))
    assert (signed.life_s, sorted(signed.accounts(network.genesis))) == (10, [1, 2000])

    async with Client(network.genesis) as client:
        with reopen(client, network, 0) as north, reopen(client, network, 1) as south:
            assert await south.cosign(7, unsigned) == signed
            assert isinstance(await north.conclude(4, [signed]), Expired)
            renewal = await north.draft(4, [TRADE], {1: 7}, valid_for_s=120)
            assert Draft.verify(Genesis.load(network.genesis_file), renewal.encode()) == renewal
            with pytest.raises(InvalidError, match="not allowed a renewal"):
                await south.cosign(7, renewal, longest_s=120)
            await south.cosign(7, renewal, longest_s=120, allow_renewal=True)
            receipt = await south.conclude(7)
            assert isinstance(receipt, Receipt)
            assert (receipt.result.outcomes, await north.conclude(4)) == ((Ok(),), receipt)
        assert await credited(client) == 100
