"""A venue's day on a real, private chain, whose genesis tells of no account: by gateway and in Python."""

import asyncio
import http.client
import json
import subprocess
from typing import Any

import pytest
from tidewater import Client, Draft, Genesis, Key, Ok, Receipt, Settle, Venue

from consortium import PATIENCE_S
from harbour import ASSETS, Harbour

# Venue 0 keeps 0 to 2, and 3000 to 4999. Venue 1 keeps the rest.
RANGES = [(3, 0), (2997, 1), (2000, 0)]
LISTED = ", ".join(f"{{ count = {n}, asset = 0, venue = {venue}, balance = 100 }}" for n, venue in RANGES)


@pytest.fixture
def private(empty: Harbour) -> Harbour:
    chain_id = empty.assemble(f"{ASSETS}accounts = [{LISTED}]", "--private")
    empty.set_up(chain_id, "--accounts", "openings/accounts.csv")
    empty.start()
    return empty


class Gateway:
    def __init__(self, chain: Harbour, venue: int, names: str) -> None:
        (chain.home / f"names-{venue}").write_text(f"account,id,asset\n{names}")
        words = [*chain.desk(venue)[:4], "--listen", "127.0.0.1:0", "--directory", f"names-{venue}"]
        command = [str(chain.program), "gateway", *map(str, words)]
        gateway = subprocess.Popen(command, cwd=chain.home, stdout=subprocess.PIPE, text=True)
        chain.children.append(gateway)
        assert gateway.stdout
        self.address = gateway.stdout.readline().strip().partition("http://")[2]
        self.token = (chain.home / f"journal-{venue}.token").read_text().strip()

    def raw(self, method: str, path: str, body: bytes | None = None) -> bytes:
        connection = http.client.HTTPConnection(self.address, timeout=PATIENCE_S)
        connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
        response = connection.getresponse()
        answer = response.read()
        assert response.status == 200, answer
        return answer

    def ok(self, method: str, path: str, body: bytes | None = None) -> Any:
        return json.loads(self.raw(method, path, body))


def lines(*trades: list[list[Any]]) -> bytes:
    return "".join(f"{json.dumps({'settle': it, 'ref': f'T{n}'})}\n" for n, it in enumerate(trades)).encode()


def test_gateways_net_by_name_co_sign_and_prove_it(private: Harbour) -> None:
    north = Gateway(private, 0, "0,A,USD\n1,B,USD\n3000,C,USD\n")
    south = Gateway(private, 1, "3,D,USD\n")
    ring = lines([["A", "-9.00"], ["B", "9.00"]], [["B", "-8.50"], ["A", "8.50"]], [["C", "-0.10"], [3, 10]])
    assert north.ok("PUT", "/cycles/100?net=true", ring)["failures"] == []

    draft = north.raw("PUT", "/trades/101/draft?cosigners=1:7", lines([["C", "-0.05"], [3, -20], [2, 25]]))
    review = south.ok("POST", "/drafts/review", draft)
    signed = south.raw("PUT", f"/trades/7/signature?agree={review['digest']}", draft)
    north.ok("PUT", "/trades/101", signed)

    accounts = north.ok("GET", "/accounts?numbers=0-3,3000")["accounts"]
    assert {n: it["balance"] for n, it in accounts.items()} == {
        "0": "50",
        "1": "150",
        "2": "125",
        "3000": "85",
    }
    assert [it["delta"] for it in south.ok("GET", "/events?after=0")["events"]] == ["10", "-20"]
    assert [(it["first"], it["last"]) for it in north.ok("GET", "/rights")["accounts"]] == [
        (0, 2),
        (3000, 4999),
    ]
    [receipt] = north.ok("GET", "/cycles/100/receipts")
    (private.home / "receipt.json").write_text(json.dumps(receipt))
    private.run("verify", "receipt.json")

    # A payee proves what it was paid to someone who has no key.
    private.run("history", "export", "history", "--key", "w1/venue.key", "--until", "now")
    end = f"height:{receipt['certified']['header']['height']}"
    opening = ["--accounts", "openings/venue-1.csv"]
    private.run("index", "--venue", 1, *opening, "--history", "history", "--until", end)
    assert private.run("books", "statement", 3)["closing"] == "110"
    assert "110" in private.words("books", "statement", 3, "--camt053", "--smallest-unit")


def test_python_nets_co_signs_and_reads(private: Harbour) -> None:
    genesis = Genesis.load(private.home / "genesis.toml")
    keys = [Key.load(private.home / f"w{n}/venue.key") for n in range(2)]

    async def trade(first: Client, second: Client, north: Venue, south: Venue) -> None:
        netted = await north.net(1, [Settle({0: -900, 1: 900}), Settle({1: -850, 0: 840, 3: 10})])
        assert netted.outcomes == [Ok(), Ok()]
        draft = await north.draft(2, [Settle({3000: -5, 3: -20, 2: 25})], {1: 7}, valid_for_s=600)
        await south.cosign(7, Draft.verify(genesis, draft.encode()), longest_s=900)
        receipt = await south.conclude(7)
        assert isinstance(receipt, Receipt)
        await south.grant_capped(8, 9, account=4, venue=0, room=30)
        await north.settle(3, [Settle({4: -30, 2: 30})])

        read = await first.accounts([0, 2, 3, 3000])
        assert {n: it.balance for n, it in read.accounts.items()} == {0: 40, 2: 155, 3000: 95}
        far_apart = await first.accounts([0, 4999])
        assert {n: it.balance for n, it in far_apart.accounts.items()} == {0: 40, 4999: 100}
        pages = second.statement(1, until=read.header.height)
        assert [it.delta async for _, movements in pages for it in movements] == [10, -20, -30]
        assert [(it.account, it.room) for it in (await south.rights()).limits] == [(4, 0)]

    async def connect() -> None:
        async with Client(genesis, key=keys[0]) as first, Client(genesis, key=keys[1]) as second:
            with (
                Venue(first, keys[0], private.home / "north") as north,
                Venue(second, keys[1], private.home / "south") as south,
            ):
                await trade(first, second, north, south)

    asyncio.run(connect())
