"""Issuing, pledging, cut-offs, and asking what was paid."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from network import Network, localnet

from tidewater import (
    Asset,
    Client,
    Failed,
    InvalidError,
    Issue,
    Ok,
    Paid,
    Pledge,
    Redeem,
    Restrict,
    Settle,
    TidewaterError,
    TooLateError,
    Transaction,
    Venue,
)

pytestmark = pytest.mark.anyio
LEDGER = """
venues = 2
assets = [{ name = "USD", decimals = 2, kind = "currency", issuer = 0 }]
accounts = [{ count = 2, asset = 0, venue = 0, balance = 0 }]
"""


async def test_an_issuer_issues_redeems_and_cannot_redeem_what_it_has_pledged(tmp_path: Path) -> None:
    (tmp_path / "ledger.toml").write_text(LEDGER)
    pledge = Pledge(venue=1, until_ms=2**63)
    cycle: list[Transaction] = [Issue(0, 900, ref="in"), Redeem(0, 200), Restrict(0, pledge), Redeem(0, 1)]
    with localnet(tmp_path / "net", "--ledger", tmp_path / "ledger.toml") as network:
        async with Client(network.genesis) as client:
            with Venue(client, network.keys[0], tmp_path / "journal") as venue:
                [receipt] = await venue.settle(1, cycle)
            assert receipt.result.outcomes == (Ok(), Ok(), Ok(), Failed("not_authorised", 0))
            assert (await client.asset(0)).asset == Asset("USD", 2, "currency", 0, 700)
            assert (await client.asset(1)).asset is None
            assert (await client.accounts([0])).accounts[0].restriction == pledge
            until = receipt.header.height
            rows = [row async for _, rows in client.statement(0, until=until) for row in rows]
            assert [(row.cause, row.delta) for row in rows] == [("issue", 900), ("redeem", -200)]
            [(batch, _)] = [one async for record in client.log(until=until) for one in record.committed]
            assert list(batch.transactions) == cycle


async def test_a_late_cycle_is_never_paid_and_one_that_was_in_time_stays_paid(
    network: Network, tmp_path: Path
) -> None:
    cycle, now, hour = [Settle({0: -1, 1: 1})] * 1500, datetime.now(UTC), timedelta(hours=1)
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "first") as venue:
            assert await venue.paid(1) == Paid([], final=False, withdrawn=False)
            receipts = await venue.settle(1, cycle, not_after=now + hour)
        for journal in "first", "first", "standby":
            with Venue(client, network.keys[0], tmp_path / journal) as venue:
                with pytest.raises(TidewaterError, match="HAS BEEN PAID") as late:
                    await venue.settle(1, cycle, not_after=now - hour)
                assert late.value.code == "paid_late"
                last = datetime.fromtimestamp(receipts[-1].header.timestamp_ms // 1000 + 1, UTC)
                assert await venue.settle(1, cycle, not_after=last) == receipts
                assert await venue.paid(1) == Paid(receipts, final=True, withdrawn=False)
                with pytest.raises(TooLateError):
                    await venue.settle(2, cycle, not_after=now - hour)
                with pytest.raises(TooLateError):
                    await venue.settle(2, cycle)  # The journal has its cut-off.
                with pytest.raises(TooLateError):
                    await venue.net(3, cycle, not_after=now - hour)
                assert await venue.paid(2) == Paid([], final=True, withdrawn=True)
                with pytest.raises(InvalidError, match="time zone"):
                    await venue.settle(4, cycle, not_after=now.replace(tzinfo=None))


async def test_a_withdrawn_line_is_told_from_a_paid_one_and_a_movement_has_its_id(
    network: Network, tmp_path: Path
) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            netted = await venue.net(71, [Settle({0: -1, 1: 1})] * 2)
            await venue.withdraw(72)
        lines = [await client.line(0, *asked) for asked in ((71, 2), (71, 3), (72, 1), (73, 1))]
        assert [line.answer for line in lines] == ["committed", "spare", "withdrawn", "unused"]
        assert [line.outcome is None for line in lines] == [False, True, True, True]
        height, position = netted.receipts[0].header.height, netted.receipts[0].result.first_position
        [moved] = [it async for _, it in client.statement(0, after=height - 1, until=height)]
    ids = [it.movement_id for it in moved if it.account == 0]
    assert ids == [f"p{position}-a0-0", f"p{position}-a0-1"]
