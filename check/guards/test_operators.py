"""The operator's commands on a genesis that its members have signed."""

import json
from typing import Any

from consortium import until
from harbour import ASSETS, LEDGER, Harbour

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


def test_status_finds_the_validators_that_have_replaced_every_founder(empty: Harbour) -> None:
    chain, reader = empty, ["--key", "w0/venue.key"]
    chain_id = chain.assemble(LEDGER, "--notice-s", 1)
    chain.set_up(chain_id)
    chain.start()
    for old in range(4):
        new, epochs = old + 4, chain.run("epochs", *reader)
        chain.make_validator(new)
        chain.set_up(chain_id, "--number", new, validators=[new])
        (chain.home / f"v{new}/epochs.json").write_text(json.dumps(epochs))
        chain.launch(new)
        chain.decree([{"seat": new, "files": [f"v{new}/validator.toml"]}, {"unseat": old}])
        until("it is seated", lambda v=new: chain.is_healthy(v) and chain.status(v)["epoch"] == v - 3)
    until("the last founder has left", lambda: not chain.is_healthy(3))
    assert [it["validator"] for it in chain.run("status", *reader)["validators"]] == [4, 5, 6, 7]


def test_a_private_venues_review_does_not_wait_on_others_accounts(empty: Harbour) -> None:
    chain, reader = empty, ["--key", "w0/venue.key"]
    others = ", { count = 1000000, asset = 0, venue = 2, balance = 1 }]"
    ledger = LEDGER.replace("balance = 1000 }]", "balance = 1000 }" + others)
    chain.set_up(chain.assemble(ledger, "--private"), "--accounts", "openings/accounts.csv")
    chain.start()
    began = chain.run("reopen", "--show", *reader, "--journal", "journal", "--timeout", 120)["height"]
    assert chain.run("account", 0, *reader)["height"] - began < 50, "it takes a commit for every 16 pages"


def test_a_private_venue_reviews_and_verifies_accounts_that_lie_scattered(empty: Harbour) -> None:
    chain, reader = empty, ["--key", "w0/venue.key"]
    # Venue 0 has one account in each of the first 200 pages, and then 20 whole pages.
    own = [*range(7, 200 << 10, 1 << 10), *range(300 << 10, 320 << 10)]
    keepers = dict.fromkeys(range(400 << 10), 1) | dict.fromkeys(own, 0)
    lines = "".join(f"{account},0,{venue},{account % 5}\n" for account, venue in keepers.items())
    (chain.home / "given.csv").write_text(f"account,asset,venue,balance\n{lines}")
    chain_id = chain.assemble(ASSETS, "--private", "--accounts", "given.csv")
    chain.set_up(chain_id, "--accounts", "openings/accounts.csv")
    chain.start()
    assert chain.outcomes(1, [{"settle": [[1, -1], [own[-1], 1]]}]) == ["ok"]
    runs = chain.run("reopen", "--show", *reader, "--journal", "journal")["accounts"]
    assert [(it["first"], it["last"]) for it in runs] == [*((n, n) for n in own[:200]), (own[200], own[-1])]

    chain.run("index", *reader, "--venue", 0, "--accounts", "openings/venue-0.csv", "--until", "height:2")
    report = chain.run("books", "verify", 0, *reader)
    assert (report["accounts"], report["differences"]) == (len(own), [])
