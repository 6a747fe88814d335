"""Private chains. Only `pytest.fail` shows an open bug, so a failed assertion still fails CI."""

import json
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import pytest

from consortium import EVERYONE, until
from harbour import ASSETS, VENUES, Harbour


def found_private(chain: Harbour, *accounts: str) -> None:
    """Each account is given by its fields, and is of asset 0."""
    listed = ", ".join(f"{{ count = 1, asset = 0, {fields} }}" for fields in accounts)
    ledger, opening = f"{ASSETS}accounts = [{listed}]", ["--accounts", "openings/accounts.csv"]
    chain.set_up(chain.assemble(ledger, "--private"), *opening)


def read(chain: Harbour, venue: int, account: int) -> Any:
    return chain.attempt("account", account, "--key", f"w{venue}/venue.key").get("account")


def test_a_failed_payment_does_not_give_the_funders_balance(empty: Harbour) -> None:
    funded = "venue = 0, balance = 0, funder = 0, mandates = [1]"
    found_private(empty, "venue = 0, balance = 617", funded, *["venue = 1, balance = 0"] * 2)
    empty.start()
    assert read(empty, 1, 0) is None
    # Its own empty account makes each fail, so nothing moves.
    tries = [{"settle": [[1, -amount], [2, -1], [3, amount + 1]]} for amount in range(1, 1000)]
    short = [outcome["failed"]["insufficient_funds"] for outcome in empty.outcomes(1, tries)]
    assert short == [{"account": 2, "short": [{"account": 2, "shortfall": "1"}]}] * len(tries)
    drawn = empty.outcomes(1, [{"settle": [[1, -amount], [3, amount]]} for amount in (618, 617)])
    assert drawn[0] == {"failed": "declined"}
    assert "drew" in drawn[1]


def test_a_private_genesis_confirms_no_guess_at_the_balances(empty: Harbour) -> None:
    found_private(empty, "venue = 0, balance = 100", "venue = 1, balance = 7", "venue = 2, balance = 3")
    heading = "account,asset,venue,balance,funder,mandates,restriction,meter_on,meter_for,used,open\n"

    def is_confirmed(guess: int) -> bool:
        rows = (f"{n},0,{n},{balance},,,,,,,\n" for n, balance in enumerate([100, guess, 10 - guess]))
        (empty.home / "guess.csv").write_text(heading + "".join(rows))
        return "error" not in empty.attempt("genesis", "confirm", "genesis.toml", "--accounts", "guess.csv")

    assert not any(map(is_confirmed, range(11)))
    empty.run("genesis", "confirm", "genesis.toml", "--accounts", "openings/accounts.csv")


def test_a_given_file_of_accounts_is_salted_and_so_is_all_that_follows_from_it(empty: Harbour) -> None:
    (empty.home / "given.csv").write_text("account;asset;venue;balance\r\n0;0;0;100\r\n1;0;1;7")
    chain_id = empty.assemble(ASSETS, "--private", "--accounts", "given.csv")
    assert (
        empty.refusal("genesis", "confirm", "genesis.toml", "--accounts", "given.csv") == "bad_accounts_file"
    )
    empty.set_up(chain_id, "--accounts", "openings/accounts.csv")
    empty.start()
    assert empty.outcomes(0, [{"settle": [[0, -1], [1, 1]]}]) == ["ok"]
    assert read(empty, 1, 1)["balance"] == "8"

    (empty.home / "again").mkdir()
    terms = ["--name", "harbour", "--ledger", "ledger.toml", "--out", "again/genesis.toml"]
    members = ["v0/validator.toml", *VENUES, "regulator/auditor.toml", "--no-council"]
    empty.run("genesis", "assemble", *terms, "--accounts", "given.csv", *members)
    first, second = ((empty.home / at / "openings/venue-0.csv").read_text() for at in (".", "again"))
    assert first != second


def test_a_failed_payment_does_not_show_that_a_hidden_account_is_frozen(empty: Harbour) -> None:
    found_private(empty, *["venue = 0, balance = 5"] * 2, "venue = 1, balance = 0")
    empty.start()
    assert empty.outcomes(0, [{"restrict": {"account": 1, "to": "all"}}]) == ["ok"]
    assert read(empty, 1, 1) is None
    free, frozen = empty.outcomes(1, [{"settle": [[2, -1], [payee, 1]]} for payee in (0, 1)])
    assert free["failed"] == frozen["failed"]


def test_a_net_that_pays_no_other_venue_does_not_show_that_a_hidden_account_is_frozen(empty: Harbour) -> None:
    found_private(
        empty, *["venue = 0, balance = 0"] * 3, "venue = 1, balance = 2", *["venue = 1, balance = 0"] * 2
    )
    empty.start()
    assert empty.outcomes(0, [{"restrict": {"account": n, "to": "all"}} for n in (1, 2)]) == ["ok"] * 2

    def probe(payee: int) -> Any:
        # Venue 1 knows that account 2 is frozen. The last two trades settle only together.
        trades = [[[2, 1], [3, -2], [4, 1]], [[payee, 1], [4, -1]], [[4, 1], [5, -1]], [[4, -1], [5, 1]]]
        (outcome,) = empty.outcomes(1, [{"net": [{"settle": trade} for trade in trades]}])
        assert "ok" not in outcome["netted"]["trades"][:2]
        return outcome

    assert probe(0) == probe(1)


def test_a_mandate_does_not_show_a_pledge_to_another_venue(empty: Harbour) -> None:
    found_private(empty, "venue = 0, balance = 5, mandates = [1]")
    empty.start()
    pledge = {"pledged": {"venue": 2, "until": 4_102_444_800_123}}
    assert empty.outcomes(0, [{"restrict": {"account": 0, "to": pledge}}]) == ["ok"]
    assert [read(empty, venue, 0)["restriction"] for venue in (0, 1, 2)] == [pledge, "debits", pledge]


@pytest.mark.parametrize("hand_overs", [0, 1])
def test_a_newcomer_waits_for_its_seat(empty: Harbour, hand_overs: int) -> None:
    chain_id = empty.assemble(f"{ASSETS}accounts = []", "--private")
    opening, new = ["--accounts", "openings/accounts.csv"], len(EVERYONE)
    empty.set_up(chain_id, *opening)
    empty.start()
    for _ in range(hand_overs):
        until("heights are logged", lambda: empty.get(0, "/v1/headers/latest?min_height=10"))
        empty.kill()
        empty.migrate("--key", "chair/councillor.key")
        empty.start()
    empty.make_validator(new)
    empty.set_up(chain_id, *opening, "--number", new, validators=[new])
    epochs = empty.run("epochs", "--key", "w0/venue.key")
    (empty.home / f"v{new}/epochs.json").write_text(json.dumps(epochs))
    empty.launch(new)

    def is_waiting() -> bool:
        assert empty.nodes[new].poll() is None, (empty.home / f"v{new}.log").read_text()
        status = empty.get(new, "/v1/status") or {}
        return (status.get("phase"), status.get("epoch")) == ("unseated", hand_overs)

    until("it waits", is_waiting)


def test_assets_may_have_equal_supplies(empty: Harbour) -> None:
    empty.assemble("venues = 3\nassets = ['USD', 'EUR']\n", "--private")
    assert len(empty.run("genesis", "confirm", "genesis.toml")["assets"]) == 2


def test_a_suspended_key_that_repeats_a_paid_id_is_told_to_wait(empty: Harbour) -> None:
    """It may not read the receipt, which is no reason to end the id as `used_before`."""
    found_private(empty, "venue = 1, balance = 9", "venue = 1, balance = 0")
    empty.start()
    cycle = empty.write_lines("cycle", [{"settle": [[0, -1], [1, 1]]}])
    paying = ["submit", cycle, "--key", "w1/venue.key", "--id", 1, "--journal"]
    [paid] = empty.run(*paying, "first")["batches"]
    empty.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    assert empty.refusal(*paying, "second") == "suspended"
    # Some of these are refused the receipt just before the key is resumed, and ask why just after.
    with ThreadPoolExecutor(41) as pool:
        resuming = pool.submit(empty.decree, [{"resume": 1}])
        repeats: list[Future[Any]] = []
        while not resuming.done() and len(repeats) < 40:
            repeats.append(pool.submit(empty.attempt, *paying, f"during-{len(repeats)}"))
            time.sleep(0.1)
    resuming.result()
    assert "used_before" not in {it.result().get("error", {}).get("code") for it in repeats}
    assert [it["batch"] for it in empty.run(*paying, "second")["batches"]] == [paid["batch"]]
