"""After a `--give-up`, nothing that ran in the lost history runs again with another meaning."""

import json
import shutil
from typing import Any

import pytest

from consortium import ARCHIVE, BALANCE, EVERYONE, Consortium

OPEN = {"open": {"asset": 0}}
READER = ["--key", "w0/venue.key"]


@pytest.fixture
def chain(programs: Consortium) -> Consortium:
    programs.program = programs.today
    programs.found()
    programs.start()
    return programs


def pay(source: int, target: int, amount: int) -> dict[str, Any]:
    return {"settle": [[source, -amount], [target, amount]]}


def submit(chain: Consortium, venue: int, number: int, lines: list[Any], journal: str = "journal") -> Any:
    (chain.home / "cycle").write_text("\n".join(map(json.dumps, lines)))
    who = ["--key", f"w{venue}/venue.key", "--journal", f"w{venue}/{journal}"]
    return chain.run("submit", "cycle", "--id", number, "--receipts", "saved", *who)


def failed(report: Any) -> list[int]:
    return [failure["line"] for failure in report["failures"]]


def balance(chain: Consortium, account: int) -> int:
    return int(chain.run("account", account, *READER)["account"]["balance"])


def test_a_failed_line_that_was_sent_again_in_another_form_is_paid_once(chain: Consortium) -> None:
    [(before, _)] = chain.pay(7)
    first, again = (
        [pay(0, 1, 5), pay(2, 3, BALANCE + 9)],
        [pay(4, 2, BALANCE), pay(2, 3, BALANCE + 9) | {"ref": "again"}],
    )
    assert failed(submit(chain, 0, 1, first)) == [2]
    assert failed(submit(chain, 0, 2, again, "another")) == []
    chain.drain()
    chain.migrate("--give-up", "--height", before)
    chain.start()

    assert failed(submit(chain, 0, 2, again, "another")) == []
    submit(chain, 0, 3, [pay(5, 2, BALANCE)], "new")
    for journal in "journal", "journal", "new":
        assert failed(submit(chain, 0, 1, first, journal)) == [2]
    assert [balance(chain, 1), balance(chain, 3)] == [BALANCE + 5, 2 * BALANCE + 9]
    last = chain.run("verify", "saved/0-1048576.json")["height"]
    chain.run("audit", "--validator", ARCHIVE, *READER, "--to-height", last)
    chain.run("index", *READER, "--until", f"height:{last}")
    assert chain.run("books", "verify", 0, *READER)["differences"] == []


def test_read_keys_outlast_a_give_up_only_if_too_few_disks_are_lost_to_undo_a_receipt(
    chain: Consortium,
) -> None:
    chain.run("delegate", "reader.key", *READER)
    for lost, code in (2, None), (3, "bad_credential"):
        chain.pay(lost)
        chain.drain()
        for v in [v for v in EVERYONE if v != ARCHIVE][:lost]:
            shutil.rmtree(chain.home / f"v{v}/data")
        assert chain.migrate("--give-up")["ends_read_keys"] == bool(code)
        chain.start()
        assert chain.attempt("account", 1, "--key", "reader.key").get("error", {}).get("code") == code
