"""What the gateway refuses, and that a refusal neither pays anything nor hides a payment."""

import gzip
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from venues import OPENING, Chain, Gateway, pay, stalled


@pytest.fixture(scope="module")
def chain(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Chain]:
    started = Chain(Path(os.environ["PROGRAMS"]) / "tidewater", tmp_path_factory.mktemp("refusals"))
    yield started
    started.stop()


@pytest.fixture(scope="module")
def north(chain: Chain) -> Gateway:
    return Gateway(chain, 0, "north")


@pytest.mark.parametrize(
    ("header", "value", "status"),
    [
        ("Content-Range", "bytes 0-9/99", 400),
        ("Upload-Complete", "?0", 400),
        ("If-None-Match", "*", 400),
        ("If-Match", '"a"', 400),
        ("X-HTTP-Method-Override", "DELETE", 400),
        ("Content-Encoding", "gzip", 415),
        ("Content-Type", "text/plain; charset=UTF-16LE", 415),
        ("Content-Type", "text/plain; Charset=cp037", 415),
        ("Content-Type", "multipart/form-data; boundary=a", 415),
    ],
)
def test_a_header_that_changes_the_meaning_pays_nothing(
    north: Gateway, header: str, value: str, status: int
) -> None:
    for path in ["/cycles/1", "/trades/1/draft?cosigners=1:1"]:
        assert north.call("PUT", path, pay(0, 1, 5), **{header: value}).status == status
    assert north.call("GET", "/cycles/1").refusal == (404, "unknown_id")


def test_a_conditional_withdrawal_ends_nothing_and_harmless_headers_are_taken(north: Gateway) -> None:
    assert north.call("DELETE", "/cycles/2", b"", **{"If-Match": "*"}).status == 400
    zipped = north.call("PUT", "/cycles/2", gzip.compress(pay(2, 3, 5)), **{"Content-Encoding": "gzip"})
    assert "gzip" in zipped.body["error"]["message"]
    harmless = {"Content-Encoding": "identity", "Content-Type": "text/plain; charset=ISO-8859-1"}
    assert north.call("PUT", "/cycles/2", pay(2, 3, 5), **harmless).status == 200
    assert north.call("GET", "/cycles/2", b"", **{"If-None-Match": '"a"'}).body["state"] == "committed"


def test_a_refusal_reaches_a_client_that_is_still_sending(north: Gateway) -> None:
    large = pay(0, 1, 1) * 500_000
    assert north.call("PUT", "/cycles/3", large, Authorization="Bearer wrong").refusal == (401, "bad_token")
    assert north.call("PUT", "/cycles/T-3", large).refusal == (400, "bad_id")


def test_no_refusal_of_a_paid_id_passes_for_unpaid(chain: Chain, north: Gateway) -> None:
    cycle = pay(4, 5, 5)
    north.ok("PUT", "/cycles/4", cycle)
    other = Gateway(chain, 0, "other")
    for gateway in [north, other]:
        for answer in [
            gateway.call("PUT", "/cycles/4", cycle[:-5]),
            gateway.call("PUT", "/cycles/4", b""),
            gateway.call("PUT", "/cycles/4?nett=true", cycle),
            gateway.call("PUT", "/cycles/4?not_after=soon", cycle),
            gateway.call("PUT", "/cycles/4?net=true", cycle + b'{"noop": {}}'),
            gateway.call("PUT", "/cycles/4", cycle, **{"Content-Range": "bytes 0-9/99"}),
            gateway.call("PUT", "/trades/4/draft?cosigners=9:1", cycle),
            gateway.call("PUT", "/trades/4", b"no draft"),
        ]:
            assert answer.refusal == (409, "id_in_use")
            assert "paid" in answer.body["error"]["message"]
    with stalled(chain):
        assert other.call("PUT", "/cycles/5", cycle[:-5]).refusal == (503, "malformed_transaction")
    assert other.call("PUT", "/cycles/5", cycle[:-5]).refusal == (400, "malformed_transaction")


def test_a_bad_directory_stops_only_its_names_and_is_logged(
    chain: Chain, capfd: pytest.CaptureFixture[str]
) -> None:
    directory = chain.folder / "names.csv"
    directory.write_text("account,id,asset\n6,Ash,USD\n7,Elm,USD\n8,Oak,USD\n9,Oak,USD\n10,Fir,EUR\n")
    gateway = Gateway(chain, 0, "named", "--directory names.csv")
    line = b'{"settle": [["Ash", "-7"], ["%b", "7"]]}'
    for name in [b"Oak", b"Fir"]:
        assert gateway.call("PUT", "/cycles/6", line % name).refusal == (400, "bad_directory")
    gateway.ok("PUT", "/cycles/6", line % b"Elm")
    directory.unlink()
    assert gateway.call("PUT", "/cycles/6", line % b"Elm").refusal == (409, "id_in_use")
    gateway.ok("PUT", "/cycles/7", pay(6, 7, 1))
    assert gateway.balance(7) == OPENING + 8
    log = capfd.readouterr().err
    assert [log.count(it) for it in ["line 5 has", "line 6 has", "uses any name"]] == [1, 1, 1]


def test_an_accounts_asset_is_asked_for_once(chain: Chain, north: Gateway) -> None:
    opened = north.ok("PUT", "/cycles/8", b'{"open": {"asset": 0}}')["batches"][0]["outcomes"][0]["opened"]
    (chain.folder / "new.csv").write_text(f"account,id,asset\n11,Ash,USD\n{opened},New,USD\n")
    gateway = Gateway(chain, 0, "new", "--directory new.csv")
    cycle = b'{"settle": [["Ash", "-7"], ["New", "7"]]}'
    gateway.ok("PUT", "/cycles/9", cycle)
    with stalled(chain, len(chain.pids)):
        assert gateway.ok("PUT", "/cycles/9", cycle)["run"] == "repeated"
