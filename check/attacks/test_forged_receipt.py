"""North pays 1, and shows South a doctored receipt for 985,000.

On 68054f5 every test here fails but the first, which held then too.
"""

import copy
import json
from collections.abc import Iterator
from typing import Any

import pytest

from workspace import Workspace, venue

LIE = [{"settle": [[0, "-985000"], [2000, "985000"]], "ref": "T-4711"}]

# One transaction of every kind, with outcomes of every shape. Venue 0 keeps accounts 0 to 1999.
EVERY_KIND = [
    {"funder": {"account": 1, "from": 0}},
    {"sweep": {"from": 1, "to": 0, "keep": 3}},
    {"settle": [[1, -5], [2000, 5]], "ref": "draws"},
    {"settle": [[2000, -5], [1, 5]], "ref": "fails"},
    {"open": {"asset": 0}},
    {"mandate": {"account": 0, "venue": 1, "allow": True}},
    {"cap": {"account": 0, "venue": 1}},
    {"room": {"meter": 0, "set": 7}},
    {"restrict": {"account": 2, "to": "debits"}},
    {"noop": {}},
]


@pytest.fixture
def receipt(net: Workspace) -> Any:
    net.write("one.jsonl", '{"settle": [[0, -1], [2000, 1]], "ref": "T-1"}\n')
    net.run(f"submit one.jsonl {venue(0)} --id 1 --receipts receipts")
    [file] = (net.folder / "receipts").iterdir()
    net.run(f"verify {file}")
    return json.loads(file.read_text())


@pytest.fixture
def rich_receipt(net: Workspace) -> Any:
    net.write("all.jsonl", "\n".join(map(json.dumps, EVERY_KIND)))
    net.run(f"submit all.jsonl {venue(0)} --id 0 --receipts .")
    net.run("verify 0-0.json")
    return json.loads((net.folder / "0-0.json").read_text())


def refusal(net: Workspace, forged: Any) -> str:
    net.write("forged.json", forged if isinstance(forged, str) else json.dumps(forged))
    return net.error_code("verify forged.json")


def with_the_lie(receipt: Any) -> Any:
    return receipt | {"batch": receipt["batch"] | {"txs": LIE}}


def objects(value: Any) -> Iterator[dict[str, Any]]:
    """Every object in a JSON value, at any depth."""
    if isinstance(value, dict):
        yield value
        value = list(value.values())
    for inner in value if isinstance(value, list) else []:
        yield from objects(inner)


def with_one_change(value: Any) -> Iterator[Any]:
    """Each copy of a JSON value that has one number, flag or text changed, or one item repeated."""
    if isinstance(value, dict):
        for key, inner in value.items():
            yield from (value | {key: changed} for changed in with_one_change(inner))
    elif isinstance(value, list):
        for at, inner in enumerate(value):
            yield from ([*value[:at], changed, *value[at + 1 :]] for changed in with_one_change(inner))
            yield [*value, inner]
    elif isinstance(value, str):
        yield value[:-1] + ("2" if value.endswith("1") else "1")
    elif isinstance(value, bool):
        yield not value
    else:
        yield (value or 0) + 1


def test_a_receipt_with_other_transactions_is_refused(net: Workspace, receipt: Any) -> None:
    assert refusal(net, with_the_lie(receipt)) == "false_receipt"


def test_a_lie_beside_a_true_receipt_is_refused(net: Workspace, receipt: Any) -> None:
    bare = {key: value for key, value in receipt.items() if key != "batch"}
    for truth in (receipt, bare):
        reply = {"final": {"committed": truth}}
        for wrapped in ({"committed": truth}, reply, {"replies": [reply]}):
            assert refusal(net, wrapped | with_the_lie(receipt)) == "unreadable_file"


def test_no_value_in_a_receipt_can_be_changed(net: Workspace, rich_receipt: Any) -> None:
    for forged in with_one_change(rich_receipt):
        assert refusal(net, forged) in ("false_receipt", "unreadable_file")


def test_an_unknown_key_is_refused_at_any_depth(net: Workspace, rich_receipt: Any) -> None:
    for place in range(len(list(objects(rich_receipt)))):
        forged = copy.deepcopy(rich_receipt)
        list(objects(forged))[place]["paid"] = LIE
        assert refusal(net, forged) == "unreadable_file"


def test_a_repeated_key_is_refused_at_any_depth(net: Workspace, rich_receipt: Any) -> None:
    """Some readers of JSON take the first of two keys, and others the last."""
    text = json.dumps(rich_receipt)
    for one in objects(rich_receipt):
        for key, value in one.items():
            entry = json.dumps({key: value})[1:-1]
            assert refusal(net, text.replace(entry, f"{entry}, {entry}", 1)) == "unreadable_file"


def test_a_batch_with_a_false_signature_is_refused(net: Workspace, receipt: Any) -> None:
    receipt["batch"]["signature"] = "00" * 64
    assert refusal(net, receipt) == "false_receipt"


def test_what_was_paid_is_shown(net: Workspace, receipt: Any) -> None:
    net.write("true.json", json.dumps(receipt))
    assert net.json("verify true.json")["transactions"] == receipt["batch"]["txs"]
    text = net.run("verify true.json")
    assert "T-1" in text
    assert "account 2000: +1 USD" in text


def test_a_receipt_without_its_batch_says_that_it_shows_no_payment(net: Workspace, receipt: Any) -> None:
    del receipt["batch"]
    net.write("bare.json", json.dumps(receipt))
    assert net.json("verify bare.json")["transactions"] is None
    assert "does NOT show what was paid" in net.run("verify bare.json")
