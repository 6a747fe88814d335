"""The vectors that the validator's own tests share."""

import asyncio
import json
import sys
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

import pytest
from network import split_frames

from tidewater import (
    Account,
    AddRoom,
    Answer,
    Batch,
    Cap,
    Capped,
    Draw,
    Expired,
    Failed,
    Funder,
    Genesis,
    InvalidError,
    Key,
    Mandate,
    Metered,
    NonceRead,
    Noop,
    Ok,
    Open,
    Opened,
    Part,
    Receipt,
    Record,
    Restrict,
    RoomChanged,
    SetRoom,
    Settle,
    Superseded,
    Sweep,
    Swept,
    Transaction,
    wire,
)
from tidewater.batch import cut, dating
from tidewater.cycle import Cycle
from tidewater.delivery import Replies, answer_from_nonces, answer_from_receipt
from tidewater.header import Certificates, read_certified
from tidewater.state import read_account_proof, read_nonce_proof

GENESIS, MEMBERS, BATCHES, HEADERS, RECEIPTS, STATE, CYCLES = (
    json.loads((Path(__file__).parents[3] / "vectors" / f"{name}.json").read_text())
    for name in ("genesis", "members", "batches", "headers", "receipts", "state", "cycles")
)
unhex = bytes.fromhex
genesis = Genesis(GENESIS["genesis"])
key = Key(unhex(GENESIS["venue_seeds"][1]))
batches = [Batch.decode(unhex(case["bytes"])) for case in BATCHES["valid"]]


def cases(vectors: list[Any]) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("case", vectors, ids=lambda case: case.get("why"))


def account_of(fields: Any) -> Account | None:
    if fields is None:
        return None
    converted = {
        "balance": int(fields["balance"]),
        "mandates": tuple(fields["mandates"]),
        "meters": {one["venue"]: one["meter"] for one in fields["meters"]},
        "meter_of": fields["meter_of"] and Capped(**fields["meter_of"]),
    }
    return Account(**fields | converted)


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


def runs_of(pairs: list[list[str]]) -> tuple[range, ...]:
    return tuple(range(int(first), int(last) + 1) for first, last in pairs)


def answers_in(response: bytes) -> list[Answer]:
    replies = Replies(Certificates(genesis), batches)
    read = [asyncio.run(replies.read(frame)) for frame in split_frames(response)]
    answers = {reply[0].digest: reply[1] for reply in read if reply}
    return [answers[batch.digest] for batch in batches if batch.digest in answers]


def test_the_chain_id() -> None:
    assert genesis.chain.hex() == GENESIS["chain_id"]


def test_decimals_put_the_point_in() -> None:
    assert [str(genesis.decimal(asset, -1250)) for asset in (0, 1)] == ["-12.50", "-1250"]


@pytest.mark.parametrize(
    ("sound", "mistake"),
    [
        ('"name"', '"nmae": 1, "name"'),
        ('"collection_depth"', '"depth": 1, "collection_depth"'),
        ('"address"', '"adress"'),
        ('"funder"', '"fundr"'),
        ("GILT-2030", "USD"),
        ('"mandates": [0]', '"mandates": [0, 0]'),
        (genesis.validators[1].hex(), genesis.validators[0].hex()),
        (genesis.venues[1].hex(), genesis.venues[0].hex()),
    ],
)
def test_a_genesis_has_no_unknown_key_and_no_duplicate(sound: str, mistake: str) -> None:
    with pytest.raises(InvalidError, match=r"unknown key|given twice"):
        Genesis(json.loads(json.dumps(GENESIS["genesis"]).replace(sound, mistake)))


def test_an_asset_has_no_nul_in_its_name() -> None:
    with pytest.raises(InvalidError, match="NUL"):
        Genesis(GENESIS["genesis"] | {"assets": ["USD", "GILT\0"]})


@cases(MEMBERS["weak_keys"])
def test_a_genesis_has_no_weak_key(case: Any) -> None:
    with pytest.raises(InvalidError, match="weak key"):
        Genesis(GENESIS["genesis"] | {"venues": [genesis.venues[0].hex(), case["key"]]})


@cases(MEMBERS["files"])
def test_each_member_has_signed_its_entry(case: Any) -> None:
    if case["valid"]:
        Genesis(case["genesis"])
    else:
        with pytest.raises(InvalidError):
            Genesis(case["genesis"])


@cases(BATCHES["valid"])
def test_a_batch_is_signed_to_the_same_bytes(case: Any) -> None:
    fields, part = case["json"], case["json"].get("part")
    batch = Batch.sign(
        genesis,
        key,
        [transaction_of(tx) for tx in fields["txs"]],
        first_nonce=int(fields["first_nonce"]),
        valid_until_ms=fields["valid_until"],
        after=fields["after"] and int(fields["after"]),
        cosigners=fields.get("cosigners", ()),
        part=part and Part(unhex(part["cycle"]), part["spare"], tuple(part["numbers"])),
    )
    for cosigner, signature in zip(batch.cosigners, fields.get("cosignatures", ()), strict=True):
        batch = batch.with_signature(cosigner, unhex(signature))
    batch.check(genesis)
    assert (batch.encoded.hex(), batch.digest.hex()) == (case["bytes"], case["digest"])


def test_a_date_has_the_bytes_that_the_format_gives() -> None:
    def date(cycle: str | None, until_ms: int) -> int:
        part = Part(unhex(cycle), 0, (0,)) if cycle else None
        terms: dict[str, Any] = {"first_nonce": 0, "valid_until_ms": until_ms, "cosigners": [0]}
        return Batch.sign(genesis, key, [Noop()], part=part, **terms).date_ms

    dated = "ff" * 24 + "0102030405060708"
    assert dating(0x0807_0605_0403_0201).hex() == dated
    assert date(dated, 5) == 0x0807_0605_0403_0201
    assert date("ff" * 23 + "fe0102030405060708", 60_007) == 7
    assert [date(None, 60_007), date(None, 5)] == [7, 0]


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
        Sweep(1, 1),
        Sweep(1, 2, -1),
        Noop(ref=""),
        Noop(ref="é"),
        Noop(ref="x" * 65),
    ],
)
def test_a_malformed_transaction_is_not_signed(transaction: Transaction) -> None:
    with pytest.raises(InvalidError):
        Batch.sign(genesis, key, [transaction], first_nonce=0, valid_until_ms=0)


def test_a_cycle_is_cut_by_count_and_by_size() -> None:
    assert [len(part) for part in cut([Noop()] * 2049)] == [1024, 1024, 1]
    largest = Settle({2**32 - 1 - i: 2**63 - 1 for i in range(16_384)})
    assert [len(part) for part in cut([largest, Noop(), largest])] == [2, 1]


@cases(CYCLES["cycles"])
def test_a_cycle_has_the_same_cut_and_digest(case: Any) -> None:
    transactions = [one for run in case["runs"] for one in [transaction_of(run["tx"])] * run["times"]]
    cycle = Cycle.of(transactions, ordered=case["ordered"])
    assert (list(map(len, cycle.cuts)), cycle.digest.hex()) == (case["counts"], case["digest"])


@cases(HEADERS["certified"])
def test_certificates(case: Any) -> None:
    reader = wire.Reader(unhex(case["bytes"]))
    if case["valid"]:
        assert read_certified(reader, genesis).state.hex() == HEADERS["header"]["state"]
        reader.finish()
    else:
        with pytest.raises(InvalidError):
            read_certified(reader, genesis)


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


def test_a_response_gives_every_kind_of_final_answer() -> None:
    assert wire.listed(wire.sized(batch.encoded) for batch in batches).hex() == RECEIPTS["request"]
    receipts = answers_in(unhex(RECEIPTS["response"]))
    superseded, expired = receipts.pop(3), receipts.pop(3)
    assert [r.encoded.hex() for r in receipts if isinstance(r, Receipt)] == [
        case["bytes"] for case in RECEIPTS["receipts"]
    ]
    assert isinstance(superseded, Superseded)
    assert superseded.by == receipts[1]
    assert isinstance(expired, Expired)
    assert expired.proof.used == runs_of(RECEIPTS["nonce_read"]["used"])


def test_a_true_proof_of_something_else_is_no_answer() -> None:
    receipt, _, _, _, expired, *_ = answers_in(unhex(RECEIPTS["response"]))
    assert isinstance(receipt, Receipt)
    assert isinstance(expired, Expired)
    now_ms = expired.proof.header.timestamp_ms
    for batch in (
        batches[3],
        replace(batches[3], nonces=range(8, 10)),
        replace(batches[3], venue=0, nonces=range(2)),
    ):
        with pytest.raises(InvalidError, match="nothing to do"):
            answer_from_receipt(batch, receipt)
    with pytest.raises(InvalidError, match="too early"):
        answer_from_nonces(replace(batches[4], valid_until_ms=now_ms), expired.proof)
    # The dangerous one: this batch committed, and believing that it expired would pay twice.
    with pytest.raises(InvalidError, match="every nonce used"):
        answer_from_nonces(replace(batches[0], valid_until_ms=0), expired.proof)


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


@cases(STATE["account_proofs"])
def test_account_proofs(case: Any) -> None:
    def verify(account: int) -> Account | None:
        return read_account_proof(wire.Reader(unhex(case["bytes"])), unhex(STATE["state_root"]), account)

    assert verify(case["id"]) == account_of(case["account"])
    with pytest.raises(InvalidError):
        verify(abs(case["id"] - 16))


@cases(STATE["nonce_proofs"])
def test_nonce_proofs(case: Any) -> None:
    def verify(venue: int) -> object:
        return read_nonce_proof(wire.Reader(unhex(case["bytes"])), unhex(STATE["state_root"]), venue)

    assert verify(case["venue"]) == (
        runs_of(case["used"]),
        {number: unhex(digest) for number, digest in case["proof"]["leaf"]["open"]},
    )
    with pytest.raises(InvalidError):
        verify(case["venue"] + 1)


def verify_account_read(account: int, encoded: bytes) -> Account | None:
    reader = wire.Reader(encoded)
    return read_account_proof(reader, read_certified(reader, genesis).state, account)


def verify_nonce_read(encoded: bytes) -> NonceRead:
    reader = wire.Reader(encoded)
    header = read_certified(reader, genesis)
    return NonceRead(header, *read_nonce_proof(reader, header.state, RECEIPTS["nonce_read"]["venue"]))


@cases(RECEIPTS["account_reads"])
def test_account_reads(case: Any) -> None:
    assert verify_account_read(case["id"], unhex(case["bytes"])) == account_of(case["account"])


@pytest.mark.parametrize(
    ("verify", "vector"),
    [
        pytest.param(partial(Receipt.verify, genesis), RECEIPTS["receipts"][0]["bytes"], id="receipt"),
        pytest.param(partial(Record.verify, genesis), HEADERS["height_record"], id="record"),
        pytest.param(partial(verify_account_read, 6), RECEIPTS["account_reads"][0]["bytes"], id="account"),
        pytest.param(verify_nonce_read, RECEIPTS["nonce_read"]["bytes"], id="nonces"),
    ],
)
def test_no_byte_can_be_changed_or_cut_off(verify: Callable[[bytes], object], vector: str) -> None:
    true = unhex(vector)
    verify(true)
    for i, byte in enumerate(true):
        for false in true[:i], true[:i] + bytes([byte ^ 1 << i % 8]) + true[i + 1 :]:
            with pytest.raises(InvalidError):
                verify(false)


def test_false_results_are_refused_before_any_draw_is_read(monkeypatch: pytest.MonkeyPatch) -> None:
    """A liar can send millions, and they take a hundred times as long to read as to hash."""
    reader = wire.Reader(unhex(HEADERS["height_record"]))
    read_certified(reader, genesis)
    certified = reader.since(0)
    reader.sized(), reader.listed(reader.sized)
    monkeypatch.setattr("tidewater.receipt.Draw", lambda *_: pytest.fail("a false draw was read"))
    for outcomes, why in (
        ([b"\3" + wire.listed([b"\1\x81\1\1"] * 100)], "false results|not in its header"),
        ([b"\3\1" + b"\x80" * 400], "an integer is too long"),
        ([b"\4\1"] * 200, "too many outcomes|not in its header"),
    ):
        result = bytes(37) + wire.listed(outcomes)
        with pytest.raises(InvalidError, match=why):
            Record.verify(genesis, reader.since(0) + wire.listed([result]), lazily=True)
        with pytest.raises(InvalidError, match=why):
            Receipt.verify(genesis, certified + result + bytes(2))


def steps_to_refuse(verify: Callable[[bytes], object], false: bytes) -> int:
    """How many functions are called, which unlike a time is the same on a busy machine."""
    steps = count()
    sys.setprofile(lambda *_: next(steps))
    try:
        with pytest.raises(InvalidError):
            verify(false)
    finally:
        sys.setprofile(None)
    return next(steps)


def test_false_draws_take_few_steps_to_refuse_though_one_integer_has_most_of_their_bytes() -> None:
    reader = wire.Reader(unhex(HEADERS["height_record"]))
    read_certified(reader, genesis)
    draws = wire.unsigned(10_000) + b"\1" * 29_999 + b"\x80" * 170_000 + b"\1"
    false = reader.since(0) + bytes(37) + b"\1\3" + draws + bytes(2)
    assert steps_to_refuse(partial(Receipt.verify, genesis), false) < 10_000


def test_false_meters_take_few_steps_to_refuse() -> None:
    reader = wire.Reader(unhex(RECEIPTS["account_reads"][0]["bytes"]))
    read_certified(reader, genesis)
    reader.unsigned(), reader.take(3 * 32 + 1 + 16 * 8), reader.take(32 * reader.unsigned())
    false = reader.since(0) + b"\1\1\0\0\0\0\0\1\0" + wire.listed([b"\1\1"] * 100_000) + bytes(2000)
    assert steps_to_refuse(partial(verify_account_read, 6), false) < 10_000


def test_a_false_record_is_refused_before_much_of_it_is_read() -> None:
    reader = wire.Reader(true := unhex(HEADERS["height_record"]))
    read_certified(reader, genesis), reader.sized()
    least = wire.sized(bytes(36) + b"\1\5" + bytes(64))  # A batch of one `noop`.
    with pytest.raises(InvalidError, match="weighs more than a height can"):
        Record.verify(genesis, reader.since(0) + wire.listed([least] * 30_000), lazily=True)
    with pytest.raises(InvalidError, match="results are too long"):
        Record.verify(genesis, true + bytes(8 * len(true)), lazily=True)
