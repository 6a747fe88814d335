"""North loses its journal, mistypes its path, or restores an old copy, and then repeats an id.

At 68054f5 each of these paid twice, or left a person to work out from a statement what to pay again.
"""

import asyncio
import json
from pathlib import Path

import pytest
from tidewater import Client, Expired, Sender, Superseded

from desk import Desk, offer, payment
from workspace import Workspace, venue

# North keeps dollars in account 0 and bonds in 3. South keeps 1 and 4, and West keeps 2.
LEDGER = """venues = 3
assets = ["USD", "GILT"]
accounts = [
  { count = 1, asset = 0, venue = 0, balance = 1000 },
  { count = 1, asset = 0, venue = 1, balance = 1000 },
  { count = 1, asset = 0, venue = 2, balance = 1000 },
  { count = 1, asset = 1, venue = 0, balance = 100 },
  { count = 1, asset = 1, venue = 1, balance = 0 },
]
"""
NORTH, SOUTH = venue(0), venue(1)
MISTYPED = NORTH.replace("venue-0.journal", "veune-0.journal")
SALE = '{"settle": [[3, -10], [4, 10]], "ref": "T-1"}\n'


@pytest.fixture
def net(workspace: Workspace) -> Workspace:
    workspace.start_network(LEDGER)
    workspace.write("sale.jsonl", SALE)
    workspace.write("noop.jsonl", '{"noop": {}}\n')
    return workspace


def journal(net: Workspace) -> Path:
    return net.folder / "venue-0.journal"


def balance(net: Workspace, account: int) -> int:
    return int(net.json(f"account {account}")["account"]["balance"])


def answer(net: Workspace, line: str) -> str:
    return json.loads(net.attempt(f"{line} --json").stdout)["answer"]


def signing(net: Workspace, draft: str, cosigner: int) -> str:
    digest = net.json(f"cosign review {draft} --venue {cosigner}")["digest"]
    return f"cosign sign {draft} --agree {digest} --out signed-{draft} --max-valid-for 600"


def test_a_mistyped_journal_pays_nothing_again(net: Workspace) -> None:
    paid = net.json(f"submit sale.jsonl {NORTH} --id 1")
    again = net.json(f"submit sale.jsonl {MISTYPED} --id 1")
    assert (again["run"], again["batches"], balance(net, 3)) == ("repeated", paid["batches"], 90)


def test_a_key_that_has_only_cosigned_is_not_paid_twice_either(net: Workspace) -> None:
    machines = {"first": NORTH, "second": MISTYPED}
    for number, (name, north) in enumerate(machines.items()):
        net.run(f"cosign draft sale.jsonl --cosigner 0:7 --valid-for 300 --out {name} {SOUTH} --id {number}")
        net.run(f"{signing(net, name, 0)} {north} --id 7")
    first, second = (net.json(f"cosign settle {north} --id 7") for north in machines.values())
    assert (first["batch"], balance(net, 3)) == (second["batch"], 90)
    assert answer(net, f"cosign settle signed-second {SOUTH} --id 1") == "superseded"


@pytest.mark.parametrize("role", ["drafter", "cosigner"])
def test_an_old_copy_has_forgotten_a_signature_that_was_never_sent(net: Workspace, role: str) -> None:
    """South is hostile, and has a journal and an id of its own for each draft."""

    def sign(name: str, south: str) -> None:
        drafting = f"cosign draft sale.jsonl --valid-for 300 --out {name}"
        if role == "drafter":
            net.run(f"{drafting} --cosigner 1:{south} {NORTH} --id 7")
            net.run(f"{signing(net, name, 1)} {SOUTH}{south} --id {south}")
        else:
            net.run(f"{drafting} --cosigner 0:7 {SOUTH}{south} --id {south}")
            net.run(f"{signing(net, name, 0)} {NORTH} --id 7")

    net.run(f"submit noop.jsonl {NORTH} --id 6")
    backup = journal(net).read_bytes()
    sign("first", "1")
    journal(net).write_bytes(backup)
    sign("second", "2")
    assert answer(net, f"cosign settle signed-first {SOUTH}1 --id 1") == "committed"
    assert answer(net, f"cosign settle signed-second {SOUTH}2 --id 2") == "superseded"
    assert (answer(net, f"cosign settle {NORTH} --id 7"), balance(net, 3)) == ("committed", 90)


@pytest.mark.parametrize("role", ["drafter", "cosigner"])
@pytest.mark.anyio
async def test_a_venue_with_no_journal_can_end_every_trade_that_it_signed(
    workspace: Workspace, role: str
) -> None:
    """Venue 3 keeps each signed trade for later."""

    async def play(desk: Desk) -> tuple[int, type, int]:
        trade = [payment(desk.number, 1)]
        if role == "drafter":
            with desk.open("lost") as venue:
                kept = rogue.cosign((await venue.draft(7, trade, {3: desk.number}, valid_for_s=10)).batch)
        else:
            kept = await desk.sign(
                "lost", 7, await offer(client, rogue, trade, {desk.number: 7}, desk.number, 10)
            )
        paid = await desk.withdraw("new", 7)
        return paid, type((await client.submit([kept]))[0]), await desk.paid()

    workspace.start_network()
    async with Client(workspace.genesis()) as client:
        rogue = Sender(client, workspace.key(3))
        told = await asyncio.gather(*(play(Desk(workspace, client, number)) for number in (0, 1)))
    assert told == [(0, Superseded if role == "drafter" else Expired, 0)] * 2


def test_a_payment_by_mandate_is_found_though_it_is_on_no_statement_of_its_signer(net: Workspace) -> None:
    net.write("mandate.jsonl", '{"mandate": {"account": 1, "venue": 0, "allow": true}}\n')
    net.run(f"submit mandate.jsonl {SOUTH} --id 1")
    net.write("pay.jsonl", '{"settle": [[1, -77], [2, 77]], "ref": "BY-MANDATE"}\n')
    paid = net.json(f"submit pay.jsonl {NORTH} --id 270104_00001")
    journal(net).unlink()

    again = net.json(f"submit pay.jsonl {NORTH} --id 270104_00001")
    assert (again["run"], again["batches"], balance(net, 2)) == ("repeated", paid["batches"], 1077)
    assert net.error_code(f"submit sale.jsonl {NORTH} --id 270104_00001") == "id_reused"


def test_a_draft_that_outlives_the_journal_is_not_paid_beside_its_replacement(net: Workspace) -> None:
    net.run(f"cosign draft sale.jsonl --cosigner 1:1 {NORTH} --id 7 --valid-for 300 --out first")
    net.run(f"submit noop.jsonl {NORTH} --id 8")
    journal(net).unlink()

    net.run(f"cosign draft sale.jsonl --cosigner 1:2 {NORTH} --id 7 --valid-for 300 --out second")
    # South is hostile, and tries both drafts under ids of their own. The old one goes first.
    for number, name, told in (1, "first", "committed"), (2, "second", "superseded"):
        net.run(f"{signing(net, name, 1)} {SOUTH} --id {number}")
        assert answer(net, f"cosign settle {SOUTH} --id {number}") == told
    assert (answer(net, f"cosign settle {NORTH} --id 7"), balance(net, 3)) == ("committed", 90)
