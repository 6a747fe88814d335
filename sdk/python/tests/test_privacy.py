"""A private chain that serves no strangers."""

from pathlib import Path

import pytest
from network import OPENING_BALANCE, localnet

from tidewater import Client, Draft, Key, Receipt, Settle, TidewaterError, Venue

pytestmark = pytest.mark.anyio


async def test_two_venues_trade_and_each_reads_only_its_own(tmp_path: Path) -> None:
    with localnet(tmp_path / "net", "--private", "--no-strangers") as network:
        genesis, keys = network.genesis, network.keys
        auditor = Client(genesis, key=Key.load(network.description["auditor_key_file"]))
        async with Client(genesis, key=keys[0]) as first, Client(genesis, key=keys[1]) as second, auditor:
            with (
                Venue(first, keys[0], tmp_path / "0.journal") as buyer,
                Venue(second, keys[1], tmp_path / "1.journal") as seller,
            ):
                await buyer.settle(1, [Settle({0: -30, 1: 20, 2000: 10})])
                draft = await buyer.draft(2, [Settle({0: -5, 2000: 5})], {1: 7}, valid_for_s=600)
                draft = Draft.verify(genesis, draft.encode())
                assert {number: it.balance for number, it in draft.accounts(genesis).items()} == {0: 0}
                await seller.cosign(7, draft, longest_s=900)
                receipt = await seller.conclude(7)
                assert isinstance(receipt, Receipt)

            pages = second.statement(1, until=receipt.header.height)
            moved = [(it.delta, it.nonce) async for _, movements in pages for it in movements]
            assert moved == [(10, None), (5, 2 << 20)]
            own, hidden, audited = [(await it.account(0)).account for it in (first, second, auditor)]
            assert own is not None
            assert own.balance == OPENING_BALANCE - 35
            assert (hidden, audited) == (None, own)
            with pytest.raises(TidewaterError) as refusal:
                await anext(second.log())
            assert refusal.value.code == "not_permitted"
