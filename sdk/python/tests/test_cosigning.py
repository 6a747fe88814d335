"""Two venues settle a trade with one batch, once, though neither trusts the other."""

import asyncio
import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import pytest
from network import OPENING_BALANCE, PROGRAM, Network

from tidewater import (
    Batch,
    Capped,
    Client,
    Draft,
    Expired,
    Failed,
    IdReusedError,
    InvalidError,
    Ok,
    Receipt,
    Settle,
    Superseded,
    TidewaterError,
    Venue,
)

pytestmark = pytest.mark.anyio
EXAMPLES = Path(__file__).parents[1] / "examples"


def trade(amount: int = 7) -> Settle:
    """Venue 0 takes from an account of venue 1."""
    return Settle({2000: -amount, 0: amount}, ref="T-4711")


def journal(network: Network, venue: int) -> Path:
    return network.genesis_file.with_name(f"journal-{venue}")


def open_venue(client: Client, network: Network, venue: int) -> Venue:
    return Venue(client, network.keys[venue], journal(network, venue))


async def balance(client: Client, number: int) -> int:
    account = (await client.account(number)).account
    assert account
    return account.balance


async def command(network: Network, venue: int, *arguments: str | Path) -> Any:
    files = ["--genesis", network.genesis_file, "--key", network.key_files[venue], "--journal"]
    whole = [PROGRAM, "cosign", *arguments, *files, journal(network, venue), "--id", "trade", "--json"]
    output = await asyncio.to_thread(subprocess.check_output, list(map(str, whole)), text=True, timeout=120)
    return json.loads(output)


async def test_a_drafter_cannot_take_one_unit_more_or_be_paid_twice(network: Network) -> None:
    soon_ms = time.time_ns() // 1_000_000 + 500_000

    def forged(amount: int = 100, nonce: int = 0, until_ms: int = soon_ms, cosigner: int = 1) -> Draft:
        terms: dict[str, Any] = {"first_nonce": nonce, "valid_until_ms": until_ms, "cosigners": [cosigner]}
        return Draft(Batch.sign(network.genesis, network.keys[0], [trade(amount)], **terms), read)

    async with Client(network.genesis) as client:
        read = await client.latest_nonces(0)
        with open_venue(client, network, 1) as seller:
            signed = await seller.cosign("trade", forged(), longest_s=600)
        with open_venue(client, network, 1) as seller:
            assert await seller.cosign("trade", forged()) == signed
            for other in forged(amount=101), forged(nonce=1):
                with pytest.raises(IdReusedError):
                    await seller.cosign("trade", other)
            for trade_id, draft, problem in [
                ("trade", forged(until_ms=soon_ms + 1), "expiry is from too early"),
                ("another", forged(), "co-signed already"),
                ("another", forged(until_ms=2**63), "cannot cancel"),
                ("another", forged(cosigner=2), "does not ask"),
                ("another", Draft(forged(nonce=1).batch.with_signature(0, bytes(64))), "badly signed"),
            ]:
                with pytest.raises(InvalidError, match=problem):
                    await seller.cosign(trade_id, draft, longest_s=600, allow_renewal=True)
            with pytest.raises(IdReusedError):
                await seller.settle("trade", [trade(100)])
            assert await seller.resume("trade") == await client.submit([signed.batch])
        assert await balance(client, 2000) == OPENING_BALANCE - 100


async def test_an_expired_draft_is_signed_again_with_its_proof_and_paid_once(network: Network) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            first = await buyer.draft("trade", [trade()], [1], valid_for_s=0)
            await seller.cosign("trade", first)
            assert isinstance(await buyer.conclude("trade"), Expired)
            assert isinstance(await seller.conclude("trade"), Expired)
            assert (await buyer.unfinished(), await seller.unfinished()) == (["trade"], [])

            second = await buyer.draft("trade", [trade()], [1], valid_for_s=120)
            second = Draft.verify_offline(network.genesis, second.encode())
            assert second.accounts(network.genesis)[2000].venue == 1
            with pytest.raises(InvalidError, match="expired"):
                await seller.cosign("trade", Draft(second.batch))
            with pytest.raises(InvalidError, match="not allowed a renewal"):
                await seller.cosign("trade", second)
            signed = await seller.cosign("trade", second, longest_s=600, allow_renewal=True)

        with open_venue(client, network, 0) as buyer:
            receipt = await buyer.conclude("trade", [signed])
        assert isinstance(receipt, Receipt)
        # The command reads the same journal, in which the cycle was answered and then renewed.
        assert (await command(network, 1, "settle"))["batch"] == receipt.result.batch.hex()
        assert await balance(client, 2000) == OPENING_BALANCE - 7


async def test_drafts_go_both_ways_between_the_package_and_the_command(
    network: Network, tmp_path: Path
) -> None:
    cycle, draft_file = tmp_path / "cycle", tmp_path / "draft"
    cycle.write_text('{"settle": [[2000, -7], [0, 7]], "ref": "T-4711"}')
    options = ["--cosigner", "1", "--cosigner", "2", "--valid-for", "120"]
    await command(network, 0, "draft", cycle, *options, "--out", draft_file)
    draft = Draft.verify_offline(network.genesis, draft_file.read_bytes())
    assert (draft.batch.transactions, draft.unsigned) == ((trade(),), [1, 2])
    assert draft.encode() == draft_file.read_bytes()
    async with Client(network.genesis) as client:
        with open_venue(client, network, 1) as seller:
            draft_file.write_bytes((await seller.cosign("trade", draft, longest_s=120)).encode())
            options = ["--agree", draft.batch.digest.hex(), "--max-valid-for", "120"]
            await command(network, 2, "sign", draft_file, *options, "--out", draft_file)
            answer, report = await asyncio.gather(
                seller.conclude("trade"), command(network, 0, "settle", draft_file)
            )
    assert isinstance(answer, Receipt)
    assert (report["first_position"], answer.result.outcomes) == (answer.result.first_position, (Ok(),))


async def test_a_withdrawn_draft_never_commits_and_leaves_no_gap(network: Network) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            draft = await buyer.draft("trade", [trade(), trade(8)], [1], valid_for_s=120)
            await seller.cosign("trade", draft, longest_s=120)
            assert isinstance(await buyer.withdraw("trade"), Superseded)
            assert isinstance(await seller.conclude("trade"), Superseded)
            await buyer.settle("next", [Settle({0: -1, 1: 1})])
        assert (await client.nonces(0)).used == (range(4),), "the draft's two, its note, and the next"
        assert await balance(client, 2000) == OPENING_BALANCE


async def test_a_mandate_is_granted_with_its_cap_or_not_at_all(network: Network) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as broker, open_venue(client, network, 1) as bank:
            meter = await bank.grant_capped("line", 2000, 0, room=100)
            [receipt] = await broker.settle("debits", [trade(101), trade(100), trade(1)])
            assert receipt.result.outcomes == (Failed("over_limit", 2000), Ok(), Failed("over_limit", 2000))
            assert await bank.grant_capped("line", 2000, 0, room=100) == meter
            with pytest.raises(TidewaterError, match="not_authorised"):
                await bank.grant_capped("another", 0, 2, room=100)
        account, room = [(await client.account(number)).account for number in (2000, meter)]
        assert account
        assert room
        assert (account.meters, room.meter_of, room.balance) == ({0: meter}, Capped(2000, 0), 0)


async def test_two_example_venues_settle_their_deals_once(network: Network, tmp_path: Path) -> None:
    async def run(venue: int) -> str:
        whole: list[str | Path] = [sys.executable, EXAMPLES / "venue.py", "--deals", EXAMPLES / "deals.csv"]
        whole += ["--tray", tmp_path / "tray", "--genesis", network.genesis_file, "--day", "monday"]
        whole += ["--key", network.key_files[venue], "--journal", journal(network, venue)]
        return await asyncio.to_thread(subprocess.check_output, whole, text=True, timeout=120)

    outputs = [*await asyncio.gather(run(0), run(1)), await run(1), await run(0)]
    assert len(set(outputs)) == 1, "both have the same receipts, in every run"
    async with Client(network.genesis, min_height=int(outputs[0].split()[-1])) as client:
        moved = [await balance(client, number) - OPENING_BALANCE for number in (20, 1020, 2001, 3001)]
    assert moved == [-9850, 10, -3948, 4]


@pytest.mark.parametrize("trick", ["takes its draft away", "puts another in its place"])
async def test_the_example_seller_is_not_told_that_a_paid_deal_did_not_settle(
    network: Network, tmp_path: Path, trick: str
) -> None:
    """The seller dies after it has signed. The buyer sends the deal, and then plays its trick."""
    deal = Settle({20: -9850, 2000: 9850, 3000: -10, 1020: 10}, ref="X-4711")
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            draft = await buyer.draft("deal", [deal], [1], valid_for_s=20)
            receipt = await buyer.conclude("deal", [await seller.cosign("monday/X-4711", draft)])
            assert isinstance(receipt, Receipt)
            if trick == "puts another in its place":
                other = await buyer.draft("other", [trade()], [1])
                (tmp_path / "monday-X-4711.draft").write_bytes(other.encode())

    books = tmp_path / "deals.csv"
    books.write_text("\n".join((EXAMPLES / "deals.csv").read_text().splitlines()[:2]))
    whole: list[str | Path] = [sys.executable, EXAMPLES / "venue.py", "--deals", books, "--tray", tmp_path]
    whole += ["--genesis", network.genesis_file, "--day", "monday"]
    whole += ["--key", network.key_files[1], "--journal", journal(network, 1)]
    done = await asyncio.to_thread(subprocess.run, whole, text=True, capture_output=True, timeout=120)
    assert done.stdout + done.stderr == f"deal X-4711: height {receipt.header.height}\n"
