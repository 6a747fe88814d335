"""The chain with a past is what it claims to be, and can found a successor."""

import shutil
from contextlib import closing

from harbour import ASSETS, VENUES, Harbour
from past import ADMITTED, ARCHIVE, AUDITOR, FIRST_ID, HEIR, OPENING, Past


def test_its_members_have_changed_and_only_its_archive_has_the_first_height(past: Past) -> None:
    assert past.run("epochs", *AUDITOR)["validators"] == [1, 2, 3, HEIR]
    assert [v for v in past.nodes if past.status(v)["oldest_height"] == 1] == [ARCHIVE]
    assert "error" in past.attempt("account", 0)
    assert "error" in past.attempt("account", 0, "--key", "former-w0/venue.key")
    assert past.outcomes(0, [{"settle": [[0, -1], [100, 1]]}]) == ["ok"]
    assert past.outcomes(ADMITTED, [{"noop": {}}]) == ["ok"]
    past.run("audit", "--validator", ARCHIVE, *AUDITOR, *OPENING)


def test_a_private_successor_has_its_balances_its_used_ids_and_its_admitted_venue(past: Past) -> None:
    assert past.outcomes(0, [{"settle": [[0, -1], [100, 1]]}]) == ["ok"]
    past.run("export-accounts", "accounts.csv", "--validator", HEIR, *AUDITOR)
    past.kill()
    (home := past.home / "next").mkdir()
    for venue in range(len(VENUES) + 1):
        shutil.copytree(past.home / f"w{venue}", home / f"w{venue}")
    with closing(Harbour(home, past.program)) as successor:
        ledger, members = ASSETS.replace("venues = 3", "venues = 4"), [*VENUES, f"w{ADMITTED}/venue.toml"]
        flags = ["--private", "--accounts", "../accounts.csv"]
        successor.set_up(successor.assemble(ledger, *flags, venues=members), *OPENING)
        successor.start()
        for venue in 0, ADMITTED:
            successor.reopen(2 * FIRST_ID, venue)
        assert successor.run("account", 100, *AUDITOR)["account"]["balance"] == "1001"
        again = successor.write_lines("again", [{"settle": [[0, -1], [100, 1]]}])
        for number in 1, FIRST_ID:
            assert successor.refusal("submit", again, *successor.desk(0, number)) == "used_before"
