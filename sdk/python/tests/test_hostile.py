"""Python must refuse what Rust refuses, and read the rest as Rust does.

The cases are those of vectors/hostile.json, or of the file that HOSTILE_CASES names.
"""

import asyncio
import json
import os
from pathlib import Path
from typing import Any

from tidewater import (
    Account,
    Answer,
    Batch,
    Expired,
    Failed,
    Genesis,
    Header,
    InvalidError,
    Metered,
    NonceRead,
    Ok,
    Opened,
    Receipt,
    Record,
    RoomChanged,
    Superseded,
    Swept,
    wire,
)
from tidewater.delivery import Replies, answer_from_nonces, answer_from_receipt, read_lookup
from tidewater.errors import require
from tidewater.header import Certificates, read_certified
from tidewater.receipt import Outcome, Result
from tidewater.state import read_account_proof, read_nonce_proof
from tidewater.transactions import encode_transaction

VECTORS = Path(__file__).parents[3] / "vectors"
genesis = Genesis(json.loads((VECTORS / "genesis.json").read_text())["genesis"])


def test_hostile_bytes_are_read_as_rust_reads_them() -> None:
    file = json.loads(Path(os.environ.get("HOSTILE_CASES", VECTORS / "hostile.json")).read_text())
    asked = file["asked"] | {"batches": [Batch.decode(bytes.fromhex(b)) for b in file["asked"]["batches"]]}
    differences = []
    for case in file["cases"]:
        try:
            reads = read(case["kind"], bytes.fromhex(case["bytes"]), asked)
        except InvalidError:
            reads = None
        except Exception as crash:
            reads = repr(crash)
        if reads != case["reads"]:
            differences.append(f"{case['kind']}, {case['why']}: {reads!r:.200}, not {case['reads']!r:.200}")
    assert file["cases"]
    assert not differences, "\n".join([f"{len(differences)} differences", *differences])


def read(kind: str, encoded: bytes, asked: Any) -> str:
    match kind:
        case "batch":
            batch = Batch.decode(encoded)
            batch.check(genesis)
            assert wire.listed(map(encode_transaction, batch.transactions)) in encoded
            return f"venue {batch.venue} nonces {run(batch.nonces)} digest {batch.digest.hex()}"
        case "receipt":
            return proof(Receipt.verify(genesis, encoded))
        case "answered" | "expired":
            return answer(saved_answer(asked["batches"][0], encoded))
        case "replies":
            return replies(encoded, asked["batches"])
        case "record":
            record = Record.verify(genesis, encoded)
            return "; ".join([header(record.header), *(result(one) for _, one in record.committed)])
    reader = wire.Reader(encoded)
    reads = read_from(kind, reader, asked)
    reader.finish()
    return reads


def read_from(kind: str, reader: wire.Reader, asked: Any) -> str:
    if kind in ("committed", "unused"):
        return proof(read_lookup(reader, genesis, asked["venue"], asked["nonce"]))
    certified = read_certified(reader, genesis)
    if kind == "account":
        return f"{header(certified)} {account(read_account_proof(reader, certified.state, asked['account']))}"
    if kind == "nonces":
        return proof(NonceRead(certified, *read_nonce_proof(reader, certified.state, asked["venue"])))
    assert kind == "header"
    return header(certified)


def saved_answer(batch: Batch, encoded: bytes) -> Answer:
    reader = wire.Reader(encoded)
    if (tag := reader.tag()) < 2:
        one = answer_from_receipt(batch, Receipt.verify(genesis, encoded[1:]))
        require(isinstance(one, Superseded) == (tag == 1), "an answer is not what it is called")
        return one
    require(tag == 2, "an answer is of an unknown kind")
    certified = read_certified(reader, genesis)
    nonces = NonceRead(certified, *read_nonce_proof(reader, certified.state, batch.venue))
    reader.finish()
    return answer_from_nonces(batch, nonces)


def replies(response: bytes, batches: list[Batch]) -> str:
    decoder, reader, said = Replies(Certificates(genesis), batches), wire.Reader(response), []
    while reader.offset < len(response):
        frame = reader.take(int.from_bytes(reader.take(4), "little"))
        if reply := asyncio.run(decoder.read(frame)):
            said.append(f"{batches.index(reply[0])} {answer(reply[1])}")
        elif frame[0] != 0:
            said.append("not final")
    require(decoder.is_between_replies, "the response is cut short")
    return "; ".join(said)


def answer(one: Answer) -> str:
    match one:
        case Receipt():
            return f"committed {proof(one)}"
        case Superseded(receipt):
            return f"superseded {proof(receipt)}"
        case Expired(nonces):
            return f"expired {proof(nonces)}"


def proof(one: Receipt | NonceRead) -> str:
    rest = [result(one.result)] if isinstance(one, Receipt) else ["used", *map(run, one.used)]
    return " ".join([header(one.header), *rest])


def header(one: Header) -> str:
    return f"height {one.height} time {one.timestamp_ms}"


def run(nonces: range) -> str:
    return f"{nonces.start}-{nonces.stop - 1}"


def result(one: Result) -> str:
    outcomes = ", ".join(map(outcome, one.outcomes))
    return f"venue {one.venue} nonce {one.nonces.start} position {one.first_position}: {outcomes}"


def outcome(one: Outcome) -> str:
    match one:
        case Ok(draws):
            return "ok" + "".join(f" drew {draw.account} {draw.funder} {draw.amount}" for draw in draws)
        case Opened(number):
            return f"opened {number}"
        case Swept(amount):
            return f"swept {amount}"
        case Metered(meter):
            return f"metered {meter}"
        case RoomChanged(delta):
            return f"room_changed {delta}"
        case Failed(reason, at_fault):
            return reason if at_fault is None else f"{reason} {at_fault}"


def account(one: Account | None) -> str:
    if one is None:
        return "unopened"
    funder, mandates = "none" if one.funder is None else one.funder, "".join(f" {v}" for v in one.mandates)
    return (
        f"balance {one.balance} asset {one.asset} keeper {one.venue} funder {funder} "
        f"restriction {one.restriction} mandates{mandates}"
    )
