"""Against real validators, some of which die."""

import asyncio
import json
import os
import re
import signal
import subprocess
from collections import Counter
from pathlib import Path

import pytest
from keeper import Keeper
from network import OPENING_BALANCE, PROGRAM, Network, Request, intercepted
from proxy import standing_in

from tidewater import (
    Account,
    Batch,
    Client,
    Draw,
    ExpiredError,
    Failed,
    Funder,
    Genesis,
    InvalidError,
    Mandate,
    NonceRead,
    NonceTakenError,
    Noop,
    Ok,
    Open,
    Opened,
    Outcome,
    Receipt,
    Sender,
    Settle,
    Superseded,
    Sweep,
    Swept,
    TooManyRunsError,
    Transaction,
    UnansweredError,
    Venue,
)

pytestmark = pytest.mark.anyio
PAYMENT = Settle({0: -1, 1: 1})


async def balance(client: Client, number: int) -> int:
    account = (await client.account(number)).account
    assert account
    return account.balance


async def test_every_kind_of_transaction_reaches_the_reads_and_the_statement(network: Network) -> None:
    assert network.genesis.chain.hex() == network.description["chain"]
    async with Client(network.genesis) as client:
        ours, theirs = (Sender(client, key) for key in network.keys[:2])
        assert (await client.account(8000)).account is None
        outcomes: list[tuple[Transaction, Outcome]] = [
            (Open(asset=0), Opened(8000)),
            (Funder(8000, source=2), Ok()),
            (Mandate(8000, venue=3, allow=True), Ok()),
            (Settle({8000: -70, 2000: 70}), Ok((Draw(8000, funder=2, amount=70),))),
            (Sweep(3, to=4, keep=1), Swept(OPENING_BALANCE - 1)),
            (Settle({3: -2, 4: 2}), Failed("insufficient_funds", 3)),
            (Settle({2000: -1, 4: 1}), Failed("not_authorised", 2000)),
            (Noop(), Ok()),
        ]
        [receipt] = await ours.settle(ours.sign([tx for tx, _ in outcomes], first_nonce=0))
        assert receipt.result.outcomes == tuple(outcome for _, outcome in outcomes)
        await theirs.settle(theirs.sign([Open(0), Settle({2001: -9, 8000: 5, 8001: 4})], first_nonce=0))

        assert (await client.account(8000)).account == Account(5, asset=0, venue=0, funder=2, mandates=(3,))
        assert await client.lookup(0, 7) == receipt == Receipt.verify(network.genesis, receipt.encoded)
        assert isinstance(await client.lookup(0, 8), NonceRead)
        assert await ours.next_nonce() == 8

    # Each half from a new client, which has nothing but the cursor.
    changes: Counter[int] = Counter()
    cursor = 0
    for until in receipt.header.height, client.height:
        async with Client(network.genesis) as reader:
            async for header, movements in reader.statement(0, after=cursor, until=until):
                assert header.height == cursor + 1
                cursor = header.height
                for movement in movements:
                    changes[movement.account] += movement.delta
    assert changes == {2: -70, 3: 1 - OPENING_BALANCE, 4: OPENING_BALANCE - 1, 8000: 5}


async def test_a_statement_makes_one_read_for_a_page_of_opened_accounts(network: Network) -> None:
    opened = range(8000, 8500)
    async with Client(network.genesis) as client:
        ours, theirs = (Sender(client, key) for key in network.keys[:2])
        await ours.settle(ours.sign([Open(0)] * 250, first_nonce=0))
        await theirs.settle(theirs.sign([Open(0)] * 250, first_nonce=0))
        await ours.settle(ours.sign([Settle({0: -1, account: 1}) for account in opened], first_nonce=250))

    async def reads_of_a_statement() -> list[tuple[str, str]]:
        reads = list[tuple[str, str]]()

        def count_reads(request: Request) -> bytes:
            reads.extend((page, request.api) for page in re.findall(r"/v1/accounts/(\d+)", request.path))
            return request.forward()

        with intercepted(network, count_reads) as genesis:
            async with Client(Genesis.load(genesis)) as reader:
                statement = reader.statement(1, until=client.height)
                credited = [movement.account async for _, movements in statement for movement in movements]
        assert (credited, {page for page, _ in reads}) == (list(opened[250:]), {"8191", "8499"})
        assert len(reads) < len(opened) // 10, reads
        return reads

    # A slow or refused read is repeated, so a busy machine can add to one statement's reads. A
    # second call for a page would ask the same validator again in every statement.
    for _ in range(10):
        reads = await reads_of_a_statement()
        if len(set(reads)) == len(reads):
            return
    pytest.fail(f"each statement asked a validator twice for one page: {reads}")


def test_the_chain_id_covers_a_file_of_accounts_that_is_never_read(tmp_path: Path) -> None:
    def run(arguments: str) -> bytes:
        return subprocess.check_output([PROGRAM, *arguments.split(), "--json"], cwd=tmp_path)

    (tmp_path / "ledger.toml").write_text("venues = 1\nassets = ['USD']")
    (tmp_path / "accounts.csv").write_text("account,asset,venue,balance\n0,0,0,5\n")
    run("keygen validator alder --address 127.0.0.1:7400 --api http://127.0.0.1:7401")
    run("keygen venue north")
    files = "--ledger ledger.toml --accounts accounts.csv alder/validator.toml north/venue.toml"
    assembled = json.loads(run(f"genesis assemble --open --name harbour {files}"))
    (tmp_path / "accounts.csv").unlink()
    assert Genesis.load(tmp_path / "genesis.toml").chain.hex() == assembled["chain_id"]


async def test_a_long_ordered_cycle_commits_in_order_and_once(network: Network) -> None:
    async with Client(network.genesis) as client:
        venue = Sender(client, network.keys[0])
        batches = venue.sign([PAYMENT] * 5000, first_nonce=0, ordered=True)
        receipts = await venue.settle(batches)
        assert [receipt.result.first_position for receipt in receipts] == [0, 1024, 2048, 3072, 4096]
        assert await venue.settle(batches) == receipts
        assert await balance(client, 1) == OPENING_BALANCE + 5000


async def test_an_expired_batch_can_be_renewed_and_a_superseded_one_says_by_what(network: Network) -> None:
    async with Client(network.genesis) as client:
        venue = Sender(client, network.keys[0])
        expired = Batch.sign(network.genesis, network.keys[0], [PAYMENT], first_nonce=0, valid_until_ms=1)
        saved: list[Batch] = []
        with pytest.raises(ExpiredError):
            await venue.settle([expired], save=saved.append)
        [receipt] = await venue.settle([venue.renew(expired)], save=saved.append)
        assert [batch.digest for batch in saved] == [expired.digest, receipt.result.batch]

        with pytest.raises(NonceTakenError) as error:
            await venue.settle(venue.sign([PAYMENT, PAYMENT], first_nonce=0))
        assert error.value.answers == [Superseded(by=receipt)]
        assert await balance(client, 1) == OPENING_BALANCE + 1


async def test_too_many_runs_is_called_by_its_name(network: Network) -> None:
    async with Client(network.genesis) as client:
        patient, hasty = (Sender(client, network.keys[0], lifetime_s=seconds) for seconds in (600, None))
        await patient.settle([patient.sign([Noop()], first_nonce=2 * run)[0] for run in range(4096)])
        saved: list[Batch] = []
        with pytest.raises(TooManyRunsError, match="4,095 gaps"):
            await hasty.settle(hasty.sign([PAYMENT], first_nonce=9000), save=saved.append)
        assert len(saved) == 1

        await patient.settle(patient.sign([Noop()], first_nonce=1))
        await patient.settle(saved)
        assert await balance(client, 1) == OPENING_BALANCE + 1


def test_a_settle_takes_pairs_too() -> None:
    assert Settle([(0, -1), (1, 1)]) == PAYMENT
    for bad in [(0, -1), (0, 1)], [0, 1], None:
        with pytest.raises(InvalidError):
            Settle(bad)  # type: ignore[arg-type]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
async def test_it_carries_on_when_the_validator_that_it_asks_first_stops(
    network: Network, fault: int
) -> None:
    """The others are far away, and it seems healthy even when it has stopped."""

    async def answer(number: int, path: str, body: bytes) -> tuple[int, bytes]:
        if path == "/health":
            await asyncio.sleep(0.1 * bool(number))
        return await keeper.answer(number, path, body)

    keeper, file = Keeper(network.genesis.apis, lambda: True), network.genesis_file.with_name("near.toml")
    async with standing_in(network.genesis_file, file, answer), Client(Genesis.load(file)) as client:
        venue = Sender(client, network.keys[0])
        await venue.settle(venue.sign([PAYMENT], first_nonce=0))
        statement = client.statement(0)
        await anext(statement)

        pid = network.description["validators"][0]["pid"]
        os.kill(pid, fault)
        try:
            [receipt] = await venue.settle(venue.sign([PAYMENT], first_nonce=1))
            assert await balance(client, 1) == OPENING_BALANCE + 2
            nonces = []
            async for header, movements in statement:
                nonces += [movement.nonce for movement in movements]
                if header == receipt.header:
                    break
            assert nonces == [0, 0, 1, 1]
        finally:
            if fault == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("call", ["/v1/batches?hold_ms=0&", "/v1/accounts", "/v1/log"])
async def test_it_carries_on_when_a_validator_stops_as_it_is_asked(
    network: Network, call: str, fault: int
) -> None:
    stopped = list[int]()

    async def answer(number: int, path: str, body: bytes) -> tuple[int, bytes]:
        if path.startswith(call) and not stopped:
            stopped.append(network.description["validators"][number]["pid"])
            os.kill(stopped[0], fault)
        return await keeper.answer(number, path, body)

    keeper, file = Keeper(network.genesis.apis, lambda: True), network.genesis_file.with_name("near.toml")
    try:
        async with standing_in(network.genesis_file, file, answer), Client(Genesis.load(file)) as client:
            venue = Sender(client, network.keys[0])
            [receipt] = await venue.settle(venue.sign([PAYMENT], first_nonce=0))
            assert await balance(client, 1) == OPENING_BALANCE + 1
            statement = client.statement(0, until=receipt.header.height)
            assert [moved.delta async for _, movements in statement for moved in movements] == [-1, 1]
    finally:
        if stopped and fault == signal.SIGSTOP:
            os.kill(stopped[0], signal.SIGCONT)
    assert stopped


async def test_a_stuck_call_loses_patience_though_others_are_paid(network: Network, tmp_path: Path) -> None:
    async def answer(number: int, path: str, body: bytes) -> tuple[int, bytes]:
        if b"censored" in body:
            await asyncio.Event().wait()
        return await keeper.answer(number, path, body)

    keeper, file = Keeper(network.genesis.apis, lambda: True), tmp_path / "censors.toml"
    async with (
        asyncio.timeout(60),
        standing_in(network.genesis_file, file, answer),
        Client(Genesis.load(file), patience_s=10) as client,
    ):
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            stuck = asyncio.ensure_future(venue.settle(0, [Settle({0: -1, 1: 1}, ref="censored")]))
            paid = 0
            while not stuck.done():
                await venue.settle(paid := paid + 1, [PAYMENT])
    assert isinstance(stuck.exception(), UnansweredError)


async def test_without_a_quorum_it_gives_up_and_signs_nothing_new(network: Network) -> None:
    pids = [validator["pid"] for validator in network.description["validators"][:2]]
    saved: list[Batch] = []
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        async with Client(network.genesis, patience_s=3) as client:
            venue = Sender(client, network.keys[0])
            with pytest.raises(UnansweredError, match="may still commit"):
                await venue.settle(venue.sign([PAYMENT], first_nonce=0), save=saved.append)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    assert len(saved) == 1
    assert saved[0].valid_until_ms is None

    async with Client(network.genesis) as client:
        await Sender(client, network.keys[0]).settle(saved)
        assert await balance(client, 1) == OPENING_BALANCE + 1


async def test_reads_say_that_they_are_not_anchored_without_a_quorum(network: Network) -> None:
    for has_quorum in True, False:
        if not has_quorum:
            for validator in network.description["validators"][:2]:
                os.kill(validator["pid"], signal.SIGKILL)
        async with Client(network.genesis) as client:
            headers = [
                (await client.account(0, at_least=0)).header,
                (await client.accounts([0], at_least=0)).header,
                (await client.asset(0, at_least=0)).header,
                (await client.latest_nonces(0)).header,
                (await client.lookup(0, 0, at_least=0)).header,
                (await anext(client.log())).header,
                (await anext(client.statement(0)))[0],
            ]
        assert [header.anchored for header in headers] == [has_quorum] * len(headers)
