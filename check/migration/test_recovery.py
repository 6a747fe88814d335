"""A hand-over keeps every receipt, and `migrate all` does only what its own arguments say."""

import json
import shutil
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import pytest

from consortium import ARCHIVE, EVERYONE, PATIENCE_S, Consortium, release, until

CONFIGS = [f"v{v}/config.toml" for v in EVERYONE]
OPEN = {"open": {"asset": 0}}


def seals(chain: Consortium) -> list[Path]:
    return list(chain.home.glob("v?/data/sealed*[0-9]"))


def cancel_a_give_up(chain: Consortium) -> None:
    """Leaves every folder sealed, and the plan beside the first config."""
    cancelled = chain.spawn("migrate", "all", *CONFIGS, "--give-up")
    until("all are sealed", lambda: len(seals(chain)) == len(EVERYONE))
    cancelled.kill()
    cancelled.wait()


def test_a_cancelled_give_up_is_not_carried_out_by_a_later_command(chain: Consortium) -> None:
    chain.upgrade()
    chain.kill()
    cancel_a_give_up(chain)
    assert chain.refusal("migrate", "all", *CONFIGS) == "hand_over_under_way"
    for seal in seals(chain):
        seal.unlink()
    chain.start()
    receipts = chain.pay(0)
    plan = chain.upgrade()
    assert (plan["gives_up"], plan["resumed"]) == (False, False)
    assert chain.pay(0, journal="empty-journal") == receipts


def test_the_plan_of_a_finished_hand_over_swallows_no_orders(chain: Consortium) -> None:
    chain.upgrade()
    chain.kill()
    cancel_a_give_up(chain)
    under_way = chain.home / "v0/hand-over-under-way.json"
    leftover = under_way.read_bytes()
    assert chain.migrate("--give-up")["resumed"]

    under_way.write_bytes(leftover)
    (chain.home / "orders").write_text(json.dumps({"set": {"checkpoint_heights": 128}}))
    plan = chain.migrate("--orders", "orders")
    assert (plan["epoch"], plan["parameters"]) == (3, {"checkpoint_heights": 128})
    assert not under_way.exists()


def lose_two_disks_after_an_unlogged_receipt(chain: Consortium, program: Path) -> tuple[int, int, int]:
    """Gives that receipt's id, height and position."""
    chain.program = program
    chain.found()
    report = ["migrate", "report", "--config"]
    for number in range(40):  # It is nearly always the first.
        chain.program = program
        chain.start()
        [(height, position)] = chain.pay(number)
        chain.kill()
        chain.program = chain.today
        if 0 < max(chain.run(*report, CONFIGS[v], "--out", "report")["height"] for v in (0, 1)) < height:
            for v in (2, 3):
                shutil.rmtree(chain.home / f"v{v}/data")
            return number, height, position
    pytest.fail("no kill came before the receipt's height was synced")


@pytest.mark.parametrize("protocol", [9, 10, 11])
def test_a_receipt_that_a_release_never_logged_outlives_two_disks(
    programs: Consortium, protocol: int
) -> None:
    chain, program = programs, release(protocol)
    number, height, position = lose_two_disks_after_an_unlogged_receipt(chain, program)
    plan = chain.migrate("--give-up")
    assert plan["height"] >= height > plan["height"] - plan["rebuilt"]
    chain.start()
    assert chain.pay(number, journal="empty-journal") == [(height, position)]
    assert [chain.paid(number, v, height) for v in EVERYONE] == [1] * 4


def test_a_rival_hand_over_that_one_validator_is_shown_stops_them_all(chain: Consortium) -> None:
    chain.await_rounds(20)
    chain.kill()
    for v in EVERYONE:
        shutil.copytree(chain.home / f"v{v}", chain.home / f"copy{v}")
    chain.migrate()
    chain.run("migrate", "all", "--give-up", *(f"copy{v}/config.toml" for v in EVERYONE))
    chain.start()

    rival = (chain.home / "copy0/epochs.json").read_bytes()
    url = f"http://127.0.0.1:{chain.first_port + 2}/v1/epochs"
    showing = urllib.request.Request(url, rival, {"Content-Type": "application/json"})
    with pytest.raises(urllib.error.HTTPError):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(showing)
    until("all have stopped", lambda: all(node.poll() == 1 for node in chain.nodes.values()))
    assert all((chain.home / f"v{v}/epochs.json.rival").exists() for v in EVERYONE)


def outcome(chain: Consortium, venue: int, number: int, transaction: object) -> Any:
    (chain.home / "cycle").write_text(json.dumps(transaction))
    who = ["--key", f"w{venue}/venue.key", "--journal", f"journal-{venue}", "--timeout", PATIENCE_S]
    return chain.attempt("submit", "cycle", "--id", number, "--receipts", "saved", *who)["batches"][0][
        "outcomes"
    ][0]


def test_the_numbers_that_a_discarded_height_gave_out_are_retired(programs: Consortium) -> None:
    chain = programs
    chain.program = chain.today
    chain.found()
    chain.start()
    [(before, _)] = chain.pay(0)
    account = outcome(chain, 0, 1, OPEN)["opened"]
    meter = outcome(chain, 0, 2, {"cap": {"account": 0, "venue": 1}})["metered"]
    chain.await_rounds(20)
    unlogged = outcome(chain, 0, 3, OPEN)["opened"]
    chain.kill()

    reports = [f"report-{v}" for v in EVERYONE]
    for config, report in zip(CONFIGS, reports, strict=True):
        chain.run("migrate", "report", "--config", config, "--height", before, "--out", report)
    chain.run("migrate", "draft", *reports, "--give-up", "--height", before, "--out", "plan")
    plan = json.loads((chain.home / "plan").read_text())
    del plan["hand_over"]["plan"]["retires_below"]
    (chain.home / "plan").write_text(json.dumps(plan))
    agree = ["--agree", chain.run("migrate", "review", "plan")["digest"], "--discard-to", 10**6]
    refused = chain.attempt("migrate", "sign", "plan", "--config", CONFIGS[0], "--out", "signed", *agree)
    assert "number out again" in refused["error"]["message"]

    end = chain.migrate("--give-up", "--height", before)["retires_below"]
    chain.start()
    chain.reopen(0, venue=1)
    chain.reopen(10)
    assert outcome(chain, 1, 1, OPEN)["opened"] == end > unlogged
    assert outcome(chain, 0, 11, {"cap": {"account": 1, "venue": 1}})["metered"] > end
    assert "unknown_account" in str(outcome(chain, 0, 12, {"settle": [[0, -1], [account, 1]]}))
    assert "unknown_account" in str(outcome(chain, 0, 13, {"room": {"meter": meter, "set": 9}}))

    [(last, _)], reader = chain.pay(14), ["--key", "w0/venue.key"]
    chain.run("audit", "--validator", ARCHIVE, *reader, "--to-height", last)
    chain.run("index", *reader, "--until", f"height:{last}")
    assert chain.run("books", "verify", 0, *reader)["differences"] == []
    chain.run("export-accounts", "accounts.csv", "--validator", ARCHIVE, *reader)
    (chain.home / "next.toml").write_text("venues = 2\nassets = ['USD']")
    members = [f"v{v}/validator.toml" for v in EVERYONE] + ["w0/venue.toml", "w1/venue.toml"]
    successor = [
        "--name",
        "next",
        "--ledger",
        "next.toml",
        "--accounts",
        "accounts.csv",
        "--out",
        "next-genesis.toml",
    ]
    chain.run("genesis", "assemble", "--open", *successor, *members)
    own = ["--contribution", "w0/venue.toml", "--accounts", "accounts.csv", "--list", "own.csv"]
    chain.run("genesis", "confirm", "next-genesis.toml", *own)
    assert len((chain.home / "own.csv").read_text().splitlines()) < 2000
    chain.run("export-accounts", "base.csv", "--validator", ARCHIVE, *reader, "--to-height", before)
    assert len((chain.home / "base.csv").read_text().splitlines()) > end


def test_a_number_that_no_disk_remembers_goes_to_no_other_venue(programs: Consortium) -> None:
    chain = programs
    chain.program = chain.today
    chain.found()
    chain.start()
    chain.pay(0)
    chain.drain()
    for v in EVERYONE:
        shutil.copytree(chain.home / f"v{v}/data", chain.home / f"backup{v}")
    chain.start()
    given_up = outcome(chain, 0, 1, OPEN)["opened"]
    chain.kill()
    for v in EVERYONE:
        shutil.rmtree(chain.home / f"v{v}/data")
        shutil.move(chain.home / f"backup{v}", chain.home / f"v{v}/data")
    chain.migrate("--give-up")
    chain.start()
    chain.reopen(0, venue=1)
    assert outcome(chain, 1, 1, OPEN)["opened"] > given_up
