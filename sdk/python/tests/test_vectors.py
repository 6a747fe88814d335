"""Values cross between Python and the library unchanged, by the vectors that the library's tests share."""

import json
import pickle
import traceback
from collections.abc import Callable, Iterable
from dataclasses import replace
from decimal import Decimal
from functools import partial
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

import pytest

from tidewater import (
    AddRoom,
    Batch,
    Cap,
    Draw,
    Failed,
    Funder,
    Genesis,
    InvalidError,
    Key,
    Mandate,
    Metered,
    Noop,
    Ok,
    Open,
    Opened,
    Other,
    Part,
    Receipt,
    Record,
    Restrict,
    RoomChanged,
    SetRoom,
    Settle,
    Sweep,
    Swept,
    Transaction,
)

GENESIS, BATCHES, HEADERS, RECEIPTS = (
    json.loads((Path(__file__).parents[3] / "vectors" / f"{name}.json").read_text())
    for name in ("genesis", "batches", "headers", "receipts")
)
unhex = bytes.fromhex


def toml_of(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{name} = {toml_of(one)}" for name, one in value.items()) + "}"
    return f"[{', '.join(map(toml_of, value))}]" if isinstance(value, list) else json.dumps(value)


def genesis_of(fields: Any) -> Genesis:
    with NamedTemporaryFile("w") as file:
        for name, value in fields.items():
            print(name, "=", toml_of(value), file=file, flush=True)
        return Genesis.load(file.name)


genesis = genesis_of(GENESIS["genesis"])
key = Key(unhex(GENESIS["venue_seeds"][1]))


def cases(vectors: list[Any]) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("case", vectors, ids=lambda case: case.get("why"))


def transaction_of(fields: Any) -> Transaction:
    match fields:
        case {"ref": ref, **rest}:
            return replace(transaction_of(rest), ref=ref)
        case {"settle": postings}:
            return Settle({account: int(delta) for account, delta in postings})
        case {"sweep": {"from": source, "to": to, "keep": keep}}:
            return Sweep(source, to, int(keep))
        case {"open": {"asset": asset}}:
            return Open(asset)
        case {"mandate": mandate}:
            return Mandate(**mandate)
        case {"funder": {"account": account, "from": source}}:
            return Funder(account, source)
        case {"cap": cap}:
            return Cap(**cap)
        case {"room": {"meter": meter, "set": room}}:
            return SetRoom(meter, int(room))
        case {"room": {"meter": meter, "add": delta}}:
            return AddRoom(meter, int(delta))
        case {"restrict": restrict}:
            return Restrict(**restrict)
    assert fields == {"noop": {}}
    return Noop()


def test_the_chain_id() -> None:
    assert genesis.chain.hex() == GENESIS["chain_id"]


def test_decimals_put_the_point_in() -> None:
    assert [str(genesis.decimal(asset, -1250)) for asset in (0, 1)] == ["-12.50", "-1250"]


@cases(BATCHES["valid"])
def test_a_batch_is_signed_to_the_same_bytes(case: Any) -> None:
    fields, part = case["json"], case["json"].get("part")
    setbacks, ms = fields.get("deadline", (0, None))
    batch = Batch.sign(
        genesis,
        key,
        [transaction_of(tx) for tx in fields["txs"]],
        first_nonce=int(fields["first_nonce"]),
        valid_until_ms=ms,
        setbacks=setbacks,
        signing=fields.get("signing", 0),
        after=fields["after"] and int(fields["after"]),
        cosigners=fields.get("cosigners", ()),
        part=part and Part(unhex(part["cycle"]), part["spare"], tuple(part["numbers"])),
    )
    for cosigner, signature in zip(batch.cosigners, fields.get("cosignatures", ()), strict=True):
        batch = batch.with_signature(cosigner, unhex(signature))
    batch.check(genesis)
    assert (batch.encoded.hex(), batch.digest.hex()) == (case["bytes"], case["digest"])
    assert batch.transactions == tuple(map(transaction_of, fields["txs"]))
    assert sign(fields["txs"]) == sign(map(Other, fields["txs"])) == sign(batch.transactions)


def sign(transactions: Iterable[Any]) -> Batch:
    return Batch.sign(genesis, key, transactions, first_nonce=0, valid_until_ms=0)


@cases(BATCHES["invalid"])
def test_a_bad_batch_is_refused(case: Any) -> None:
    with pytest.raises(InvalidError):
        Batch.decode(unhex(case["bytes"])).check(genesis)


@pytest.mark.parametrize(
    "transaction",
    [
        Settle({1: -1}),
        Settle({1: -(2**63), 2: 1}),
        Settle({2**32: -1, 2: 1}),
        Settle({1: -1.0, 2: 1.0}),  # type: ignore[arg-type]
        Settle({1: Decimal(-1), 2: Decimal(1)}),  # type: ignore[arg-type]
        Settle({1: -1, 2: 1}, ref="é"),
        {"noop": {}, "rfe": "T-1"},
        {"borrow": {}},
        "noop",
        None,
        Restrict(1, "some"),  # type: ignore[arg-type]
        Sweep(1, 1),
        Sweep(1, 2, -1),
        Noop(ref=""),
        Noop(ref="é"),
        Noop(ref="x" * 65),
    ],
)
def test_a_malformed_transaction_is_not_signed(transaction: Transaction) -> None:
    with pytest.raises(InvalidError):
        sign([Noop(), transaction])


def test_receipts() -> None:
    receipts = [Receipt.verify(genesis, unhex(case["bytes"])) for case in RECEIPTS["receipts"]]
    assert [receipt.result.outcomes for receipt in receipts] == [
        (Ok(), Ok((Draw(account=2, funder=0, amount=200),)), Swept(900), Opened(601), Ok(), Ok(), Ok(), Ok()),
        (Failed("insufficient_funds", 8), Failed("unknown_account", 2**32 - 1), Failed("unbalanced")),
        (Ok(),),
        (
            Metered(602),
            RoomChanged(500),
            RoomChanged(-100),
            Ok(),
            Failed("restricted", 6),
            Failed("over_limit", 602),
            Failed("not_authorised", 0),
        ),
        (Ok(),),
        (Ok(),),
    ]


def test_a_record_gives_movements_for_what_succeeded() -> None:
    record = Record.verify(genesis, unhex(HEADERS["height_record"]))
    assert [(m.position, m.account, m.delta, m.cause) for m in record.movements()] == [
        (0, 1, -500, "settle"),
        (0, 0, 500, "settle"),
        (1, 2, -1200, "settle"),
        (1, 3, 1200, "settle"),
        (1, 301, 7, "settle"),
        (1, 302, -7, "settle"),
        (1, 0, -200, "draw"),
        (1, 2, 200, "draw"),
        (2, 4, -900, "sweep"),
        (2, 5, 900, "sweep"),
    ]
    assert [m.ref for m in record.movements()][:3] == ["T-4711", "T-4711", None]


@pytest.mark.parametrize(
    ("verify", "vector"),
    [
        pytest.param(partial(Receipt.verify, genesis), RECEIPTS["receipts"][0]["bytes"], id="receipt"),
        pytest.param(partial(Record.verify, genesis), HEADERS["height_record"], id="record"),
    ],
)
def test_no_byte_can_be_changed_or_cut_off(verify: Callable[[bytes], object], vector: str) -> None:
    true = unhex(vector)
    verify(true)
    for i, byte in enumerate(true):
        for false in true[:i], true[:i] + bytes([byte ^ 1 << i % 8]) + true[i + 1 :]:
            with pytest.raises(InvalidError):
                verify(false)


def test_a_bad_file_is_named_and_a_secret_is_never_quoted(tmp_path: Path) -> None:
    (file := tmp_path / "venue.key").write_text('secret = "c0ffee"')
    for load in Key.load, Genesis.load:
        with pytest.raises(InvalidError, match=r"venue\.key") as error:
            load(file)
        assert "c0ffee" not in "".join(traceback.format_exception(error.value)[-1:])
        with pytest.raises(FileNotFoundError):
            load(tmp_path / "missing")


def test_receipts_and_errors_can_go_to_another_process() -> None:
    receipt = Receipt.verify(genesis, unhex(RECEIPTS["receipts"][0]["bytes"]))
    assert pickle.loads(pickle.dumps(receipt)) == receipt
    with pytest.raises(InvalidError) as error:
        Receipt.verify(genesis, b"")
    copy = pickle.loads(pickle.dumps(error.value))
    assert (type(copy), copy.code, str(copy)) == (InvalidError, "bad_receipt", str(error.value))
