"""The nearest validator lies to North, in the ways of `liar.py`.

On 68054f5 every test here fails but the last, which held then too.
"""

import json
import os
import signal
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from nacl.signing import VerifyKey
from tidewater import Client, Genesis, Venue

from codec import digest, signed_message, unsigned
from workspace import Workspace, venue

PAYMENT = '{"settle": [[0, -9850], [2000, 9850]], "ref": "T-1"}\n'
BALANCE_AFTER = 1_000_000 - 9850


def start_liar(net: Workspace, mode: str) -> str:
    """Returns the option that makes a command talk through the liar."""
    net.write("one.jsonl", PAYMENT)
    program = Path(__file__).with_name("liar.py")
    net.start(sys.executable, program, "genesis.toml", "liar.toml", mode, until_exists="liar.toml")
    return "--genesis liar.toml"


@pytest.fixture(params=["stale", "behind"])
def stale(net: Workspace, request: pytest.FixtureRequest) -> str:
    """North has just paid, and the liar gives answers from before that."""
    through_liar = start_liar(net, request.param)
    net.run(f"submit one.jsonl {venue(0)} --id 0")
    return through_liar


def test_a_statement_has_the_last_payment(net: Workspace, stale: str) -> None:
    *lines, ending = map(json.loads, net.run(f"statement 0 {stale} --json").splitlines())
    assert [line["delta"] for line in lines] == ["-9850"]
    assert ending["movements"] == 1


def test_a_balance_has_the_last_payment(net: Workspace, stale: str) -> None:
    assert int(net.json(f"account 0 {stale}")["account"]["balance"]) == BALANCE_AFTER


def test_a_nonce_that_was_used_is_not_called_unused(net: Workspace, stale: str) -> None:
    assert net.json(f"nonce 0 0 {stale}")["answer"] == "committed"


def test_exported_accounts_have_the_last_payment(net: Workspace, stale: str) -> None:
    assert net.json(f"export-accounts accounts.csv {stale} --validator 0")["transactions"] == 1
    first_account = (net.folder / "accounts.csv").read_text().splitlines()[1]
    assert first_account.startswith(f"0,0,0,{BALANCE_AFTER},")


def test_an_audit_reaches_the_last_payment(net: Workspace, stale: str) -> None:
    assert net.json(f"audit {stale} --validator 0")["transactions"] == 1


def test_books_and_history_until_now_have_the_last_payment(net: Workspace, stale: str) -> None:
    net.run(f"history export history {stale} --until now")
    assert net.json("audit --history history")["transactions"] == 1
    net.run(f"index {stale} --until now")
    assert int(net.json("books balances 0 --at now")["accounts"][0]["balance"]) == BALANCE_AFTER


def test_nothing_is_called_the_present_while_the_chain_is_stalled(net: Workspace) -> None:
    stale = start_liar(net, "stale")
    height = net.json(f"submit one.jsonl {venue(0)} --id 0")["batches"][0]["height"]
    net.run(f"audit --validator 1 --to-height {height}")
    for validator in json.loads((net.folder / "net/localnet.json").read_text())["validators"][2:]:
        os.kill(validator["pid"], signal.SIGKILL)

    with ThreadPoolExecutor() as together:  # Each gives up only after its whole patience.
        account = together.submit(net.json, f"account 0 {stale}")
        commands = (f"statement 0 {stale}", f"export-accounts accounts.csv {stale} --validator 0")
        assert list(together.map(net.error_code, commands)) == ["not_current"] * 2
    assert account.result()["current"] is False
    assert int(account.result()["account"]["balance"]) == BALANCE_AFTER
    assert net.json(f"statement 0 {stale} --until {height}")["movements"] == 1


def test_a_statement_from_beyond_the_present_is_not_called_verified(net: Workspace) -> None:
    assert net.error_code("statement 0 --from 1000000") == "bad_span"


@pytest.mark.anyio
async def test_a_receipt_that_the_command_keeps_is_good_for_python(net: Workspace) -> None:
    through_liar = start_liar(net, "sides")
    ids = range(5)
    for one in ids:
        net.run(f"submit one.jsonl {venue(0)} --id {one} {through_liar}")
    async with Client(net.genesis()) as client:
        with Venue(client, net.key(0), net.folder / "venue-0.journal") as north:
            for one in ids:
                await north.resume(one)


def verified_header(genesis: Genesis, certified: Any) -> bytes:
    """The digest of a header in JSON, whose certificate must be good."""

    def encoded(fields: Any) -> bytes:
        plain = (one for name, one in fields.items() if name != "extension")
        return b"".join(unsigned(one) if isinstance(one, int) else bytes.fromhex(one) for one in plain)

    def digest_of(header: Any) -> bytes:
        return digest("header-10", b"\0" + encoded(header["extension"]) + encoded(header))

    signed = digest_of(certified["header"])
    for descendant in certified["certificate"]["descendants"]:
        assert descendant["previous"] == signed.hex()
        signed = digest_of(descendant)
    signatures = dict(certified["certificate"]["signatures"])
    assert len(signatures) > genesis.max_faulty
    for signer, signature in signatures.items():
        message = signed_message("header", genesis.chain, signed)
        VerifyKey(genesis.validators[signer]).verify(message, bytes.fromhex(signature))
    return digest_of(certified["header"])


def test_damaged_answers_change_no_payment_and_no_book(net: Workspace) -> None:
    through_liar = start_liar(net, "flip")
    for number in range(15):
        report = net.json(f"submit one.jsonl {venue(0)} --id {number} {through_liar}")
    height = report["batches"][0]["height"]

    def books(name: str, options: str) -> list[str]:
        net.run(f"index --books {name} --until {height} {options}")
        with closing(sqlite3.connect(net.folder / name)) as database:
            # Honest validators keep different certificates of one header, so that is checked by itself.
            [(certified,)] = database.execute("SELECT certified FROM last_certified")
            rows = [row for row in database.iterdump() if not row.startswith('INSERT INTO "last_certified"')]
        return [*rows, verified_header(net.genesis(), json.loads(certified)).hex()]

    assert books("honest.db", "") == books("damaged.db", through_liar)
    assert (
        int(net.json("books balances 0 --books damaged.db")["accounts"][0]["balance"])
        == 1_000_000 - 15 * 9850
    )
    assert (net.folder / "liar.lies").read_text()
