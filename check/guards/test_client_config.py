"""A venue that keeps its flags in one file, and a program that reads errors by their class."""

import pytest
from tidewater import InvalidError, TidewaterError, UnansweredError

from consortium import until
from harbour import Harbour

PAY = {"settle": [[0, -1], [1, 1]]}


def test_one_file_stands_for_a_venues_flags(chain: Harbour, monkeypatch: pytest.MonkeyPatch) -> None:
    (chain.home / "genesis.toml").rename(chain.home / "w0/chain.toml")
    config = chain.home / "w0/client.toml"
    config.write_text("genesis = 'chain.toml'\nkey = 'venue.key'\njournal = 'own.journal'\n")
    monkeypatch.setenv("TIDEWATER_CLIENT", "w0/client.toml")
    assert chain.run("submit", chain.write_lines("cycle", [PAY]), "--id", 7)["run"] == "new"
    assert (chain.home / "w0/own.journal").exists()
    assert chain.run("paid", "--id", 7)["state"] == "committed"
    assert chain.run("account", 1)["account"]["balance"] == "1001"
    other = ["--key", "w1/venue.key", "--journal", "other.journal"]
    assert chain.run("submit", chain.write_lines("cycle", [{"noop": {}}]), "--id", 7, *other)["venue"] == 1
    assert "--key" in chain.words("council", "sign", "d", "--agree", "0", "--out", "e"), (
        "it is no councillor's"
    )

    config.write_text("genesis = 'chain.toml'\njornal = 'own.journal'\n")
    error = chain.attempt("account", 1)["error"]
    assert (error["code"], error["class"], "jornal" in error["message"]) == ("bad_config", "person", True)


def test_an_invalid_cycle_is_final_only_once_its_id_is_known_to_be_unused(chain: Harbour) -> None:
    def refusal(lines: list[object], number: int) -> tuple[str, str]:
        error = chain.attempt(
            "submit", chain.write_lines("cycle", lines), *chain.desk(0, number), "--timeout", 1
        )
        return error["error"]["code"], error["error"]["class"]

    chain.outcomes(0, [PAY])
    assert refusal([{"settle": 5}], 1) == ("id_in_use", "person")
    until(
        "it is looked up in time", lambda: refusal([{"settle": 5}], 2) == ("malformed_transaction", "final")
    )
    chain.kill([2, 3])
    assert refusal([{"settle": 5}], 2) == ("malformed_transaction", "retry")
    assert refusal([PAY], 2) == ("unanswered", "retry")


def test_python_has_the_same_classes() -> None:
    errors = UnansweredError("", "unanswered"), InvalidError("", "bad_id"), TidewaterError("", "a_new_one")
    assert [it.error_class for it in errors] == ["retry", "final", "person"]
