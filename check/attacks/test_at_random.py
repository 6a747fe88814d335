"""Attacks that are drawn at random: on caps, on what `confirm` shows, on the books, and on files.

None of them has ever worked. `SEED` in the environment draws others.
"""

import asyncio
import json
import os
import random
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

import pytest
from tidewater import (
    Batch,
    Client,
    Draft,
    Failed,
    Funder,
    Mandate,
    Receipt,
    Sender,
    Settle,
    Sweep,
    Transaction,
    Venue,
)

from test_ceremony import confirm_accounts, members
from workspace import Workspace, venue

__all__ = ["members"]
pytestmark = pytest.mark.anyio
SEED = int(os.environ.get("SEED", "1"))
OPENING, ROOM = 10_000, 50
# Venue n keeps the accounts 3n to 3n + 2.
LEDGER = 'venues = 3\nassets = ["USD"]\naccounts = [{}]\n'.format(
    ", ".join(f"{{ count = 3, asset = 0, venue = {n}, balance = {OPENING * (n == 0)} }}" for n in range(3))
)


def hostile(draw: random.Random, accounts: int) -> Transaction:
    """Small amounts among few accounts, so that draws, credits and refusals all occur."""
    first, second, *rest = draw.sample(range(accounts), draw.randint(2, 5))
    deltas = [draw.choice([-1, 1]) * draw.randint(1, 60) for _ in [second, *rest]]
    settle = Settle(zip([first, second, *rest], [-sum(deltas) or 1, *deltas], strict=True), ref="=T;1")
    others = Sweep(first, second, draw.choice([0, OPENING - 40])), Funder(first, second)
    return draw.choice([settle] * 5 + [*others, Mandate(first, draw.randint(1, 2), draw.random() < 0.7)])


async def test_two_venues_together_cannot_pass_their_caps_and_the_books_follow_them(
    workspace: Workspace,
) -> None:
    """Each has a capped mandate on accounts 0 and 1. Account 2 has none. Their nonces pass 2^62."""
    workspace.start_network(LEDGER)
    draw, moved = random.Random(SEED), 0
    async with Client(workspace.genesis()) as client:
        with Venue(client, workspace.key(0), workspace.folder / "journal") as keeper:
            grants = (
                keeper.grant_capped(4 * a + 2 * v, 4 * a + 2 * v + 1, a, v, room=ROOM)
                for a in (0, 1)
                for v in (1, 2)
            )
            await asyncio.gather(*grants)
        senders = {number: Sender(client, workspace.key(number)) for number in (1, 2)}

        def batch(nonce: int, time_ms: int) -> Batch:
            signer, cycle = draw.randint(1, 2), [hostile(draw, 13) for _ in range(50)]
            if draw.random() < 0.8:
                return senders[signer].sign(cycle, first_nonce=nonce)[0]
            terms = {"first_nonce": nonce, "valid_for_s": 100, "chain_time_ms": time_ms}
            return senders[3 - signer].cosign(senders[signer].draft(cycle, [3 - signer], **terms))

        for step in range(30):
            time_ms = (await client.latest_nonces(0)).header.timestamp_ms
            nonces = (2**62 - 3000 + 1000 * step + 50 * place for place in range(20))
            answers = await client.submit([batch(nonce, time_ms) for nonce in nonces])
            results = [answer.result for answer in answers if isinstance(answer, Receipt)]
            moved += sum(not isinstance(one, Failed) for result in results for one in result.outcomes)
            reads = await asyncio.gather(*(client.account(n, at_least=client.height) for n in range(9)))
            balances = [read.account.balance for read in reads if read.account]
            assert min(balances[:2]) >= OPENING - 2 * ROOM
            assert balances[2] >= OPENING
    assert moved > 1000

    workspace.run("index --until now --books all.db --period-rows 500")
    workspace.run("index --until now --books own.db --venue 0")
    for account, balance in enumerate(balances):
        for books in ["all.db"] + ["own.db"] * (account < 3):
            statement = json.loads(workspace.run(f"books statement {account} --books {books} --json"))
            assert int(statement["closing"]) == balance
            assert all(int(line["nonce"]) > 2**61 for line in statement["lines"])
    workspace.run("audit --validator 0")


def takers(accounts: Sequence[dict[str, Any]], target: int) -> Iterator[int]:
    """By docs/reference/ledger.md, the venues whose signature alone can lower an account's balance."""
    for number, one in enumerate(accounts):
        draws = one["funder"] == target and one["venue"] in accounts[target]["debtors"]
        if number == target or draws:
            yield from one["debtors"]


def test_confirm_names_every_venue_that_can_take_from_north(members: Workspace) -> None:
    draw = random.Random(SEED)
    for _ in range(60):
        accounts, lines = [], {}
        for number in range(6):
            keeper, mandates = draw.randrange(3), [n for n in range(3) if draw.random() < 0.2]
            funder = draw.choice(["", draw.choice([n for n in range(6) if n != number])])
            accounts.append({"venue": keeper, "funder": funder, "debtors": {keeper, *mandates}})
            lines[number] = f"{number},0,{keeper},100,{funder},{' '.join(map(str, mandates))},,,"
        (members.folder / "genesis.toml").unlink(missing_ok=True)
        rights = confirm_accounts(members, lines)[1]["rights_of_others"]
        real = (one for one in rights if not one["kind"].startswith("idle"))
        shown = {(n, one["venue"]) for one in real for a, b in one["accounts"] for n in range(a, b + 1)}
        ours = (number for number, one in enumerate(accounts) if one["venue"] == 0)
        assert shown == {(number, taker) for number in ours for taker in takers(accounts, number) if taker}


def damaged(draw: random.Random, whole: bytes) -> bytes:
    """One byte is changed, added or taken out. A digit stays a digit, so that JSON mostly stays JSON."""
    at = draw.randrange(len(whole))
    other = draw.choice(b"0123456789") if whole[at : at + 1].isalnum() else whole[at] ^ 1 << draw.randrange(8)
    return whole[:at] + draw.choice([bytes([other])] * 4 + [bytes([other, whole[at]]), b""]) + whole[at + 1 :]


def test_a_draft_whose_proof_is_given_to_a_neighbouring_account_is_refused(net: Workspace) -> None:
    net.write("trade.jsonl", '{"settle": [[0, -985], [2000, 985]]}')
    net.run(f"cosign draft trade.jsonl --cosigner 1:0 --out first.draft {venue(0)} --id 0")
    draft = Draft.verify(net.genesis(), (file := net.folder / "first.draft").read_bytes())
    file.write_bytes(replace(draft, reads=(draft.reads[0], (2001, draft.reads[1][1]))).encode())
    assert net.error_code("cosign review first.draft --venue 1") == "bad_draft"


@pytest.mark.parametrize(
    ("file", "command"),
    [("receipts/0-0.json", "verify"), ("signed.draft", "cosign review --venue 1")],
    ids=["a receipt", "a draft"],
)
def test_a_changed_file_is_refused_or_says_what_it_said(net: Workspace, file: str, command: str) -> None:
    net.write("trade.jsonl", '{"settle": [[0, -985], [2000, 985]], "ref": "T-4711"}')
    drafting = f"cosign draft trade.jsonl --cosigner 1:0 --valid-for 300 --out first.draft {venue(0)} --id 0"
    signing = f"--agree {net.json(drafting)['digest']} --max-valid-for 300 --out signed.draft"
    net.run(f"cosign sign first.draft {signing} {venue(1)} --id 0")
    net.run(f"cosign settle {venue(1)} --id 0 --receipts receipts")
    whole, truth, draw = (net.folder / file).read_bytes(), net.run(f"{command} {file}"), random.Random(SEED)

    def attempt(number: int, changed: bytes) -> None:
        (path := net.folder / f"changed-{number}").write_bytes(changed)
        done = subprocess.run(["tidewater", *command.split(), path], cwd=net.folder, capture_output=True)
        assert done.returncode == 1 or done.stdout.decode() == truth, (path, done)
        path.unlink()

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(attempt, range(1500), [damaged(draw, whole) for _ in range(1500)]))
