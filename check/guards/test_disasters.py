"""Seeded disasters on a private chain, from which operators recover by the manual.

No surviving receipt is undone, no line is paid twice, and no right returns. `SEEDS=0-20` runs more.
An image here is a copy of a validator's whole folder, with the files beside its config. A harsher
run has exact images, stolen keys and lost journals too.
"""

import os
import re
import shutil
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

import pytest

from consortium import PATIENCE_S, until
from disasters import Disaster, code, config
from test_epochs import AUDITOR, await_epoch

FIRST, LAST = map(int, os.environ.get("SEEDS", "0-1").split("-"))
ROUNDS = 2
SUSPEND = {"suspend": {"venue": 2, "pledgees": "block"}}
# Each right of venue 2, with the order that gives it and the one that takes it away.
RIGHTS: dict[str, tuple[Any, Any]] = {
    "pay": ({"resume": 2}, SUSPEND),
    "issue": ({"asset": {"asset": 0, "issuer": 2}}, {"asset": {"asset": 0, "issuer": 0}}),
    "list": tuple({"allow_listing": {"venue": 2, "prefix": "W-", "count": n}} for n in (9, 0)),
}


class Run:
    def __init__(self, chain: Disaster, seed: int) -> None:
        self.chain, self.random = chain, Random(seed)
        # Payments have the even ids, and reopenings the odd ones.
        self.ids, self.numbers, self.councils = count(2, 2), count(4), count()
        self.paid: list[int] = []
        self.taken: set[str] = set()
        self.leavers: list[int] = []
        # How many of the payments each validator that has stopped holds, and the export.
        self.holds: dict[int | str, int] = {}

    def pay(self) -> None:
        self.paid.append(next(self.ids))
        self.shown = self.chain.settle(self.paid[-1])

    def take_a_right(self) -> None:
        right = self.random.choice(sorted(RIGHTS))
        self.chain.decree([RIGHTS[right][1]])
        self.taken.add(right)

    def replace_the_council(self) -> None:
        chain, epoch = self.chain, self.chain.run("epochs", *AUDITOR)["epoch"]
        chain.run("keygen", "councillor", "heir")
        chain.decree([{"council": {"threshold": 1, "size": 1}, "files": ["heir/councillor.toml"]}])
        await_epoch(chain, epoch + 1)
        (chain.home / "chair").rename(chain.home / f"former-{next(self.councils)}")
        (chain.home / "heir").rename(chain.home / "chair")

    def unseat(self) -> None:
        chain = self.chain
        old = self.random.choice([v for v in chain.seated if v != self.survivor])
        chain.swap(old, next(self.numbers))
        epoch = chain.run("epochs", *AUDITOR)["epoch"]
        until("the leaver has ended its epoch", lambda: chain.status(old)["epoch"] == epoch)
        chain.nodes[old].terminate()
        chain.nodes.pop(old).wait()
        self.leavers.append(old)
        self.holds[old] = len(self.paid)
        # Retired keys could have forged an export that stops short of the epoch's end.
        self.holds.pop("export", None)

    def export(self) -> None:
        self.chain.run("history", "export", "history", "--from", self.began, "--until", "now", *AUDITOR)
        self.holds["export"] = len(self.paid)

    def take_image(self, home: Path, image: Path) -> None:
        shutil.copytree(home, image)
        self.chain.start([self.survivor])

    def last_steps(self) -> None:
        """What happens just before the disaster."""

    def highest_sent(self) -> int:
        return self.paid[-1]

    def suffer(self) -> int:
        """Runs until a disaster, and says how many of the payments something that is left holds."""
        chain, random = self.chain, self.random
        chain.decree([order for order, _ in RIGHTS.values()])
        self.taken, self.holds = set(), {}
        shutil.rmtree(chain.home / "history", ignore_errors=True)
        self.began = chain.run("account", 0, *AUDITOR)["height"]
        self.pay()
        self.survivor = random.choice(chain.seated)
        chain.leave_behind(self.survivor)
        self.holds[self.survivor] = len(self.paid)
        home, image = chain.home / f"v{self.survivor}", chain.home / "image"
        if is_imaged := random.random() < 0.5:
            self.take_image(home, image)

        steps = [self.take_a_right, self.take_a_right, self.replace_the_council, self.unseat, self.export]
        for step in random.sample(steps, 4):
            print(step.__name__)
            step()
            self.pay()

        self.last_steps()
        chain.lose(v for v in chain.seated if v != self.survivor)
        if is_imaged:
            shutil.rmtree(home)
            image.rename(home)
        for v in [v for v in self.leavers if random.random() < 0.4]:
            shutil.rmtree(chain.home / f"v{v}")
            self.leavers.remove(v)
            self.holds.pop(v, None)
        self.has_notes = random.random() >= 0.4
        if not self.has_notes:
            for note in [
                *chain.home.glob("v*/epochs.json.council"),
                *chain.home.glob("v*/epochs.json.ids-*"),
            ]:
                note.unlink()
        return max(self.holds.values())

    def restart(self) -> None:
        chain = self.chain
        chain.catch_up_on_epochs(chain.seated)
        chain.report([*chain.seated, *self.leavers], self.survivor if "export" in self.holds else None)
        assert code(chain.draft(*self.shown)) == "ok", chain.review
        if code(chain.call()) != "ok":
            # The councillors know what they and their forerunners have signed.
            orders = chain.write_lines("orders", [SUSPEND] * bool(self.taken))
            chain.draft(*self.shown, "--orders", orders)
            if code(answer := chain.call()) != "ok":
                [name] = re.findall(r"--waive (council-\d+)`", answer["error"]["message"])
                assert code(chain.call("--waive", name)) == "ok"
        chain.finish("--discard-to", 10**9)

    def check_rights(self) -> None:
        council = until("it serves reads", lambda: self.chain.get(self.chain.seated[0], "/v1/council"))[
            "council"
        ]
        has = {"pay": True, "issue": council["assets"][0]["issuer"] == 2, "list": "listers" in council}
        assert 2 in council["suspended_keys"] or not any(has[right] for right in self.taken)

    def repeat(self, surviving: int) -> None:
        chain = self.chain
        kept = [number for number in self.paid if chain.times_paid(number)]
        assert kept[:surviving] == self.paid[:surviving]

        chain.run("reopen", *chain.desk(0))
        # The issuer's hold would stop every payment, and its key may be suspended.
        chain.decree([{"lift_hold": 2}])
        # Another machine reopens, with the lowest id that the chain takes.
        standby = ["--key", "w1/venue.key", "--journal", f"standby-{len(self.paid)}"]
        highest = int(chain.run("reopen", "--show", *standby)["highest_id"])
        if self.has_notes:
            assert highest == self.highest_sent()
            assert chain.refusal("reopen", *standby, "--id", highest - 1) == "bad_id"
        chain.run("reopen", *standby, "--id", highest + 1 + highest % 2)
        for number in self.paid:
            if number not in kept:
                assert code(chain.payment(number)) == "repeat_not_allowed"
            for flags in [["--repeat-lost"], []]:
                assert chain.payment(number, *flags)["failures"] == []
        assert [chain.times_paid(number) for number in self.paid] == [1] * len(self.paid)


class HarshRun(Run):
    def __init__(self, chain: Disaster, seed: int) -> None:
        super().__init__(chain, seed)
        self.stolen: list[str] = []

    def take_image(self, home: Path, image: Path) -> None:
        """A copy is noticed, so the copy runs on, and the untouched folder comes back."""
        home.rename(image)
        shutil.copytree(image, home)
        self.chain.start([self.survivor])

    def council(self) -> Any:
        return until("it serves reads", lambda: self.chain.get(self.chain.seated[0], "/v1/council"))[
            "council"
        ]

    def last_steps(self) -> None:
        chain, epoch = self.chain, self.chain.run("epochs", *AUDITOR)["epoch"]
        self.stolen.append(self.council()["charter"]["venues"][2]["key"])
        name = f"new-{len(self.stolen)}"
        chain.run("keygen", "venue", name)
        chain.decree([{"rekey": 2, "files": [f"{name}/venue.toml"]}])
        await_epoch(chain, epoch + 1)
        self.pay()
        # A line fails, and is sent again, by a machine whose journal the disaster takes.
        self.failed, self.retried = next(self.ids), next(self.ids)
        assert self.send(self.failed, "doomed")["failures"] != []
        assert self.send(self.retried, "doomed")["failures"] == []
        for file in chain.home.glob("doomed*"):
            file.unlink()

    def highest_sent(self) -> int:
        return self.retried

    def send(self, number: int, journal: str) -> Any:
        """The retry first fills the payer's account, with enough for the line to be paid twice."""
        payer = 100 + self.retried
        funding = [{"settle": [[payer + k, -1000], [payer, 1000]]} for k in (-1, 1)]
        line = {"settle": [[payer, -1001], [self.retried, 1001]]}
        file = self.chain.write_lines("payment", [*funding * (number == self.retried), line])
        desk = ["--key", "w1/venue.key", "--journal", journal, "--id", number]
        return self.chain.attempt("submit", file, *desk, "--timeout", PATIENCE_S)

    def check_rights(self) -> None:
        council = self.council()
        assert council["charter"]["venues"][2]["key"] not in self.stolen
        # A new key works beside its suspended accounts, but must have no office back.
        assert 2 in council["suspended"] or "pay" not in self.taken
        has = {"pay": False, "issue": council["assets"][0]["issuer"] == 2, "list": "listers" in council}
        assert 2 in council["suspended_keys"] or not any(has[right] for right in self.taken)

    def repeat(self, surviving: int) -> None:
        super().repeat(surviving)
        # With no note left, only the venue can know that its N is too low.
        for number in (self.retried, self.failed) if self.has_notes else ():
            self.send(number, f"heir-{number}")
        assert self.chain.times_paid(self.retried) in (0, 1001)


@pytest.mark.parametrize(
    ("kind", "seed"),
    [*((Run, seed) for seed in range(FIRST, LAST + 1)), *((HarshRun, seed) for seed in range(FIRST, LAST))],
)
def test_operators_recover_from_disasters(founded: Disaster, kind: type[Run], seed: int) -> None:
    chain = founded
    for v in chain.seated:
        # An archive would wait for heights that only a validator which has left still holds.
        settings = chain.home / config(v)[1]
        settings.write_text(settings.read_text().replace("archive = true", "archive = false"))
    chain.start()
    run = kind(chain, seed)
    for _ in range(ROUNDS):
        surviving = run.suffer()
        run.restart()
        run.check_rights()
        run.repeat(surviving)
