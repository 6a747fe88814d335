"""What the council, the issuer and the operators do to the chain. A fault strikes during most."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from typing import Any

from consortium import PATIENCE_S, until
from cycles import ISSUER, neighbour
from faults import Faults
from past import ARCHIVE, AUDITOR, HEIR, OPENING
from record import CLERK, ERA, IDS_IN_AN_ERA, VENUES, era, replace_text
from rig import ROLES, number_of

COUNCIL = ["--key", "chair/councillor.key"]
# The storm's own ids in an era begin here, far above the load's.
OWN_IDS = 9 * 10**7
DURING = ["kill", "terminate", "kill-all", "power-cut", "pause", "cut", "slow-disk", "kill-clients"]


class Changes:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.rig, self.offices, self.dice = faults, faults.rig, faults.offices, faults.dice
        self.serials, self.newcomers, self.admitted = count(1), list(range(4, HEIR)), count(CLERK + 1)

    def kinds(self) -> dict[str, Callable[[], None]]:
        kinds = [self.suspend, self.administer, self.rekey, self.replace, self.admit, self.halt, self.restart]
        return {kind.__name__: kind for kind in kinds}

    def desk(self, venue: int, number: int | None = None) -> list[object]:
        number = number or era() * IDS_IN_AN_ERA + OWN_IDS + next(self.serials)
        key = ["--key", f"w{venue}/venue.key", "--journal", f"w{venue}/storm.journal"]
        return [*key, "--id", number, "--timeout", PATIENCE_S]

    def strike(self) -> None:
        time.sleep(self.dice.uniform(0, 1.3))
        self.dice.choice([self.faults.hold, self.faults.kinds()[self.dice.choice(DURING)]])()

    def decree(self, *orders: Any) -> None:
        self.faults.settle()
        name, file = f"decree-{next(self.serials)}", self.rig.write_lines("orders", list(orders))
        digest = self.rig.run("council", "draft", file, "--out", name, *AUDITOR)["digest"]
        self.rig.run("council", "sign", name, *COUNCIL, "--agree", digest, "--out", f"{name}.signed")
        self.rig.run("council", "submit", f"{name}.signed", *self.desk(CLERK))

    def begin_epoch(self, *orders: Any) -> None:
        epoch = self.rig.learn_epochs()["epoch"]
        self.decree(*orders)
        self.strike()
        until("the epoch begins", lambda: self.rig.attempt("epochs", *AUDITOR).get("epoch") == epoch + 1)
        self.rig.learn_epochs()

    def new_key(self) -> str:
        self.rig.run("keygen", "venue", folder := f"key-{next(self.serials)}")
        return folder

    def suspension(self, venue: int) -> Any:
        return {"suspend": {"venue": venue, "pledgees": self.dice.choice(["keep", "block"])}}

    def suspend(self) -> None:
        self.decree(self.suspension(venue := self.dice.randrange(VENUES)))
        self.strike()
        self.decree({"resume": venue})

    def administer(self) -> None:
        """The administrator's load debits some of its neighbour's accounts, and reads others."""
        venue = neighbour(by := self.dice.randrange(VENUES))
        self.decree(self.suspension(venue), {"administer": {"venue": venue, "by": by}})
        time.sleep(2)
        self.strike()
        self.decree({"resume": venue})

    def rekey(self) -> None:
        """The office goes on with the old key for a while. Half of these are after a theft."""
        venue, folder, is_stolen = self.dice.randrange(VENUES), self.new_key(), self.dice.random() < 0.5
        rekeying = {"rekey": venue, "files": [f"{folder}/venue.toml"]}
        self.begin_epoch(*[self.suspension(venue)] * is_stolen, rekeying)
        self.faults.hold()
        Path(folder, "venue.key").replace(f"w{venue}/venue.key")
        self.faults.settle()
        self.offices.delegate(venue)
        for role in ROLES:
            self.offices.relaunch(role, venue, may_lose_journals=True)
        self.offices.relaunch("payer", (venue - 1) % VENUES)
        if is_stolen:
            self.decree({"resume": venue})

    def replace(self) -> None:
        if not self.newcomers:
            return
        rig, old, new = self.rig, self.faults.one_to_betray(), self.newcomers.pop(0)
        assert old != ARCHIVE
        self.faults.settle()
        rig.make_validator(new)
        rig.set_up(rig.chain_id, *OPENING, "--number", new, validators=[new])
        Path(f"v{new}/epochs.json").write_text(json.dumps(rig.learn_epochs()))
        rig.launch(new)
        self.begin_epoch({"seat": new, "files": [f"v{new}/validator.toml"]}, {"unseat": number_of(old)})
        rig.seated = [*(v for v in rig.seated if v != old), new]
        self.faults.settle()
        rig.terminate([old])

    def admit(self) -> None:
        self.begin_epoch({"admit": next(self.admitted), "files": [f"{self.new_key()}/venue.toml"]})

    def halt(self) -> None:
        for order, then in ("halt", self.strike), ("resume", self.faults.settle):
            self.faults.settle()
            file = self.rig.write_lines(order, [{order: {"asset": 0}}])
            assert self.rig.run("submit", file, *self.desk(ISSUER))["failures"] == []
            then()

    def restart(self) -> None:
        """Every disk is whole, so no height is lost. Old batches and read keys end all the same."""
        self.faults.settle()
        self.rig.kill()
        self.faults.recorder.add("restarting")
        self.rig.run("migrate", "all", *(f"v{v}/config.toml" for v in self.rig.seated), "--give-up", *COUNCIL)
        self.faults.bring_back(self.rig.seated)
        self.faults.settle()
        self.rig.learn_epochs()
        desks = [self.desk(venue, (era() + 1) * IDS_IN_AN_ERA) for venue in range(VENUES + 1)]
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda desk: self.rig.run("reopen", *desk), desks))
        replace_text(ERA, str(era() + 1))
        for venue in range(VENUES):
            self.offices.delegate(venue)
            for role in "index", "lookups", "readers":
                self.offices.relaunch(role, venue)
