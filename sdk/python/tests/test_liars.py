"""Against doctored answers. The first requests get a lie whoever they go to, so no luck avoids it."""

import asyncio
import re
import socket
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import ExitStack, asynccontextmanager, nullcontext, suppress
from dataclasses import replace
from itertools import count
from pathlib import Path

import pytest
from codec import Reader, batches_in, join_frames, split_frames, unsigned
from network import (
    OPENING_BALANCE,
    Doctor,
    Network,
    Request,
    intercepted,
    localnet,
)

from tidewater import (
    Batch,
    Client,
    Genesis,
    Noop,
    NotCurrentError,
    Receipt,
    Sender,
    Settle,
    UnansweredError,
    Venue,
)

pytestmark = pytest.mark.anyio
LIES = 4
numbers = count(0, 2)


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with localnet(tmp_path_factory.mktemp("net")) as network:
        yield network


@asynccontextmanager
async def lied_to(network: Network, lie: Doctor, min_height: int = 0) -> AsyncIterator[Client]:
    requests = count()
    with intercepted(network, lambda r: lie(r) if next(requests) < LIES else r.forward()) as genesis:
        async with Client(Genesis.load(genesis), min_height=min_height) as client:
            yield client
    assert next(requests) > LIES, "a lie was believed"


def payment(network: Network, client: Client) -> tuple[int, Sender, list[Batch]]:
    """One dollar into an account that no other test uses, with that account's number as its nonce."""
    account, venue = next(numbers), Sender(client, network.keys[0])
    return account, venue, venue.sign([Settle({account + 1: -1, account: 1})], first_nonce=account)


async def paid(network: Network) -> tuple[int, Receipt]:
    async with Client(network.genesis) as client:
        account, venue, batches = payment(network, client)
        return account, (await venue.settle(batches))[0]


def flip_a_bit(request: Request) -> bytes:
    response = request.forward()
    return response[:-1] + bytes([response[-1] ^ 1])


def claim_expiry(request: Request) -> bytes:
    """Lets the batch commit, and then offers a true proof of the venue's nonces as a proof of expiry."""
    request.forward()
    read = replace(request, path="/v1/venues/0/nonces", body=b"").forward()
    reader = Reader(read)
    height = reader.certified().height
    return join_frames(b"\0" + reader.since(0), b"\2\0" + unsigned(height) + read[reader.offset :])


SUBMISSION_LIES: dict[str, Doctor] = {
    "a changed receipt": flip_a_bit,
    "a receipt without its header": lambda r: join_frames(*split_frames(r.forward())[1:]),
    "half a response": lambda r: r.forward()[:-9],
    "a false expiry": claim_expiry,
    "a frame of 4 GiB": lambda _: b"\xff" * 64,
    "retry_later": lambda _: join_frames(b"\3\0\2"),
    "a reply to no batch": lambda _: join_frames(b"\3\7\0"),
    "a broken redirect": lambda _: 302,
    "429": lambda _: 429,
    "a false refusal": lambda _: 422,
}


@pytest.mark.parametrize("lie", SUBMISSION_LIES)
async def test_a_payment_is_made_once_despite(network: Network, lie: str) -> None:
    saved: list[Batch] = []
    async with lied_to(network, SUBMISSION_LIES[lie]) as client:
        account, venue, batches = payment(network, client)
        [receipt] = await venue.settle(batches, save=saved.append)
    assert saved == batches
    async with Client(network.genesis, min_height=client.height) as client:
        assert await client.lookup(0, account) == receipt


@pytest.mark.parametrize("by", [Sender, Venue])
async def test_an_old_proof_of_expiry_keeps_no_batch_of_a_slow_clock_out(
    network: Network, tmp_path: Path, set_clock: Callable[[int], None], by: type
) -> None:
    """The first validators to be asked give that proof, whatever the batch."""
    old = Request(network.genesis, network.genesis.apis[0], "/v1/venues/2/nonces?min_height=1", b"").forward()
    then = (reader := Reader(old)).certified()
    async with Client(network.genesis) as client:
        while (now := await client.latest()).timestamp_ms <= then.timestamp_ms:
            pass
    sent: list[Batch] = []

    def doctor(request: Request) -> bytes:
        if not request.body:
            return request.forward(f"{request.path.partition('?')[0]}?min_height={now.height}")
        sent.append(batches_in(request.body)[0])
        if len(sent) > 2:
            return request.forward()
        return join_frames(b"\0" + reader.since(0), b"\2\0" + unsigned(then.height) + old[reader.offset :])

    set_clock(-(10**9))
    with intercepted(network, doctor) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            if by is Sender:
                sender = Sender(client, network.keys[2])
                await sender.settle(sender.sign([Noop()], first_nonce=0))
            else:
                with Venue(client, network.keys[2], tmp_path / "journal") as venue:
                    await venue.settle(1, [Noop()])
    assert len(set(sent)) == 1, "it was signed again"


async def test_a_standby_proposes_what_the_first_validator_sits_on(network: Network) -> None:
    over = threading.Event()
    holds_ms = []

    def sit(request: Request) -> bytes | int:
        holds_ms.append(hold_ms := int(re.findall(r"hold_ms=(\d+)", request.path)[0]))
        if hold_ms < 200:  # All but the last in line.
            over.wait()
            return 503
        return request.forward()

    with intercepted(network, sit) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            _, venue, batches = payment(network, client)
            try:
                await venue.settle(batches)
            finally:
                over.set()
    assert holds_ms.count(0) == 1
    assert len(holds_ms) == 4
    assert sorted(holds_ms)[1] >= 100


@pytest.mark.parametrize("lie", ["a changed proof", "another account", "an earlier height"])
async def test_a_read_is_true_despite(network: Network, lie: str) -> None:
    account = next(numbers) + 2
    stale = Request(
        network.genesis, network.genesis.apis[0], f"/v1/accounts/{account}?min_height=1", b""
    ).forward()
    assert Reader(stale).certified()
    paid_account, receipt = await paid(network)
    assert paid_account == account
    lies: dict[str, Doctor] = {
        "a changed proof": flip_a_bit,
        "another account": lambda r: r.forward(f"/v1/accounts/999?min_height={receipt.header.height}"),
        "an earlier height": lambda _: stale,
    }
    async with lied_to(network, lies[lie], receipt.header.height) as client:
        read = await client.account(account, at_least=0)
    assert read.account
    assert read.account.balance == OPENING_BALANCE + 1


@pytest.mark.parametrize("beside", ["an honest validator that is behind", "a clock that is far behind"])
async def test_the_present_has_the_last_payment_despite_a_stale_liar_and(
    network: Network, beside: str, set_clock: Callable[[int], None]
) -> None:
    """The first case defeats asking f + 1 validators, and the second defeats the timestamp."""
    account = next(numbers) + 2
    paths = ("/v1/headers/latest", f"/v1/accounts/{account}", f"/v1/venues/0/nonces/{account}")
    old = {
        p: Request(network.genesis, network.genesis.apis[0], f"{p}?min_height=1", b"").forward()
        for p in paths
    }
    assert (await paid(network))[0] == account
    most_stale = 2 if beside == "an honest validator that is behind" else 1
    if most_stale == 1:
        set_clock(-(10**9))
    # The stale ones are whichever are asked first, and they answer sooner than the rest.
    asked: dict[str, None] = {}

    def doctor(request: Request) -> bytes:
        asked.setdefault(request.api)
        if request.api in list(asked)[:most_stale]:
            return old[request.path.partition("?")[0]]
        time.sleep(0.1)
        return request.forward()

    with intercepted(network, doctor) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            read = await client.account(account)
        asked.clear()
        async with Client(Genesis.load(genesis)) as client:
            assert isinstance(await client.lookup(0, account), Receipt)
    assert read.account
    assert read.account.balance == OPENING_BALANCE + 1


@pytest.mark.parametrize("other", ["the last payment's", "an unused one"])
async def test_a_lookup_is_not_answered_by_another_nonce(network: Network, other: str) -> None:
    (earlier, _), (nonce, receipt) = await paid(network), await paid(network)
    path = f"/v1/venues/0/nonces/{nonce + 1 if other == 'an unused one' else earlier}"
    async with lied_to(network, lambda r: r.forward(path), receipt.header.height) as client:
        assert await client.lookup(0, nonce) == receipt


@pytest.mark.parametrize("lie", ["a skipped height", "a repeated height", "a hidden batch", "no news"])
async def test_a_statement_is_whole_despite(network: Network, lie: str) -> None:
    account, receipt = await paid(network)
    height = receipt.header.height

    def hide_the_batch(request: Request) -> bytes:
        reader = Reader(split_frames(request.forward())[0])
        reader.certified()
        reader.sized()
        return join_frames(reader.since(0) + b"\0\0")

    lies: dict[str, Doctor] = {
        "a skipped height": lambda r: r.forward(f"/v1/log?from_height={height + 1}&limit=1&wait_ms=5000"),
        "a repeated height": lambda r: r.forward(f"/v1/log?from_height={height - 1}&limit=2"),
        "a hidden batch": hide_the_batch,
        "no news": lambda _: b"",
    }
    async with lied_to(network, lies[lie]) as client:
        [(_, movements)] = [line async for line in client.statement(0, after=height - 1, until=height)]
    assert [(movement.account, movement.delta) for movement in movements] == [(account + 1, -1), (account, 1)]


async def test_when_everyone_lies_the_error_says_how(network: Network) -> None:
    with intercepted(network, lambda _: (429, b'{"code":"retry_later","message":"too busy"}')) as genesis:
        async with Client(Genesis.load(genesis), patience_s=2) as client:
            with pytest.raises(UnansweredError, match="too busy"):
                await client.latest()


@pytest.mark.parametrize("lagging", [2, 4])
async def test_a_lost_journal_on_a_slow_clock_pays_nothing_again_though_validators_lag(
    network: Network, tmp_path: Path, set_clock: Callable[[int], None], lagging: int
) -> None:
    """The nearest two, or all four, tell of the chain as it was 30 s ago. The clock agrees."""
    lag_s, key = 30, network.keys[1]
    rent = [Settle({2000: -1, 2000 + lagging: 1})]
    paths, source = ("/v1/headers/latest", "/v1/venues/1/nonces"), network.genesis.apis[0]
    past: list[tuple[float, dict[str, bytes]]] = []
    asked: dict[str, None] = {}

    async def remember() -> None:
        while True:
            requests = {path: Request(network.genesis, source, f"{path}?min_height=1", b"") for path in paths}
            answers = {path: await asyncio.to_thread(one.forward) for path, one in requests.items()}
            past.append((time.monotonic(), answers))
            await asyncio.sleep(0.1)

    def doctor(request: Request) -> bytes | int:
        path, _, query = request.path.partition("?")
        asked.setdefault(request.api)
        if request.api not in list(asked)[:lagging]:
            time.sleep(1)
            return request.forward()
        if path not in paths:
            return request.forward()
        for _ in range(10):
            then = next(answers for at, answers in reversed(past) if at <= time.monotonic() - lag_s)
            height = Reader(then[path]).certified().height
            if height >= int(query.removeprefix("min_height=")):
                return then[path]
            time.sleep(0.1)
        return 503

    remembering = asyncio.create_task(remember())
    await asyncio.sleep(lag_s + 2)
    async with Client(network.genesis) as client:
        with Venue(client, key, tmp_path / "lost") as venue:
            receipts = await venue.settle(lagging, rent)
    set_clock(-lag_s - 5)
    with intercepted(network, doctor) as genesis:
        async with Client(Genesis.load(genesis)) as client:
            with Venue(client, key, tmp_path / "new") as venue:
                assert await venue.settle(lagging, rent) == receipts
    remembering.cancel()
    async with Client(network.genesis, min_height=client.height) as client:
        account = (await client.account(2000 + lagging)).account
    assert account
    assert account.balance == OPENING_BALANCE + 1


@pytest.mark.parametrize("by", [Sender, Venue])
async def test_a_call_that_gets_nowhere_loses_patience_beside_a_reader(
    network: Network, tmp_path: Path, by: type
) -> None:
    async def read() -> None:
        while True:
            with suppress(NotCurrentError, UnansweredError):
                await client.latest()

    with intercepted(network, lambda r: 503 if r.body else r.forward()) as genesis:
        async with Client(Genesis.load(genesis), patience_s=3) as client, asyncio.timeout(60):
            reader = asyncio.create_task(read())
            sender = Sender(client, network.keys[3])
            with Venue(client, network.keys[3], tmp_path / "journal") as venue:
                batches = sender.sign([Noop()], first_nonce=0)
                with pytest.raises(UnansweredError):
                    await (venue.settle(1, [Noop()]) if by is Venue else sender.settle(batches))
            reader.cancel()


async def test_no_answer_without_a_mark_rests_on_one_validator(network: Network, tmp_path: Path) -> None:
    """That one may have missed a hand-over."""
    lone = network.genesis_file.read_text()
    with ExitStack() as ports:
        for api in network.genesis.apis[1:]:
            (closed := ports.enter_context(socket.socket())).bind(("127.0.0.1", 0))
            lone = lone.replace(api, f"http://127.0.0.1:{closed.getsockname()[1]}")
        (tmp_path / "lone.toml").write_text(lone)
        for file in network.genesis_file, tmp_path / "lone.toml":
            async with Client(Genesis.load(file)) as client:
                with Venue(client, network.keys[1], tmp_path / "journal") as venue:
                    for call in venue.withdraw(100), venue.grant_capped(101, 102, 2100, 0, room=1):
                        with pytest.raises(UnansweredError) if file.stem == "lone" else nullcontext():
                            await call
