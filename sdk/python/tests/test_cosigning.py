"""Two venues settle a trade with one batch, once, though neither trusts the other."""

import asyncio
import json
import runpy
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from codec import CYCLE_NONCES, encode_transaction
from network import OPENING_BALANCE, PROGRAM, Network

from tidewater import (
    Batch,
    Capped,
    Client,
    Draft,
    Expired,
    Failed,
    IdInUseError,
    IdReusedError,
    InvalidError,
    JournalError,
    NonceTakenError,
    Noop,
    Ok,
    Part,
    Receipt,
    Settle,
    Superseded,
    TidewaterError,
    Venue,
    nonces_of,
)

pytestmark = pytest.mark.anyio
EXAMPLES = Path(__file__).parents[1] / "examples"
IDS = PURCHASE, SALE, _ = 270104_00017, 270104_00042, 7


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
    whole = [PROGRAM, "cosign", *arguments, *files, journal(network, venue), "--id", IDS[venue], "--json"]
    output = await asyncio.to_thread(subprocess.check_output, list(map(str, whole)), text=True, timeout=120)
    return json.loads(output)


async def test_a_drafter_cannot_take_one_unit_more_or_be_paid_twice(network: Network) -> None:
    soon_ms = time.time_ns() // 1_000_000 + 500_000

    def forged(
        amount: int = 100,
        nonce: int = 0,
        until_ms: int = soon_ms,
        cosigner: int = 1,
        names: int | None = SALE,
        setbacks: int = 0,
    ) -> Draft:
        terms: dict[str, Any] = {"first_nonce": nonce, "valid_until_ms": until_ms, "cosigners": [cosigner]}
        terms["setbacks"] = setbacks
        part = None if names is None else Part(bytes(32), CYCLE_NONCES - 1, (names,))
        return Draft(Batch.sign(network.genesis, network.keys[0], [trade(amount)], part=part, **terms), read)

    async with Client(network.genesis) as client:
        read = await client.latest_nonces(0)
        with open_venue(client, network, 1) as seller:
            signed = await seller.cosign(SALE, forged(), longest_s=600)
        with open_venue(client, network, 1) as seller:
            assert await seller.cosign(SALE, forged()) == signed
            for other in forged(nonce=1), forged(until_ms=soon_ms + 1):
                with pytest.raises(InvalidError, match="not allowed a renewal"):
                    await seller.cosign(SALE, other, longest_s=600)
            for trade_id, draft, problem in [
                (SALE, forged(amount=101), "not the batch that the journal has"),
                (5, forged(), "does not use up your id 5"),
                (5, forged(names=None), "does not use up your id 5"),
                (5, forged(names=5, until_ms=2**63), "keep it as an option"),
                (5, forged(names=5, setbacks=1), "would not expire when it says"),
                (5, forged(names=5, cosigner=2), "does not ask"),
                (
                    5,
                    Draft(forged(names=5).batch.with_signature(0, bytes(64))),
                    "not signed by the key of venue 0",
                ),
            ]:
                with pytest.raises(InvalidError, match=problem):
                    await seller.cosign(trade_id, draft, longest_s=600, allow_renewal=True)
            with pytest.raises(IdInUseError):
                await seller.settle(SALE, [trade(100)])
            second = forged(nonce=CYCLE_NONCES, until_ms=time.time_ns() // 1_000_000 + 2000)
            assert await seller.resume(SALE) == await client.submit([signed.batch])
            with pytest.raises(IdReusedError):
                await seller.settle(SALE, [trade(100)])
            with pytest.raises(InvalidError, match="has ended already"):
                await seller.cosign(SALE, second, allow_renewal=True)
        # With no journal it signs a second draft, which the chain refuses, and is told of the first.
        journal(network, 1).unlink()
        with open_venue(client, network, 1) as seller:
            second = await seller.cosign(SALE, second, longest_s=600)
            assert [await seller.conclude(SALE)] == await client.submit([signed.batch])
        assert isinstance((await client.submit([second.batch]))[0], Expired)
        assert await balance(client, 2000) == OPENING_BALANCE - 100


async def test_an_expired_draft_is_signed_again_and_paid_once(network: Network) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            first = await buyer.draft(PURCHASE, [trade()], {1: SALE}, valid_for_s=0)
            await seller.cosign(SALE, first)
            assert isinstance(await buyer.conclude(PURCHASE), Expired)
            assert isinstance(await seller.conclude(SALE, allow_renewal=True), Expired)
            assert (await buyer.unfinished(), await seller.unfinished()) == ([PURCHASE], [SALE])

            second = await buyer.draft(PURCHASE, [trade()], {1: SALE}, valid_for_s=120)
            second = Draft.verify(network.genesis, second.encode())
            assert second.accounts(network.genesis)[2000].venue == 1
            with pytest.raises(IdInUseError, match="does not prove the chain's time"):
                await seller.cosign(SALE, Draft(second.batch), allow_renewal=True)
            with pytest.raises(InvalidError, match="not allowed a renewal"):
                await seller.cosign(SALE, second)
            signed = await seller.cosign(SALE, second, longest_s=600, allow_renewal=True)

        with open_venue(client, network, 0) as buyer:
            receipt = await buyer.conclude(PURCHASE, [signed])
        assert isinstance(receipt, Receipt)
        # The command reads the same journal, in which the draft was renewed.
        assert (await command(network, 1, "settle"))["batch"] == receipt.result.batch.hex()
        assert await balance(client, 2000) == OPENING_BALANCE - 7


async def test_a_cosigner_withdraws_when_its_draft_expires_so_no_renewal_can_commit(network: Network) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            await seller.cosign(SALE, await buyer.draft(PURCHASE, [trade()], {1: SALE}, valid_for_s=0))
            assert isinstance(await seller.conclude(SALE), Superseded)
            renewal = await buyer.draft(PURCHASE, [trade()], {1: SALE}, valid_for_s=120)
            with pytest.raises(InvalidError, match="has ended already"):
                await seller.cosign(SALE, renewal, longest_s=120, allow_renewal=True)
            journal(network, 1).unlink()
            signed = await seller.cosign(SALE, renewal, longest_s=120)
            assert isinstance(await buyer.conclude(PURCHASE, [signed]), Superseded)
            with pytest.raises(NonceTakenError):
                await buyer.draft(PURCHASE, [trade()], {1: SALE})
        assert await balance(client, 2000) == OPENING_BALANCE


async def test_a_machine_whose_clock_is_fast_can_draft(
    network: Network, set_clock: Callable[[int], None]
) -> None:
    set_clock(3600)
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer:
            draft = await buyer.draft(PURCHASE, [trade()], {1: SALE})
    assert (draft.life_s, set(draft.accounts(network.genesis))) == (10, {0, 2000})


async def test_both_sides_draft_and_are_told_of_the_one_that_committed(network: Network) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            ours = await buyer.draft(PURCHASE, [trade()], {1: SALE}, valid_for_s=120)
            theirs = await seller.draft(SALE, [trade()], {0: PURCHASE}, valid_for_s=120)
            await seller.cosign(SALE, ours, longest_s=120, allow_renewal=True)
            await buyer.cosign(PURCHASE, theirs, longest_s=120, allow_renewal=True)
            one, other = await asyncio.gather(buyer.conclude(PURCHASE), seller.conclude(SALE))
            assert isinstance(one, Receipt)
            assert one == other
            for venue in buyer, seller:
                journal(network, venue.number).unlink()
                assert await venue.withdraw(IDS[venue.number]) == [one]
                again = await venue.draft(IDS[venue.number], [trade()], {1 - venue.number: 9})
                assert Draft.verify(network.genesis, again.encode()).batch.digest == one.result.batch
                with pytest.raises(IdReusedError):
                    await venue.draft(IDS[venue.number], [trade(8)], {1 - venue.number: 9})
        assert await balance(client, 2000) == OPENING_BALANCE - 7


async def test_another_trade_under_the_id_is_never_called_ours(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            await buyer.draft(PURCHASE, [trade(8)], {1: SALE}, valid_for_s=120)
            with Venue(client, network.keys[0], tmp_path / "standby") as standby:
                other = await standby.draft(PURCHASE, [trade()], {1: SALE}, valid_for_s=120)
            await seller.cosign(SALE, other, longest_s=120)
            paid = await seller.conclude(SALE)
            for call in buyer.conclude, buyer.conclude, buyer.resume:
                with pytest.raises(IdReusedError):
                    await call(PURCHASE)
                assert (await buyer.withdraw(PURCHASE), await buyer.unfinished()) == ([paid], [])

        # Nor is it taken for a cycle that the journal has had to forget.
        with Venue(client, network.keys[0], tmp_path / "third") as third:
            with pytest.raises(IdReusedError):
                await third.settle(PURCHASE, [trade()])
            assert await third.withdraw(PURCHASE) == [paid]
            with pytest.raises(JournalError, match="may still have been paid"):
                await third.resume(PURCHASE)


async def test_asking_about_a_trade_does_not_make_another_pass_for_it(network: Network) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            paid = await buyer.draft(PURCHASE, [trade()], {1: SALE}, valid_for_s=120)
            unpaid = await buyer.draft(PURCHASE + 1, [trade(8)], {1: SALE}, valid_for_s=120)
            await seller.cosign(SALE, paid, longest_s=120)
            await seller.conclude(SALE)
            journal(network, 1).unlink()
            with pytest.raises(IdReusedError):
                await seller.conclude(SALE, [unpaid])
            found = await seller.conclude(SALE)
            assert isinstance(found, Receipt)
            assert found.result == (await buyer.paid(PURCHASE)).receipts[0].result
            with pytest.raises(IdReusedError):
                await seller.conclude(SALE, [unpaid])


@pytest.mark.parametrize("over", [0, 1])
async def test_the_package_and_the_command_draft_the_same_largest_trade(
    network: Network, tmp_path: Path, over: int
) -> None:
    """Or a standby could not draft again what the first machine had."""
    largest = Settle({number: (-1) ** number * 2**62 for number in range(100)})
    count, rest = divmod(262_144 - 520 - 69 + over, len(encode_transaction(largest)))
    lines: list[object] = [{"settle": list(largest.postings.items())}] * count + [{"noop": {}}] * rest
    (cycle := tmp_path / "cycle").write_text("\n".join(map(json.dumps, lines)))
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "standby") as buyer:
            drafts = await asyncio.gather(
                command(network, 0, "draft", cycle, "--cosigner", "1:1", "--out", tmp_path / "draft"),
                buyer.draft(PURCHASE, [largest] * count + [Noop()] * rest, {1: 1}),
                return_exceptions=True,
            )
    assert [isinstance(one, Exception) for one in drafts] == [bool(over)] * 2


async def test_drafts_go_both_ways_between_the_package_and_the_command(
    network: Network, tmp_path: Path
) -> None:
    cycle, draft_file = tmp_path / "cycle", tmp_path / "draft"
    cycle.write_text('{"settle": [[2000, -7], [0, 7]], "ref": "T-4711"}')
    options = ["--cosigner", f"1:{IDS[1]}", "--cosigner", f"2:{IDS[2]}", "--valid-for", "120"]
    await command(network, 0, "draft", cycle, *options, "--out", draft_file)
    draft = Draft.verify(network.genesis, draft_file.read_bytes())
    assert (draft.batch.transactions, draft.unsigned) == ((trade(),), [1, 2])
    assert draft.encode() == draft_file.read_bytes()
    async with Client(network.genesis) as client:
        with open_venue(client, network, 1) as seller:
            draft_file.write_bytes((await seller.cosign(SALE, draft, longest_s=120)).encode())
            options = ["--agree", draft.batch.digest.hex(), "--max-valid-for", "120"]
            await command(network, 2, "sign", draft_file, *options, "--out", draft_file)
            answer, report = await asyncio.gather(
                seller.conclude(SALE), command(network, 0, "settle", draft_file)
            )
    assert isinstance(answer, Receipt)
    assert (report["first_position"], answer.result.outcomes) == (answer.result.first_position, (Ok(),))


@pytest.mark.parametrize("by", [0, 1], ids=["the drafter", "the cosigner"])
async def test_a_withdrawn_draft_never_commits_and_leaves_no_gap(network: Network, by: int) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as buyer, open_venue(client, network, 1) as seller:
            draft = await buyer.draft(PURCHASE, [trade(), trade(8)], {1: SALE}, valid_for_s=120)
            signed = await seller.cosign(SALE, draft, longest_s=120)
            assert await (buyer, seller)[by].withdraw(IDS[by]) == []
            for venue in buyer, seller:
                assert isinstance(await venue.conclude(IDS[venue.number], [signed]), Superseded)
                assert await venue.unfinished() == []
            await buyer.settle(PURCHASE + 1, [Settle({0: -1, 1: 1})])
        assert (await client.nonces(0)).used == (
            range(nonces_of(PURCHASE).start, nonces_of(PURCHASE + 1).stop),
        )
        assert (await client.nonces(1)).used == (nonces_of(SALE),)
        assert await balance(client, 2000) == OPENING_BALANCE


async def test_a_mandate_is_granted_with_its_cap_or_not_at_all(network: Network) -> None:
    async with Client(network.genesis) as client:
        with open_venue(client, network, 0) as broker, open_venue(client, network, 1) as bank:
            meter = await bank.grant_capped(1, 2, 2000, 0, room=100)
            [receipt] = await broker.settle(1, [trade(101), trade(100), trade(1)])
            assert receipt.result.outcomes == (Failed("over_limit", 2000), Ok(), Failed("over_limit", 2000))
            journal(network, 1).unlink()
            assert await bank.grant_capped(1, 2, 2000, 0, room=100) == meter
            with pytest.raises(TidewaterError, match="not_authorised"):
                await bank.grant_capped(3, 4, 0, 2, room=100)
            with pytest.raises(InvalidError, match="one of their own"):
                await bank.grant_capped(5, "0_5", 2000, 2, room=100)
        account, room = [(await client.account(number)).account for number in (2000, meter)]
        assert account
        assert room
        assert (account.meters, room.meter_of, room.balance) == ({0: meter}, Capped(2000, 0), 0)


async def test_two_example_venues_settle_their_deals_once(network: Network, tmp_path: Path) -> None:
    async def run(venue: int) -> str:
        whole: list[str | Path] = [sys.executable, EXAMPLES / "venue.py", "--deals", EXAMPLES / "deals.csv"]
        whole += ["--tray", tmp_path / "tray", "--genesis", network.genesis_file, "--day", "2027-01-04"]
        whole += ["--key", network.key_files[venue], "--journal", journal(network, venue)]
        return await asyncio.to_thread(subprocess.check_output, whole, text=True, timeout=120)

    outputs = [*await asyncio.gather(run(0), run(1)), await run(1), await run(0)]
    # The buyer takes its drafts away, and the seller must not say that it was never paid.
    for draft in (tmp_path / "tray").iterdir():
        draft.unlink()
    outputs.append(await run(1))
    for venue in 0, 1:
        journal(network, venue).unlink()
    outputs += await asyncio.gather(run(0), run(1))
    assert len(set(outputs)) == 1, "both have the same receipts, in every run"
    async with Client(network.genesis, min_height=int(outputs[0].split()[-1])) as client:
        moved = [await balance(client, number) - OPENING_BALANCE for number in (20, 1020, 2001, 3001)]
    assert moved == [-9850, 10, -3948, 4]


@pytest.mark.parametrize("cheat", ["withdraws", "hands over rubbish", "reorders a deal that it has paid"])
async def test_the_example_venue_settles_its_day_though_a_buyer(
    network: Network, tmp_path: Path, cheat: str
) -> None:
    """Venue 0 has one deal, in which it sells to venue 1, and then its own cycles."""
    heading, _, row = (EXAMPLES / "deals.csv").read_text().splitlines()
    (deals := tmp_path / "deals.csv").write_text(f"{heading}\n{row}\n")
    theirs, ours = 270104_00341, 270104_00101
    postings = [(2001, -3948), (21, 3948), (1021, -4), (3001, 4)]

    async with Client(network.genesis) as client:
        with (
            Venue(client, network.keys[1], tmp_path / "buyer") as buyer,
            Venue(client, network.keys[0], tmp_path / "lost") as seller,
        ):
            draft = await buyer.draft(theirs, [Settle(postings, ref="X-4712")], {0: ours}, valid_for_s=15)
            if cheat == "withdraws":
                await buyer.withdraw(theirs)
            elif cheat != "hands over rubbish":
                paid = await buyer.draft(1, [Settle(postings, ref="X-4712")], {0: ours}, valid_for_s=600)
                await seller.cosign(ours, paid, longest_s=600)
                assert isinstance(await seller.conclude(ours), Receipt)
                draft = await buyer.draft(2, [Settle(postings[::-1], ref="X-4712")], {0: ours})
    offer = b"rubbish" if cheat == "hands over rubbish" else draft.encode()
    (tmp_path / f"1-{theirs}.draft").write_bytes(offer)

    whole: list[str | Path] = [sys.executable, EXAMPLES / "venue.py", EXAMPLES / "trades.csv"]
    whole += ["--deals", deals, "--tray", tmp_path, "--genesis", network.genesis_file, "--day", "2027-01-04"]
    whole += ["--key", network.key_files[0], "--journal", tmp_path / "journal"]
    done = await asyncio.to_thread(subprocess.run, whole, capture_output=True, text=True, timeout=120)
    assert "reconciled 16 accounts" in done.stdout, done.stderr
    if cheat.startswith("reorders"):
        assert (done.returncode, done.stdout.startswith("deal X-4712: height")) == (0, True)
    else:
        assert (done.returncode, "deal X-4712: it was withdrawn" in done.stderr) == (1, True)


async def test_the_example_seller_takes_no_other_trade_for_its_deal(network: Network, tmp_path: Path) -> None:
    """The deal has settled for 4 bonds. Then the seller's books are changed to 5, under the same number."""
    heading, _, row = (EXAMPLES / "deals.csv").read_text().splitlines()
    (deals := tmp_path / "deals.csv").write_text(f"{heading}\n{row.replace(',4,987', ',5,987')}\n")
    theirs, ours = 270104_00341, 270104_00101
    paid = Settle([(2001, -3948), (21, 3948), (1021, -4), (3001, 4)], ref="X-4712")
    async with Client(network.genesis) as client:
        with open_venue(client, network, 1) as buyer, open_venue(client, network, 0) as seller:
            draft = await buyer.draft(theirs, [paid], {0: ours}, valid_for_s=600)
            await seller.cosign(ours, draft, longest_s=600)
            assert isinstance(await seller.conclude(ours), Receipt)
    (tmp_path / f"1-{theirs}.draft").write_bytes(draft.encode())

    whole: list[str | Path] = [sys.executable, EXAMPLES / "venue.py", "--deals", deals, "--tray", tmp_path]
    whole += ["--genesis", network.genesis_file, "--day", "2027-01-04", "--key", network.key_files[0]]
    for kept in journal(network, 0), tmp_path / "lost":
        done = await asyncio.to_thread(
            subprocess.run, [*whole, "--journal", kept], capture_output=True, text=True, timeout=120
        )
        assert (done.returncode, done.stdout) == (1, "")
        assert "deal X-4712: something else has committed" in done.stderr


async def test_the_example_buyer_takes_no_other_payment_for_its_deal(
    network: Network, tmp_path: Path
) -> None:
    """Nobody signs the draft. Just before the buyer withdraws, its standby pays a cycle under that id."""

    class Overtaken(Venue):
        async def withdraw(self, ended_id: int | str) -> list[Receipt]:
            await standby.settle(ended_id, [Settle({0: -1, 1: 1})])
            return await super().withdraw(ended_id)

    example = runpy.run_path(str(EXAMPLES / "deals.py"))
    example["settle_deal"].__globals__["OPEN_FOR_S"] = 1
    deal = example["Deal"](0, PURCHASE, 1, SALE, trade())
    async with Client(network.genesis) as client:
        with (
            open_venue(client, network, 0) as standby,
            Overtaken(client, network.keys[0], tmp_path / "buyer") as buyer,
            pytest.raises(IdReusedError),
        ):
            await example["settle_deal"](buyer, network.genesis, deal, tmp_path / "tray")


def test_the_example_venue_follows_no_link_that_a_seller_leaves_in_the_tray(tmp_path: Path) -> None:
    (key := tmp_path / "key").write_text("secret")
    for name in "0-1.new", "0-1.draft":
        (tmp_path / name).symlink_to(key)
    hand_over = runpy.run_path(str(EXAMPLES / "deals.py"))["hand_over"]
    hand_over("a draft", tmp_path / "0-1.draft")  # Text has an `encode` too.
    assert (key.read_text(), (tmp_path / "0-1.draft").read_text()) == ("secret", "a draft")
