"""Ids that protocol 11 freed and that were used again, so that no one receipt tells their story."""

import json
import shutil
from typing import Any

import pytest

from consortium import ARCHIVE, BALANCE, Consortium, release

CHAIR = ["--key", "chair/councillor.key"]
KEY = ["--key", "w0/venue.key"]
CEILING, LAST_ID, IDS_FOR_A_KEY = 5 * 10**12, 2**44 - 1, 10**11


@pytest.fixture
def chain(programs: Consortium) -> Consortium:
    """A chain of protocol 11 that has a council, and is running."""
    programs.program = release(11)
    programs.run("keygen", "councillor", "chair")
    programs.found("--threshold", 1, "chair/councillor.toml")
    programs.start()
    return programs


def desk(number: int, journal: str = "journal") -> list[object]:
    return [*KEY, "--journal", journal, "--id", number]


def submit(chain: Consortium, number: int, payee: int, journal: str = "journal", *flags: str) -> Any:
    (chain.home / "payment").write_text(json.dumps({"settle": [[0, -1], [payee, 1]]}))
    return chain.attempt("submit", "payment", *desk(number, journal), *flags)


def answer(report: Any) -> str:
    return str(report["error"]["code"] if "error" in report else report["batches"][0]["answer"])


def free_from(chain: Consortium, number: int) -> None:
    shutil.rmtree(chain.home / "w0")
    chain.run("keygen", "venue", "w0", "--free-from", number)
    (chain.home / "orders").write_text(json.dumps({"rekey": 0, "files": ["w0/venue.toml"]}))
    chain.drain()
    chain.run("migrate", "all", *(f"v{v}/config.toml" for v in range(4)), *CHAIR, "--orders", "orders")
    chain.start()


def upgrade(chain: Consortium, *flags: str) -> Any:
    chain.drain()
    plan = chain.migrate(*CHAIR, *flags)
    chain.start()
    return plan


def test_no_later_use_of_a_freed_id_shows_its_first_payment_as_unpaid(chain: Consortium) -> None:
    paid = {number: submit(chain, number, number)["batches"] for number in (1, 2, 3, 4)}
    chain.run("withdraw", *desk(10), "--through", 19)
    assert answer(submit(chain, 20, 99, "thief")) == "committed"
    assert answer(submit(chain, 20, 20)) == "id_reused"
    free_from(chain, 2)
    chain.attempt("withdraw", *desk(3, "standby"))
    assert answer(submit(chain, 4, 99, "second-thief")) == "committed"
    paid[5] = submit(chain, 5, 5)["batches"]
    upgrade(chain)

    assert {number: submit(chain, number, number)["batches"] for number in paid} == paid
    assert chain.run("paid", *desk(2))["state"] == "committed"
    # Validators still give the receipts of ids that were never freed, or are the last of their id.
    assert [answer(submit(chain, number, number, "empty")) for number in (1, 5)] == ["committed"] * 2
    for number in 2, 3, 4, 12, 20:
        assert answer(submit(chain, number, number, "empty")) == "used_before", number
        assert [chain.refusal(it, *desk(number, "other")) for it in ("paid", "withdraw")] == [
            "used_before"
        ] * 2
    assert [answer(submit(chain, number, number)) for number in (12, 20)] == ["used_before"] * 2

    fresh = submit(chain, 6, 6)["batches"][0]
    balances = [chain.paid(payee - 1, ARCHIVE, fresh["height"]) for payee in (1, 2, 3, 4, 5, 6, 12, 20)]
    assert balances == [1, 1, 1, 1, 1, 1, 0, 0]
    assert chain.run("withdraw", *desk(7))["paid"] == []
    ids = chain.run("ids", 0, *KEY)
    assert (ids["used"], ids["ceiling"]) == ([[1, 7], [10, 20]], CEILING)
    assert chain.run("audit", "--validator", ARCHIVE, *KEY)["from_height"] == 1


def test_an_export_has_the_freed_ids_though_the_chain_was_never_migrated(chain: Consortium) -> None:
    assert answer(submit(chain, 7, 7)) == "committed"
    free_from(chain, 2)
    assert answer(submit(chain, 9, 9)) == "committed"
    chain.run("history", "export", "log", *KEY, "--until", "now")
    chain.program = chain.today
    chain.run("export-accounts", "accounts.csv", "--history", "log")
    exported = (chain.home / "accounts.csv").read_text()
    assert all(f",{number << 20}-{((number + 1) << 20) - 1}," in exported for number in (7, 9))
    assert str(BALANCE - 2) in exported


def test_a_venue_whose_ids_were_above_the_first_ceiling_goes_on_with_them(chain: Consortium) -> None:
    high = 2 * CEILING
    assert answer(submit(chain, high, 1)) == "committed"
    assert not upgrade(chain).get("ids")
    numbers = high, high + 1, high + IDS_FOR_A_KEY, high + IDS_FOR_A_KEY + 1
    assert [answer(submit(chain, number, 1)) for number in numbers] == [*["committed"] * 3, "bad_id"]


def test_a_venue_without_room_is_named_in_time_to_free_the_thiefs_ids(chain: Consortium) -> None:
    assert answer(submit(chain, 1, 1)) == "committed"
    chain.run("withdraw", *desk(LAST_ID, "thief"))
    chain.drain()
    chain.program = chain.today
    for v in range(4):
        chain.run("migrate", "report", "--config", f"v{v}/config.toml", "--out", f"report-{v}")
    chain.run("migrate", "draft", *(f"report-{v}" for v in range(4)), "--out", "plan")
    named = chain.run("migrate", "review", "plan")["ids"]
    assert [(it["venue"], it["is_exhausted"]) for it in named] == [(0, True)]
    plan = json.loads((chain.home / "plan").read_text())
    (chain.home / "silent").write_text(json.dumps(plan | {"rooms": []}))
    agree = ["--agree", chain.run("migrate", "review", "silent")["digest"], "--out", "signed"]
    refusal = chain.attempt("migrate", "sign", "silent", "--config", "v0/config.toml", *agree)
    assert "without room" in refusal["error"]["message"]
    configs = (f"v{v}/config.toml" for v in range(4))
    assert chain.refusal("migrate", "all", *configs, *CHAIR, "--without-room", 1) == "without_room"

    chain.program = release(11)
    chain.start()
    free_from(chain, 2)
    assert upgrade(chain)["ids"] == [
        {"venue": 0, "first_fresh_id": 2, "ceiling": CEILING, "is_exhausted": False}
    ]
    assert answer(submit(chain, 2, 2)) == "on_hold"
    chain.run("reopen", *desk(2))
    assert [answer(submit(chain, number, 2)) for number in (3, LAST_ID)] == ["committed", "bad_id"]


@pytest.mark.parametrize("flags", [[], ["--give-up"]])
def test_a_freed_id_too_high_to_restore_is_not_paid_again(chain: Consortium, flags: list[str]) -> None:
    high = 170_270104_00017
    assert [answer(submit(chain, number, 1)) for number in (17 * 10**12 - 1, high)] == ["committed"] * 2
    free_from(chain, 2)
    upgrade(chain, *flags)
    assert answer(submit(chain, high, 1, "empty")) == "on_hold"
    chain.run("reopen", *desk(high + 1, "empty"))
    assert answer(submit(chain, high, 1, "empty")) == "before_restart"
    assert chain.refusal("withdraw", *desk(high, "empty")) == "used_before"
    fresh = submit(chain, high + 2, 2, "empty")["batches"][0]
    assert chain.paid(0, ARCHIVE, fresh["height"]) == 2
    assert chain.run("audit", "--validator", ARCHIVE, *KEY)["from_height"] == 1

    # The ledger keeps only the latest reopening.
    upgrade(chain, "--give-up")
    chain.run("reopen", *desk(high + 9, "later"))
    assert chain.refusal("withdraw", *desk(high, "later")) == "used_before"
    assert chain.refusal("nonce", 0, f"{high}:1", *KEY) == "used_before"


def test_a_venue_that_has_used_its_last_id_cannot_stop_the_upgrade(chain: Consortium) -> None:
    chain.run("withdraw", *desk(LAST_ID))
    chain.drain()
    assert chain.migrate(*CHAIR, "--without-room", 0)["ids"][0]["is_exhausted"]
    chain.start()
    assert answer(submit(chain, 1, 1)) == "committed"


def test_a_venue_reopens_though_the_upgrade_lost_an_id_above_its_ceiling(chain: Consortium) -> None:
    base = submit(chain, 1, 1)["batches"][0]["height"]
    lost = [200, 60_270104_00017]
    assert [answer(submit(chain, number, 2)) for number in lost] == ["committed"] * 2
    chain.drain()
    chain.migrate(*CHAIR, "--give-up", "--height", base)
    chain.start()
    assert chain.refusal("reopen", *desk(100)) == "bad_id"
    chain.run("reopen", *desk(300))
    repeats = [answer(submit(chain, number, 2, "journal", "--repeat-lost")) for number in lost]
    assert repeats == ["committed", "bad_id"]


def test_a_venue_reopens_above_the_ids_of_a_key_whose_epoch_was_given_up(chain: Consortium) -> None:
    upgrade(chain)
    base = submit(chain, 1, 1)["batches"][0]["height"]
    chain.run("withdraw", *desk(CEILING - 1, "thief"))
    shutil.rmtree(chain.home / "w0")
    chain.run("keygen", "venue", "w0")
    (chain.home / "orders").write_text(json.dumps({"rekey": 0, "files": ["w0/venue.toml"]}))
    chain.drain()
    chain.migrate(*CHAIR, "--orders", "orders")
    chain.start()
    sent = 50_270104_00017
    assert answer(submit(chain, sent, 2)) == "committed"
    chain.kill()
    chain.migrate(*CHAIR, "--give-up", "--height", base)
    chain.start()
    chain.run("reopen", *desk(sent + 100))
    repeated = submit(chain, sent, 2, "journal", "--repeat-lost")["batches"][0]
    assert chain.paid(1, ARCHIVE, repeated["height"]) == 1
