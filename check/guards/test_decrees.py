"""What a council changes while a real, private chain runs, and the faults that may meet a change."""

import json
import os
import shutil
import sqlite3
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from consortium import EVERYONE, until
from harbour import LEDGER, Harbour
from test_epochs import AUDITOR, COUNCIL, OPENING, PAYMENT, Payer, await_epoch, replace
from test_stolen_keys import connect


class Private(Harbour):
    chain_id: str

    def begin(self, ledger: str = LEDGER, *flags: str) -> None:
        self.chain_id = self.assemble(ledger, "--private", "--notice-s", 0, *flags)
        self.set_up(self.chain_id, *OPENING)

    def change(self, *orders: Any) -> None:
        epoch = self.run("epochs", *AUDITOR)["epoch"]
        self.decree(list(orders))
        await_epoch(self, epoch + 1)

    def draft_error(self, *orders: Any) -> str:
        file = self.write_lines("orders", list(orders))
        error = self.attempt("council", "draft", file, "--out", "refused", *AUDITOR)["error"]
        assert error["code"] == "bad_orders"
        return str(error["message"])


@pytest.fixture
def private(tmp_path: Path) -> Iterator[Private]:
    with closing(Private(tmp_path, Path(os.environ["PROGRAMS"], "tidewater"))) as chain:
        yield chain


def test_a_decree_sets_quotas_and_a_restart_allows_for_them(private: Private) -> None:
    chain = private
    chain.begin(f"open_quota = 1\n{LEDGER}")
    chain.start()

    def opens(venue: int) -> int:
        return sum("failed" not in it for it in chain.outcomes(venue, [{"open": {"asset": 0}}] * 20))

    assert opens(1) == 1
    chain.change({"set": {"open_quota": 3, "open_quota.1": 10, "open_quota.2": 0}})
    assert [opens(venue) for venue in range(3)] == [3, 9, 0]
    assert "no venue" in chain.draft_error({"set": {"open_quota.3": 1}})
    assert "no parameter" in chain.draft_error({"set": {"open_quota.01": 1}})
    assert "32 bits" in chain.draft_error({"set": {"open_quota": 2**64 - 1}})

    chain.change({"set": {"open_quota.1": 0}})
    chain.kill()
    orders = chain.write_lines("orders", [{"set": {"open_quota": 4}}])
    restart = ["migrate", "all", *(f"v{v}/config.toml" for v in EVERYONE), "--give-up", *COUNCIL]
    assert "only a decree" in chain.attempt(*restart, "--orders", orders)["error"]["message"]
    chain.run(*restart)
    chain.start()
    # The 300 accounts of the genesis, one for each asset that could be listed, and the highest quotas.
    assert chain.get(0, "/v1/epochs")["hand_overs"][-1]["plan"]["retires_below"] == 300 + 2**16 + 3 + 10 + 1
    chain.run("audit", "--validator", 0, *AUDITOR, *OPENING)


@pytest.mark.parametrize("may_create", [True, False])
def test_an_indexer_goes_on_when_a_decree_makes_the_chain_private(private: Private, may_create: bool) -> None:
    chain = private
    chain.set_up(chain.assemble(LEDGER, "--notice-s", 0))
    chain.start()
    chain.run("keygen", "auditor", "regulator")
    reader = ["--key", "w1/venue.key", "--venue", "1"]

    def pays_and_finds(reference: str) -> None:
        chain.outcomes(0, [{"settle": [[0, -1], [100, 1]], "ref": reference}])
        until(
            "it is in the books", lambda: chain.attempt("books", "reference", reference).get("transactions")
        )

    def tables() -> list[Any]:
        with closing(sqlite3.connect(chain.home / "books.db")) as books:
            return books.execute("SELECT name FROM sqlite_schema").fetchall()

    with subprocess.Popen([chain.program, "index", *reader], cwd=chain.home) as indexer:
        try:
            pays_and_finds("before")
            if not may_create:
                # SQLite has no roles, but refuses a table that has an index's name.
                with closing(sqlite3.connect(chain.home / "books.db", timeout=60)) as books:
                    for name in "first_view", "tidewater_first_view":
                        books.execute(f"CREATE INDEX {name} ON books (height)")
            before = tables()
            chain.decree([{"auditors": 1, "files": ["regulator/auditor.toml"]}, {"set": {"private": 1}}])
            until("it is private", lambda: chain.run("epochs", *reader[:2])["epoch"] == 1)
            pays_and_finds("after")
            pays_and_finds("later")
            assert tables() == before + [("first_view",)] * may_create, "older readers go by that table"
        finally:
            indexer.terminate()


def test_a_council_replaces_itself_and_brings_back_no_retired_key(private: Private) -> None:
    chain = private
    chain.begin()
    chain.start()
    payer = Payer(chain)
    for role, name in ("venue", "new"), ("councillor", "heir"):
        chain.run("keygen", role, name)
    with payer.paying():
        replace(chain, chain.chain_id, old=0, new=4)
        chain.change({"rekey": 2, "files": ["new/venue.toml"]})
        chain.change(
            {"remove": 2}, {"council": {"threshold": 1, "size": 1}, "files": ["heir/councillor.toml"]}
        )
    payer.check_balance()
    assert "error" in chain.attempt("account", 200, "--key", "new/venue.key")
    for order in (
        {"rekey": 2, "files": ["w2/venue.toml"]},
        {"admit": 3, "files": ["w2/venue.toml"]},
        {"seat": 0, "files": ["v0/validator.toml"]},
        {"council": {"threshold": 1, "size": 1}, "files": ["chair/councillor.toml"]},
    ):
        assert "has or had" in chain.draft_error(order)
    shutil.rmtree(chain.home / "chair")
    (chain.home / "heir").rename(chain.home / "chair")
    chain.change({"set": {"checkpoint_heights": 512}})


@pytest.mark.parametrize("key", ["w1/venue.key", "clerk.key"])
def test_a_request_that_outlasts_its_key_gets_nothing_of_the_new_keys(private: Private, key: str) -> None:
    chain = private
    chain.begin()
    chain.start()
    chain.run("delegate", "clerk.key", "--key", "w1/venue.key")
    chain.run("keygen", "venue", "new")
    # It waits for the first transaction after the decree.
    path = f"/v1/venues/1/views?from_position={chain.next_position() + 1}&wait_ms=30000"
    with connect(chain, key) as link:
        link.request("GET", path)
        chain.change({"rekey": 1, "files": ["new/venue.toml"]})
        secret = chain.write_lines("secret", [PAYMENT | {"ref": "a secret"}])
        chain.run("submit", secret, "--key", "new/venue.key", "--journal", "new-journal", "--id", 1)
        answer = link.getresponse().read()
    assert b"a secret" not in answer
    assert b"bad_credential" in answer or json.loads(answer)["heights"] == []


@pytest.mark.parametrize("query", ["", "&as=onward&proof=true"])
def test_a_read_that_outlasts_its_key_gets_no_later_balance(private: Private, query: str) -> None:
    chain = private
    chain.begin()
    chain.start()
    chain.run("keygen", "venue", "new")
    height, status = chain.run("account", 100, "--key", "w1/venue.key")["height"], 200
    with connect(chain, "w1/venue.key") as link, ThreadPoolExecutor() as pool:
        change = pool.submit(chain.change, {"rekey": 1, "files": ["new/venue.toml"]})
        # One read is always waiting for a later height, so one is under way as the key is replaced.
        while status != 401 and not (change.done() and change.exception()):
            link.request("GET", f"/v1/accounts/100?min_height={height + 20}{query}")
            response = link.getresponse()
            status, answer = response.status, json.load(response)
            height = answer.get("height", height)
        change.result()
    [hand_over] = chain.run("epochs", *AUDITOR)["hand_overs"]
    assert height <= hand_over["plan"]["base"]["height"]


def test_a_newcomer_logs_all_of_a_long_epoch_that_has_a_retired_key(private: Private) -> None:
    chain = private
    chain.begin()
    chain.start()
    until("the epoch is long", lambda: chain.status(0)["certified_height"] > 300)
    replace(chain, chain.chain_id, old=0, new=4)
    replace(chain, chain.chain_id, old=1, new=5)
    chain.kill()
    report = chain.words("migrate", "report", "--config", "v5/config.toml", "--out", "report")
    assert "folder is at height" in report
    assert "lacks height" not in report


def test_evidence_outlasts_an_epoch_and_a_restart_until_its_liar_is_unseated(private: Private) -> None:
    chain, honest = private, [0, 1, 2]
    chain.begin(LEDGER, "--test")  # The lab lies on no other.
    chain.start(honest)
    (chain.home / "cue").write_text("0")
    lying = ["liar", "--config=v3/config.toml", "--behaviour=equivocate", "--from-file=cue", "--tally=tally"]
    liar = subprocess.Popen([chain.program.with_name("tidewater-lab"), *lying], cwd=chain.home)
    chain.children.append(liar)
    until("all have saved it", lambda: len(list(chain.home.glob("v[012]/epochs.json.evidence"))) == 3)
    liar.kill()
    chain.change({"set": {"checkpoint_heights": 512}})
    chain.kill()
    chain.start(honest)

    def marked() -> list[int]:
        return [it["validator"] for it in chain.status(0)["peers"] if it["equivocated"]]

    def verified(evidence: Any) -> Any:
        (chain.home / "evidence.json").write_text(json.dumps(evidence))
        (chain.home / "epochs.json").write_text(json.dumps(chain.get(0, "/v1/epochs")))
        return chain.attempt("evidence", "evidence.json", "--epochs", "epochs.json")

    [kept] = chain.get(0, "/v1/evidence")
    [proved] = verified([kept])["proved"]
    assert (marked(), proved["epoch"], proved["order"]) == ([3], 0, {"unseat": 3})
    flipped = kept["proof"][:-2] + f"{int(kept['proof'][-2:], 16) ^ 1:02x}"
    for lie in {"validator": 1}, {"epoch": 1}, {"epoch": 9}, {"round": 0}, {"proof": flipped}, {"proof": "z"}:
        assert verified([kept | lie])["error"]["code"] == "bad_evidence"

    replace(chain, chain.chain_id, old=3, new=4)
    assert marked() == []
    assert verified(chain.get(0, "/v1/evidence"))["proved"] == [proved | {"order": None}]


@pytest.mark.parametrize("lost", [[], [1], [1, 2]])
def test_everyone_dies_in_the_middle_of_a_change(private: Private, lost: list[int]) -> None:
    """A quorum has signed a hand-over that replaces validator 0, and no founder has saved it."""
    chain = private
    chain.begin()
    chain.start()
    payer = Payer(chain)
    payer.pay()
    obstacles = [chain.home / f"v{v}/epochs.json.draft" for v in range(5)]
    chain.make_validator(4)
    chain.set_up(chain.chain_id, *OPENING, "--number", 4, validators=[4])
    for obstacle in obstacles:
        obstacle.mkdir()
    chain.launch(4)
    file = chain.write_lines("orders", [{"seat": 4, "files": ["v4/validator.toml"]}, {"unseat": 0}])
    digest = chain.run("council", "draft", file, "--out", "d", *AUDITOR)["digest"]
    chain.run("council", "sign", "d", *COUNCIL, "--agree", digest, "--out", "d.0")
    chain.spawn("council", "submit", "d.0", *chain.desk(0))
    chain.spawn("submit", "payment", *chain.desk(1, 2)[:3], "another-journal", "--id", 2)
    until("two have stopped", lambda: sum(it.poll() is not None for it in chain.nodes.values()) > 1)
    for child in chain.children:
        child.kill()
        child.wait()
    chain.nodes.clear()
    for obstacle in obstacles:
        obstacle.rmdir()
    for v in lost:
        shutil.rmtree(chain.home / f"v{v}/data")

    if len(lost) > 1:
        chain.migrate("--give-up", *COUNCIL, "--absent", 4, "--receipt", f"receipts/1-{1 << 20}.json")
        chain.run("migrate", "apply", "v3/epochs.json", "--config", "v4/config.toml")
        chain.start([1, 2, 3, 4])
        chain.reopen(100)
        chain.reopen(100, 1)
        balance = int(chain.run("account", 0, "--key", "w0/venue.key")["account"]["balance"])
        assert balance in (1001, 1002)
    else:
        chain.launch(0)
        del chain.nodes[0]
        chain.start([1, 2, 3, 4])
        payer.pay()
        payer.pay()
        payer.check_balance()
    assert chain.run("epochs", *AUDITOR)["validators"] == [1, 2, 3, 4]
    chain.run("audit", "--validator", 3, *AUDITOR, *OPENING)
