"""A real, private chain changes its members by decree, while a venue keeps paying."""

import json
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

from consortium import PATIENCE_S, until
from harbour import LEDGER, Harbour

OPENING = ["--accounts", "openings/accounts.csv"]
AUDITOR = ["--key", "regulator/auditor.key"]
COUNCIL = ["--key", "chair/councillor.key"]
# Venue 1 pays 1 from its account 100 to venue 0's account 0, which opens with 1000.
PAYMENT = {"settle": [[100, -1], [0, 1]]}


class Payer:
    """Pays once under each id from 1 up."""

    def __init__(self, chain: Harbour) -> None:
        self.chain, self.paid = chain, 0
        chain.write_lines("payment", [PAYMENT])

    def pay(self) -> None:
        desk = self.chain.desk(1, self.paid + 1)
        words = ["submit", "payment", *desk, "--receipts", "receipts", "--timeout", PATIENCE_S]
        assert self.chain.run(*words)["failures"] == []
        self.paid += 1

    @contextmanager
    def paying(self) -> Iterator[None]:
        enough = Event()

        def keep_paying() -> None:
            while not enough.wait(0.2):
                self.pay()

        with ThreadPoolExecutor(1) as pool:
            payments = pool.submit(keep_paying)
            try:
                yield
            finally:
                enough.set()
            payments.result()

    def check_balance(self) -> None:
        read = self.chain.run("account", 0, "--key", "w0/venue.key")
        assert int(read["account"]["balance"]) == 1000 + self.paid


def await_epoch(chain: Harbour, epoch: int) -> None:
    until(f"epoch {epoch} begins", lambda: chain.run("epochs", *AUDITOR)["epoch"] == epoch)


def replace(chain: Harbour, chain_id: str, old: int, new: int) -> None:
    epochs = chain.run("epochs", *AUDITOR)
    chain.make_validator(new)
    chain.set_up(chain_id, *OPENING, "--number", new, validators=[new])
    (chain.home / f"v{new}/epochs.json").write_text(json.dumps(epochs))
    chain.launch(new)
    chain.decree([{"seat": new, "files": [f"v{new}/validator.toml"]}, {"unseat": old}])
    await_epoch(chain, epochs["epoch"] + 1)
    until("the newcomer is healthy", lambda: chain.is_healthy(new))


def test_a_private_chain_changes_its_members_under_load(empty: Harbour) -> None:
    chain = empty
    chain_id = chain.assemble(LEDGER, "--private", "--notice-s", 1)
    chain.set_up(chain_id, *OPENING)
    chain.start()
    payer = Payer(chain)
    payer.pay()
    # Every chain from before protocol 12 has had an offline hand-over.
    chain.hand_over()

    with payer.paying():
        chain.run("keygen", "venue", "w3")
        chain.decree([{"admit": 3, "files": ["w3/venue.toml"]}])
        await_epoch(chain, 2)
        replace(chain, chain_id, old=0, new=4)
        # A lost key: its validator is gone before the decree, so every other is needed.
        chain.kill([0, 1])
        replace(chain, chain_id, old=1, new=5)
        # Both newcomers are needed for these payments.
        chain.kill([2])
        before = payer.paid
        until("payments go on", lambda: payer.paid > before + 2)
        chain.start([2])
    payer.check_balance()
    assert chain.outcomes(3, [{"noop": {}}]) == ["ok"]
    assert chain.attempt("account", 0, "--key", "w1/venue.key").get("account") is None
    assert chain.refusal("statement", 0, "--key", "w1/venue.key") == "not_permitted"

    # Everyone is killed just after a payment, and two disks are lost.
    payer.pay()
    chain.kill()
    for v in 3, 4:
        shutil.rmtree(chain.home / f"v{v}/data")
    seated, last = [2, 3, 4, 5], f"receipts/1-{payer.paid << 20}.json"
    chain.migrate("--give-up", *COUNCIL, "--receipt", last, validators=seated)
    chain.start(seated)
    payer.check_balance()
    chain.run("audit", "--validator", 2, *AUDITOR, *OPENING)
