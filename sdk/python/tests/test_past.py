"""On a chain with a past, where venue 0's key is not the genesis's."""

from pathlib import Path

import pytest
from network import localnet

from tidewater import Client, Genesis, Settle, Venue


@pytest.mark.anyio
async def test_a_key_that_a_decree_brought_in_opens_its_journal_with_the_chain_down(tmp_path: Path) -> None:
    cycle, journal = [Settle({0: -1, 1: 1})], tmp_path / "journal"
    with localnet(tmp_path / "net", "--past", "--no-strangers") as network:
        async with Client(network.genesis) as client:
            with Venue(client, network.keys[0], journal) as venue:
                paid = await venue.settle(1, cycle)
    async with Client(Genesis.load(network.genesis_file), patience_s=10) as client:
        with Venue(client, network.keys[0], journal) as venue:
            assert await venue.settle(1, cycle) == paid
