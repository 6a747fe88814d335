"""What the package of a7e4c72 wrote, which was all Python, still opens and goes on.

`a7e4c72/write.py` says how the files were made.
"""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from a7e4c72.write import PAYMENT, TRADE, TWO_BATCHES
from network import OPENING_BALANCE, Network, localnet
from proxy import standing_in

from tidewater import (
    Client,
    Draft,
    Expired,
    ForkedError,
    Genesis,
    IdInUseError,
    InvalidError,
    Ok,
    Receipt,
    Venue,
)

pytestmark = pytest.mark.anyio
FILES = Path(__file__).with_name("a7e4c72")


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    """A local network that finds a genesis in its folder has the same chain again."""
    shutil.copy(FILES / "genesis.toml", tmp_path)
    with localnet(tmp_path) as network:
        yield network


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


async def test_its_receipt_halts_a_chain_that_has_lost_that_history(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        journal = shutil.copy(FILES / "paid.journal", tmp_path)
        with Venue(client, network.keys[0], journal) as north, pytest.raises(ForkedError):
            await north.settle(2, [PAYMENT])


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
            with pytest.raises(InvalidError, match="not allowed a renewal"):
                await south.cosign(7, renewal, longest_s=120)
            await south.cosign(7, renewal, longest_s=120, allow_renewal=True)
            receipt = await south.conclude(7)
            assert isinstance(receipt, Receipt)
            assert (receipt.result.outcomes, await north.conclude(4)) == ((Ok(),), receipt)
        assert await credited(client) == 100
