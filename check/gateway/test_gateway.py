"""What docs/venues/gateway.md promises, through real gateways and validators."""

import json
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from venues import OPENING, Chain, Gateway, pay, stalled


@pytest.fixture(scope="module")
def chain(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Chain]:
    program = Path(os.environ["PROGRAMS"]) / "tidewater"
    started = Chain(program, tmp_path_factory.mktemp("gateway"))
    yield started
    started.stop()


@pytest.fixture(scope="module")
def north(chain: Chain) -> Gateway:
    return Gateway(chain, 0, "north")


@pytest.fixture(scope="module")
def standby(chain: Chain) -> Gateway:
    return Gateway(chain, 0, "standby")


@pytest.fixture(scope="module")
def south(chain: Chain) -> Gateway:
    return Gateway(chain, 1, "south")


def until_signed(gateway: Gateway, cycle: str) -> None:
    while cycle not in gateway.ok("GET", "/cycles")["unfinished"]:
        time.sleep(0.02)


def test_a_repeated_id_is_paid_once_and_names_its_failures(north: Gateway) -> None:
    cycle = pay(0, 1, 500) + b"\r\n" + pay(100, 1, 7, "=short")
    first = north.ok("PUT", "/cycles/270104_00001", b"\xef\xbb\xbf" + cycle)
    again = north.ok("PUT", "/cycles/27010400001", cycle)
    assert (first["run"], again["run"]) == ("new", "repeated")
    assert first["batches"] == again["batches"]
    assert [(it["line"], it["ref"]) for it in first["failures"]] == [(3, "=short")]
    assert north.call("PUT", "/cycles/27010400001", pay(0, 1, 9)).refusal == (409, "id_reused")
    assert north.balance(1) == OPENING + 500
    counted = b'request_seconds_count{method="PUT",route="/cycles/{id}",status="409"}'
    assert counted in north.ok("GET", "/metrics")


def test_two_gateways_that_race_pay_an_id_once(north: Gateway, standby: Gateway) -> None:
    def settle(gateway: Gateway) -> Any:
        return gateway.ok("PUT", "/cycles/2", pay(2, 3, 1) * 3000)["batches"]

    with ThreadPoolExecutor() as pool:
        first, *others = pool.map(settle, [north, standby, north, standby])
    assert others == [first] * 3
    assert north.balance(3) == OPENING + 3000


def test_a_standby_proves_what_another_paid(chain: Chain, north: Gateway, standby: Gateway) -> None:
    assert standby.call("GET", "/cycles/3").refusal == (404, "unknown_id")
    paid = north.ok("PUT", "/cycles/3", pay(4, 5, 1) * 1100 + pay(101, 5, 1, "last"))
    found = standby.ok("GET", "/cycles/3")
    assert (found["state"], found["batches"]) == ("committed", paid["batches"])
    assert [it["ref"] for it in found["failures"]] == ["last"]
    receipts = standby.ok("GET", "/cycles/3/receipts")
    for receipt, batch in zip(receipts, paid["batches"], strict=True):
        (chain.folder / "receipt.json").write_text(json.dumps(receipt))
        assert chain.run("verify receipt.json")["first_position"] == batch["first_position"]
    assert standby.ok("DELETE", "/cycles/3") == found


def test_a_withdrawn_id_pays_nothing(north: Gateway, standby: Gateway) -> None:
    ended = standby.ok("DELETE", "/cycles/4")
    assert (ended["state"], ended["batches"]) == ("withdrawn", [])
    assert north.call("PUT", "/cycles/4", pay(6, 7, 1)).refusal == (409, "superseded")
    assert north.ok("GET", "/cycles/4") == ended
    assert north.balance(7) == OPENING


def test_a_cycle_whose_last_batch_is_a_noop_is_not_taken_for_withdrawn(
    north: Gateway, standby: Gateway
) -> None:
    paid = north.ok("PUT", "/cycles/40", pay(30, 31, 1) * 1024 + b'{"noop": {}}')
    found = standby.ok("GET", "/cycles/40")
    assert (found["state"], found["batches"]) == ("committed", paid["batches"])


def test_a_ring_of_debts_settles_only_when_netted(north: Gateway) -> None:
    ring = pay(110, 111, 100) + pay(111, 112, 100) + pay(112, 110, 100)
    assert len(north.ok("PUT", "/cycles/5", ring)["failures"]) == 3
    netted = north.ok("PUT", "/cycles/6?net=true", ring)
    assert [trade["outcome"] for trade in netted["trades"]] == ["ok"] * 3


def test_two_venues_settle_a_trade(north: Gateway, south: Gateway) -> None:
    draft = north.ok("PUT", "/trades/7/draft?cosigners=1:70&valid_for=60", pay(200, 8, 30))
    review = south.ok("POST", "/drafts/review", draft)
    assert (review["id"], review["unsigned"]) == ("70", [1])
    assert south.call("PUT", "/trades/70/signature?agree=00", draft).refusal == (400, "bad_draft")
    agreed = f"/trades/70/signature?agree={review['digest']}"
    assert south.call("PUT", agreed, draft).refusal == (400, "bad_draft")  # Too long an option.
    signed = south.ok("PUT", f"{agreed}&max_valid_for=90", draft)
    fate = north.ok("PUT", "/trades/7", signed)
    assert fate["outcomes"] == ["ok"]
    assert south.ok("GET", "/cycles/70")["batches"] == [fate]
    assert south.ok("PUT", "/trades/70") == fate
    assert north.balance(8) == OPENING + 30


def test_each_event_comes_once_whichever_gateway_is_asked(
    north: Gateway, standby: Gateway, south: Gateway
) -> None:
    cursor = north.ok("GET", "/events?after=now")["cursor"]
    seen: list[tuple[Any, ...]] = []
    steps = [
        (north, "8", pay(120, 9, 1, "a") + pay(9, 201, 5, "b"), standby, 2),
        (south, "8", pay(202, 9, 2 * OPENING, "theirs") + pay(202, 9, 6, "c"), north, 3),
        (north, "9?net=true", pay(121, 9, 1, "d"), standby, 4),
    ]
    for payer, path, cycle, reader, count in steps:
        payer.ok("PUT", f"/cycles/{path}", cycle)
        while len(seen) < count:
            page = reader.ok("GET", f"/events?after={cursor}&wait_ms=5000")
            seen += [(it["type"], it["id"], it["ref"], it.get("delta")) for it in page["events"]]
            cursor = page["cursor"]
    assert seen == [
        ("failure", "8", "a", None),
        ("movement", "8", "b", "-5"),
        ("movement", "8", "c", "6"),
        ("failure", "9", "d", None),
    ]
    assert north.ok("GET", f"/events?after={cursor}&wait_ms=300")["events"] == []


@pytest.mark.parametrize(
    ("method", "path", "body", "refusal"),
    [
        ("PUT", "/cycles/10", b"", (400, "empty_cycle")),
        ("PUT", "/cycles/10", pay(10, 11, 1) + b"a,b", (400, "malformed_transaction")),
        ("PUT", "/cycles/10?nett=true", pay(10, 11, 1), (400, "bad_request")),
        ("PUT", "/cycles/rent", pay(10, 11, 1), (400, "bad_id")),
        ("PUT", "/trades/10/draft?cosigners=1", pay(10, 11, 1), (400, "bad_id")),
        ("PUT", "/trades/10", b"no draft", (400, "bad_draft")),
        ("POST", "/cycles/10", pay(10, 11, 1), (405, "method_not_allowed")),
        ("GET", "/accounts/-1", b"", (400, "bad_request")),
        ("GET", "/events?after=yesterday", b"", (400, "bad_cursor")),
        ("GET", "/events?after=20270108", b"", (400, "bad_cursor")),
        ("GET", "/events?after=3-1", b"", (400, "bad_cursor")),
        ("GET", "/nothing", b"", (404, "unknown_path")),
    ],
)
def test_a_bad_request_is_named_and_uses_no_id(
    north: Gateway, method: str, path: str, body: bytes, refusal: tuple[int, str]
) -> None:
    assert north.call(method, path, body).refusal == refusal
    assert north.call("GET", "/cycles/10").refusal == (404, "unknown_id")


def test_every_field_is_described_or_has_a_named_type_or_lists_its_words(north: Gateway) -> None:
    bare = [
        f"{name}.{key}"
        for name, schema in north.description["components"]["schemas"].items()
        for key, field in schema.get("properties", {}).items()
        if not (field.keys() & {"description", "enum"} or "$ref" in str(field))
    ]
    assert bare == []


def test_no_route_serves_a_stranger_or_a_web_page(north: Gateway, south: Gateway) -> None:
    for route, methods in north.description["paths"].items():
        for method in map(str.upper, methods):
            path = route.format(id=11, number=0)
            for page in ({"Origin": "null"}, {"Sec-Fetch-Site": "same-origin"}):
                assert north.call(method, path, b"", **page).refusal == (403, "web_page")
            for token in ("", "Bearer ", f"Bearer {south.token}", f"Bearer {north.token[:-1]}"):
                status = north.call(method, path, Authorization=token).status
                assert status == (200 if path in ("/health", "/openapi.json") else 401)


def test_an_empty_token_or_a_journal_in_use_stops_the_start(chain: Chain, north: Gateway) -> None:
    assert (chain.folder / "north.token").stat().st_mode & 0o077 == 0
    (chain.folder / "empty").write_text("\n")
    assert chain.start_gateway(0, "third", "--token-file empty").wait() == 1
    assert chain.start_gateway(0, "north").wait() == 1


def test_a_cycle_is_finished_though_its_caller_hangs_up(chain: Chain, north: Gateway) -> None:
    with stalled(chain):
        connection = north.send("PUT", "/cycles/12", pay(12, 13, 1) * 5000)
        until_signed(north, "12")
        connection.close()
    while "12" in north.ok("GET", "/cycles")["unfinished"]:
        time.sleep(0.05)
    assert north.balance(13) == OPENING + 5000


def test_a_whole_request_is_carried_out_though_its_caller_hangs_up_at_once(north: Gateway) -> None:
    for number in range(700, 730):
        north.send("PUT", f"/cycles/{number}", pay(70, 71, 1)).close()
    deadline = time.monotonic() + 120
    while north.balance(71) < OPENING + 30:
        assert time.monotonic() < deadline


def test_a_stall_and_a_kill_cost_only_a_repeat(chain: Chain) -> None:
    gateway, cycle = Gateway(chain, 0, "killed", "--timeout 1"), pay(14, 15, 1) * 3000
    with stalled(chain):
        assert gateway.call("PUT", "/cycles/13", cycle).refusal == (504, "unanswered")
        while gateway.call("GET", "/health").status != 503:
            time.sleep(0.2)
        gateway.process.kill()
        gateway.process.wait()
    restarted = Gateway(chain, 0, "killed")
    assert restarted.token == gateway.token
    assert restarted.ok("PUT", "/cycles/13", cycle)["failures"] == []
    assert restarted.balance(15) == OPENING + 3000
    assert restarted.ok("GET", "/health")["height"] > 0


def test_a_late_cycle_is_withdrawn_and_a_timely_one_is_paid(north: Gateway) -> None:
    cycle = pay(50, 51, 1, "fee")
    assert north.call("PUT", "/cycles/50?not_after=2100-01-01", cycle).refusal == (400, "bad_request")
    north.ok("PUT", "/cycles/50?not_after=2100-01-01T00:00:00%2B01:00", cycle)
    assert north.call("PUT", "/cycles/51?not_after=2026-01-01T00:00:00Z", cycle).refusal == (409, "too_late")
    standings = [north.ok("GET", f"/cycles/{id}") for id in (50, 51)]
    assert [(it["state"], it["settled"]) for it in standings] == [("committed", ["fee"]), ("withdrawn", [])]


def test_names_follow_the_directory_as_it_changes(chain: Chain) -> None:
    directory = chain.folder / "names.csv"
    directory.write_text("account,id\n52,Ash\n")
    gateway = Gateway(chain, 0, "named", "--directory names.csv")
    cycle = b'{"settle": [["Ash", "-7"], ["Elm", "7"]]}'
    assert gateway.call("PUT", "/cycles/52", cycle).refusal == (400, "malformed_transaction")
    directory.write_text("account,id\n52,Ash\n53,Elm\n")
    gateway.ok("PUT", "/cycles/52", cycle)
    accounts = gateway.ok("GET", "/accounts?numbers=52-53,99999")["accounts"]
    assert {number: int(it["balance"]) - OPENING for number, it in accounts.items()} == {"52": -7, "53": 7}
    assert gateway.call("GET", "/accounts?numbers=0-99999").refusal == (400, "bad_request")


def test_a_private_chain_gives_a_venue_only_its_own(chain: Chain, tmp_path: Path) -> None:
    private = Chain(chain.program, tmp_path, "--private --no-strangers")
    try:
        payer, payee = Gateway(private, 0, "north"), Gateway(private, 1, "south")
        payer.ok("PUT", "/cycles/1", pay(0, 1, 5, "secret") + pay(0, 200, 7, "paid"))
        page = payee.ok("GET", "/events?after=0&wait_ms=5000")
        while not page["events"]:
            page = payee.ok("GET", f"/events?after={page['cursor']}&wait_ms=5000")
        assert [(it.get("id"), it["ref"], it["delta"]) for it in page["events"]] == [(None, "paid", "7")]
        assert payee.balance(200) == OPENING + 7
        assert list(payee.ok("GET", "/accounts?numbers=0,200")["accounts"]) == ["200"]
    finally:
        private.stop()


def test_rights_are_described_as_they_are_given(south: Gateway) -> None:
    south.ok("PUT", "/cycles/990", b'{"cap": {"account": 299, "venue": 0}}')
    assert [(it["account"], it["room"]) for it in south.ok("GET", "/rights")["limits"]] == [(299, "0")]
