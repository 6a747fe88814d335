"""Netting, and the list of short accounts."""

import random
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest
from network import OPENING_BALANCE, Network, localnet

from tidewater import (
    Client,
    Draft,
    Draw,
    Failed,
    Funder,
    IdReusedError,
    InvalidError,
    Net,
    Netted,
    NonceTakenError,
    Noop,
    Ok,
    Receipt,
    Settle,
    Venue,
)

pytestmark = pytest.mark.anyio
# More than any account holds, so only netting can settle it.
LARGE = 5 * OPENING_BALANCE


@pytest.fixture
def fresh(tmp_path: Path) -> Iterator[Network]:
    with localnet(tmp_path / "net") as network:
        yield network


async def test_100_000_trades_are_netted_once_and_each_has_its_outcome(
    fresh: Network, tmp_path: Path
) -> None:
    """Each trade is followed by one that nearly undoes it. Account 999 makes three that nothing covers."""
    draw, trades = random.Random(1), list[Settle]()
    while len(trades) < 100_000:
        payer, payee = draw.sample(range(200), 2)
        back = LARGE - draw.randint(0, 9)
        trades.append(Settle({payer: -LARGE, payee: LARGE}, ref=f"T-{len(trades)}"))
        trades.append(Settle({payee: -back, payer: back}, ref=f"T-{len(trades)}"))
    short = [0, 50_000, 99_998]
    for index in short:
        trades[index : index + 2] = Settle({999: -LARGE, 0: LARGE}), Settle({1: -1, 0: 1})

    async with Client(fresh.genesis) as client:
        with Venue(client, fresh.keys[0], tmp_path / "journal") as venue:
            netting = await venue.net(1, trades)
        with Venue(client, fresh.keys[0], tmp_path / "standby") as standby:
            assert await standby.net(1, trades) == netting
            with pytest.raises(IdReusedError):
                await standby.net(1, trades[:-1])
        failed = {at: outcome for at, outcome in enumerate(netting.outcomes) if outcome != Ok()}
        assert (len(netting.outcomes), netting.draws) == (100_000, [])
        assert failed == dict.fromkeys(short, Failed("insufficient_funds", 999))
        assert [one.shortfalls for one in failed.values() if isinstance(one, Failed)] == [
            {999: LARGE - OPENING_BALANCE}
        ] * 3

        settled = [trade for at, trade in enumerate(trades) if at not in failed]
        due = Counter[int]()
        for trade in settled:
            due.update(trade.postings)
        for number in *range(200), 999:
            account = (await client.account(number, at_least=client.height)).account
            assert account
            assert account.balance == OPENING_BALANCE + due[number]
        rows = [row async for _, rows in client.statement(0, until=client.height) for row in rows]
    assert [(row.account, row.delta, row.ref) for row in rows] == [
        (*posting, trade.ref) for trade in settled for posting in trade.postings.items()
    ]


async def test_a_funder_covers_a_net_position_and_a_bad_cycle_is_refused(
    fresh: Network, tmp_path: Path
) -> None:
    trades = [
        Settle({0: -LARGE - OPENING_BALANCE - 7, 1: LARGE + OPENING_BALANCE + 7}),
        Settle({1: -LARGE, 0: LARGE}),
    ]
    async with Client(fresh.genesis) as client:
        with Venue(client, fresh.keys[0], tmp_path / "journal") as venue:
            await venue.settle(1, [Funder(0, source=2)])
            netting = await venue.net(2, trades)
            assert (netting.outcomes, netting.draws) == ([Ok(), Ok()], [Draw(0, funder=2, amount=7)])
            with pytest.raises(InvalidError, match=r"transaction 2 .* must be a settle"):
                await venue.net(3, [*trades, Noop()])
            assert (await venue.net(3, [])).outcomes == []
            assert await venue.withdraw(4) == []
            with pytest.raises(NonceTakenError):
                await venue.net(4, trades)


async def test_two_venues_cosign_a_net(fresh: Network, tmp_path: Path) -> None:
    net = Net([Settle({0: -LARGE, 2000: LARGE}, ref="T-1"), Settle({2000: -LARGE, 0: LARGE})], ref="N-1")
    async with Client(fresh.genesis) as client:
        with (
            Venue(client, fresh.keys[0], tmp_path / "north") as north,
            Venue(client, fresh.keys[1], tmp_path / "south") as south,
        ):
            draft = Draft.verify(
                client.genesis, (await north.draft(1, [net], {1: 7}, valid_for_s=120)).encode()
            )
            assert draft.batch.transactions == (net,)
            await south.cosign(7, draft, longest_s=120)
            receipt = await south.conclude(7)
    assert isinstance(receipt, Receipt)
    assert receipt.result.outcomes == (Netted((Ok(), Ok())),)
