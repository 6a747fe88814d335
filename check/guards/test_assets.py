"""An amount beside a name is in the units of its own account's asset."""

from consortium import ACCOUNTS
from harbour import Harbour


def test_an_asset_that_a_later_council_lists_has_its_own_decimals(empty: Harbour) -> None:
    empty.found()
    empty.start()
    empty.drain()
    empty.run("keygen", "councillor", "chair")
    founding = {"council": {"threshold": 1, "size": 1}, "files": ["chair/councillor.toml"]}
    empty.migrate("--orders", empty.write_lines("founding", [founding]))
    empty.start()
    empty.decree([{"list": {"name": "EUR", "decimals": 2, "supply": 10**6, "venue": 0}}])
    empty.outcomes(0, [{"open": {"asset": 1}}])
    payer, payee = 2 * ACCOUNTS, 2 * ACCOUNTS + 1
    (empty.home / "names.csv").write_text(f"account,id,asset\n{payer},A,EUR\n{payee},B,EUR\n")
    empty.outcomes(0, [{"settle": [["A/EUR", "-10"], ["B/EUR", "10"]]}], "--directory", "names.csv")
    assert empty.run("account", payee, "--key", "w0/venue.key")["account"]["balance"] == "1000"
