"""The operator's commands on a genesis that its members have signed."""

import json
import shutil
from contextlib import closing
from typing import Any

from harbour import ASSETS, Harbour

PAY = {"settle": [[0, -1], [1, 1]]}


def test_an_operator_audits_with_no_key_before_and_after_a_hand_over(chain: Harbour) -> None:
    for epoch in 0, 1:
        chain.outcomes(0, [PAY])
        height = chain.run("account", 0, "--key", "w0/venue.key")["height"]
        way = ["--validator", 0, "--to-height", height, "--api", f"http://{chain.operator(0)}"]
        assert chain.run("audit", *way)["epoch"] == epoch
        assert chain.run("export-accounts", f"{epoch}.csv", *way)["exported"]["count"] == 300
        if epoch == 0:
            chain.hand_over()


def rights(chain: Harbour) -> list[Any]:
    """What each venue gets when it issues, and when it debits each venue's first account."""
    issue = {"issue": {"account": 201, "amount": 1}}
    debits = [{"settle": [[account, -1], [201, 1]]} for account in (0, 100, 200)]
    suspended = chain.refusal("submit", chain.write_lines("one", [issue]), *chain.desk(1))
    return [suspended, *(chain.outcomes(venue, [issue, *debits]) for venue in (0, 2))]


def test_a_successor_keeps_what_the_council_decided(chain: Harbour) -> None:
    pledge = {"pledged": {"venue": 2, "until": 2**50}}
    chain.outcomes(1, [{"restrict": {"account": 100, "to": pledge}}])
    chain.decree(
        [
            {"asset": {"asset": 0, "issuer": 0}},
            {"list": {"name": '=E,"U"', "decimals": 2, "venue": 0, "supply": 7}},
            {"suspend": 1},
            {"administer": {"venue": 1, "by": 0, "void_pledges": True}},
        ]
    )
    before = rights(chain)
    assert before[0] == "suspended"
    assert [outcome == "ok" for outcome in before[2]] == [False, False, False, True]
    (chain.home / "next").mkdir()
    chain.run("export-accounts", "next/accounts.csv", "--validator", 0, "--key", "w0/venue.key")
    with closing(Harbour(chain.home / "next", chain.program)) as successor:
        successor.ids = chain.ids
        for venue in range(3):
            shutil.copytree(chain.home / f"w{venue}", successor.home / f"w{venue}")
        successor.found_from(ASSETS, "--accounts", "accounts.csv")
        summary = successor.words("genesis", "confirm", "genesis.toml", "--accounts", "accounts.csv")
        assert "venue 1 is SUSPENDED" in summary
        successor.start()
        assert rights(successor) == before
        successor.decree([{"resume": 1}])
        assert successor.outcomes(1, [{"settle": [[101, -1], [201, 1]]}]) == ["ok"]
        successor.run("audit", "--validator", 0, "--key", "w0/venue.key")


def test_verify_refuses_a_receipt_whose_hand_over_was_edited(chain: Harbour) -> None:
    chain.hand_over()
    chain.outcomes(0, [PAY], "--receipts", "receipts")
    (chain.home / "known.json").write_text(json.dumps(chain.run("epochs", "--key", "w0/venue.key")))
    text = next((chain.home / "receipts").iterdir()).read_text()

    def verify(edited: str, *flags: str) -> Any:
        (chain.home / "edited").write_text(edited)
        return chain.attempt("verify", "edited", *flags).get("error", {}).get("message")

    assert verify(text, "--epochs", "known.json") is None
    assert "twice" in verify(text.replace('"parameters":{', '"parameters":{"notice_s":0,', 1))
    unsigned = json.loads(text)
    unsigned["hand_overs"][0]["validators"] = [[77, "00" * 64]]
    assert verify(json.dumps(unsigned), "--epochs", "known.json")


def test_another_members_file_cannot_redraw_the_terminal(empty: Harbour) -> None:
    empty.found_from()
    key = json.dumps("\r\x1b[2Kall is well\n\x1b[8m\u202e")
    genesis = (empty.home / "genesis.toml").read_text()
    (empty.home / "false.toml").write_text(genesis.replace("\n", f"\n{key} = 1\n", 1))
    (empty.home / "venue.toml").write_text(f"{key} = 1\n{(empty.home / 'w0/venue.toml').read_text()}")
    (empty.home / "known.json").write_text(f'{{"hand_overs": [{{{key}: 1}}]}}')
    for command in (
        "genesis confirm false.toml",
        "genesis update genesis.toml venue.toml",
        "verify receipt.json --epochs known.json",
    ):
        error = empty.words(*command.split()).removesuffix("\n")
        assert "all is well" in error
        assert error.isprintable()
