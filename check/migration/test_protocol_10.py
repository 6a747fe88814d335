"""Nets keep protocol 10's rules and limits at its heights, and have today's after the migration."""

import json
from typing import Any

import pytest

from consortium import ARCHIVE, BALANCE, EVERYONE, PATIENCE_S, Consortium, release

READER = ["--key", "w0/venue.key"]
VENUE = [*READER, "--journal", "journal", "--timeout", PATIENCE_S]


@pytest.fixture(params=["founded", "migrated"])
def ten(programs: Consortium, request: pytest.FixtureRequest) -> Consortium:
    """A running chain that the release of protocol 10 has founded, or has migrated from protocol 9."""
    today = programs.today
    programs.program = release(10) if request.param == "founded" else programs.released
    programs.found()
    programs.start()
    if request.param == "migrated":
        programs.pay(20)
        programs.today = release(10)
        programs.upgrade()
    programs.today = today
    return programs


def write(chain: Consortium, name: str, payments: list[tuple[int, int, int]]) -> None:
    lines = ({"settle": [[payer, -amount], [payee, amount]]} for payer, payee, amount in payments)
    (chain.home / name).write_text("\n".join(map(json.dumps, lines)))


def needless_draws(chain: Consortium, first: int) -> Any:
    """Nets trades that leave the account `first` even, and gives the draws on its funder."""
    member, funder, payer, payee = range(first, first + 4)
    (chain.home / "fund").write_text(json.dumps({"funder": {"account": member, "from": funder}}))
    chain.run("submit", "fund", "--id", first, *VENUE)
    write(chain, "net", [(member, payee, BALANCE + 5), (payer, payee, 2 * BALANCE), (payer, member, 5)])
    [batch] = chain.run("submit", "net", "--net", "--id", first + 1, *VENUE)["batches"]
    return batch["outcomes"][0]["netted"]["draws"]


def test_a_chain_keeps_its_rules_until_a_hand_over_and_audits_across_it(ten: Consortium) -> None:
    chain, ring = ten, ["submit", "ring", "--net", *VENUE, "--id"]
    write(chain, "ring", [(500, 501, BALANCE)] * 9000 + [(501, 500, BALANCE)] * 9000)
    write(chain, "trade", [(1000, 900, 7)])
    old = chain.run(*chain.submission(0, 1500), "--receipts", "old")["batches"]
    assert needless_draws(chain, 100)
    chain.run("cosign", "draft", "trade", "--cosigner", "1:9", "--out", "draft", "--id", 5, *VENUE)
    digest = chain.run("cosign", "review", "draft", "--venue", 1)["digest"]
    chain.run("index", *READER, "--until", "now")

    chain.run(*ring, 30)

    assert chain.upgrade()["protocol_version"] == 13
    assert chain.run(*ring, 31, "--receipts", "new")["failures"] == []
    standby = [word if word != "journal" else "standby" for word in ring]
    assert [chain.run(*it, 30)["run"] for it in (ring, standby)] == ["repeated"] * 2
    assert not needless_draws(chain, 120)
    for journal in ("journal", "empty-journal"):
        again = chain.run(*chain.submission(0, 1500, journal))["batches"]
        assert [it["height"] for it in again] == [it["height"] for it in old]
    assert [chain.paid(0, v) for v in EVERYONE] == [1500] * 4
    assert chain.run("cosign", "review", "draft", "--venue", 1)["digest"] == digest
    assert chain.run("verify", "old/0-0.json")["height"] == old[0]["height"]
    chain.run("verify", f"new/0-{31 << 20}.json")
    last = chain.run("index", *READER, "--until", "now")["height"]
    assert chain.run("books", "verify", 0, *READER)["differences"] == []
    assert chain.run("audit", "--validator", ARCHIVE, *READER, "--to-height", last)["from_height"] == 1
