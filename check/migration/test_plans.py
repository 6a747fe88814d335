"""A hand-over on a chain with a council, which picks the plan."""

import json
import os
import re
import shutil
from pathlib import Path
from typing import Any

import pytest

from consortium import EVERYONE, Consortium, name_absent, release, until

COUNCIL = [f"c{number}/councillor.key" for number in range(3)]
KEYS = ["--key", COUNCIL[0], "--key", COUNCIL[1]]
VENUE = ["--key", "w0/venue.key"]
SUSPEND = {"suspend": {"venue": 1, "pledgees": "block"}}


def found(chain: Consortium, program: Path) -> Consortium:
    """Founds a chain with three councillors, any two of whom decide. It is not started."""
    chain.program = program
    for key in COUNCIL:
        chain.run("keygen", "councillor", Path(key).parent)
    members = (key.replace(".key", ".toml") for key in COUNCIL)
    chain.found(*members, "--threshold", 2, "--notice-s", 0)
    return chain


def config(v: int) -> list[str]:
    return ["--config", f"v{v}/config.toml"]


def draft(chain: Consortium, name: str, validators: tuple[int, ...]) -> list[str]:
    """Drafts that plan from new reports, and gives the flag that agrees to it."""
    for v in validators:
        chain.run("migrate", "report", *config(v), "--out", f"report-{v}")
    reports = (f"report-{v}" for v in validators)
    review = chain.run("migrate", "draft", *reports, *name_absent(validators), "--out", name)
    return ["--agree", review["digest"]]


def sign_decree(chain: Consortium, *orders: Any) -> None:
    (chain.home / "orders").write_text("".join(f"{json.dumps(order)}\n" for order in orders))
    digest = chain.run("council", "draft", "orders", "--out", "decree", *VENUE)["digest"]
    for key in COUNCIL[:2]:
        chain.run("council", "sign", "decree", "--key", key, "--agree", digest, "--out", "decree")


def submit_decree(chain: Consortium, number: int = 0) -> list[object]:
    return ["council", "submit", "decree", *VENUE, "--journal", "decrees", "--id", 900 + number]


@pytest.mark.parametrize("protocol", [10, 11, None])
def test_a_bare_quorum_that_has_split_goes_on_with_the_councils_plan(
    programs: Consortium, protocol: int | None
) -> None:
    chain = found(programs, release(protocol) if protocol else programs.today)
    chain.start()
    receipts = chain.pay(0)
    chain.drain()
    chain.program, quorum, agree = chain.today, (0, 1, 2), {}

    def sign(plan: str, *more: str) -> list[str]:
        return ["migrate", "sign", *more, *agree[plan]]

    # Validator 0 is sealed for one plan before the other is drafted.
    for plan, first in ("a", 0), ("b", 1):
        agree[plan] = draft(chain, plan, quorum)
        signing = sign(plan, plan, *config(first), "--out", f"{plan}-{first}")
        for key in COUNCIL[:2]:
            assert chain.refusal(*signing) == "too_few"
            assert chain.run(*sign(plan, plan, "--key", key, "--out", plan))["approval"] == "call"
        chain.run(*signing)
    copies = {plan: [f"{plan}-{v}" for v in quorum] for plan in agree}
    for plan in "ab":
        for v in quorum:
            chain.run(*sign(plan, plan, *config(v), "--out", copies[plan][v]))

    assert chain.refusal("migrate", "apply", *copies["a"], *config(0)) == "too_few"
    picking = sign("a", *copies["a"], "--key", COUNCIL[0], "--out", "picked")
    assert chain.run(*picking)["approval"] == "final"
    chain.run(*sign("a", "picked", "--key", COUNCIL[2], "--out", "picked"))
    (chain.home / "link.key").symlink_to(COUNCIL[2])
    for key in COUNCIL[0], COUNCIL[2], "link.key":
        assert chain.refusal(*sign("b", *copies["b"], "--key", key, "--out", "rival")) == "already_signed"
    chain.run(*sign("b", *copies["b"], "--key", COUNCIL[1], "--out", "rival"))
    assert chain.refusal("migrate", "apply", "rival", *config(0)) == "too_few"

    for v in quorum:
        assert not chain.run("migrate", "apply", "picked", *config(v))["forgotten"]
    chain.start(quorum)
    assert chain.pay(0, journal="empty-journal") == receipts


def test_a_folder_that_an_earlier_release_has_sealed_signs_no_second_plan(programs: Consortium) -> None:
    """That release's councillors signed first, and kept no notes."""
    chain = found(programs, release(11))
    chain.start()
    chain.drain()
    old = ["migrate", "sign", "old", *draft(chain, "old", EVERYONE)]
    chain.run(*old, *config(0), "--out", "old")

    chain.program = chain.today
    new = ["migrate", "sign", "new", *draft(chain, "new", EVERYONE)]
    for key in COUNCIL[:2]:
        assert chain.refusal(*old, "--key", key, "--out", "old") == "bad_plan"
        chain.run(*new, "--key", key, "--out", "new")
    assert chain.refusal(*new, *config(0), "--out", "new") == "already_signed"
    chain.run(*new, *config(1), "--out", "new")
    assert chain.refusal(*old, *config(1), "--out", "old") == "bad_plan"


def test_a_place_for_the_epochs_file_is_tried_before_the_seal(programs: Consortium) -> None:
    chain = found(programs, programs.today)
    chain.start()
    chain.drain()
    sign = ["migrate", "sign", "plan", *draft(chain, "plan", EVERYONE), "--out", "plan"]
    for key in COUNCIL[:2]:
        chain.run(*sign, "--key", key)
    chain.edit("v0/config.toml", "retention_mb", "epochs_file = 'nowhere/epochs.json'\nretention_mb")
    assert chain.refusal(*sign, *config(0)) == "bad_epochs"
    assert "nowhere/epochs.json" in chain.refusal_to_start(chain.today, 0)
    assert not list(chain.home.glob("v0/data/sealed*"))


def test_a_suspension_that_no_report_shows_is_not_dropped(programs: Consortium) -> None:
    chain = found(programs, programs.today)
    chain.start()
    chain.pay(0)
    sign_decree(chain, SUSPEND)
    chain.kill()
    restart = ["migrate", "all", *(f"v{v}/config.toml" for v in EVERYONE), "--give-up", *KEYS]
    assert chain.refusal(*restart) == "bad_orders"
    assert not list(chain.home.glob("v*/data/sealed*"))
    chain.run(*restart, "--orders", "orders")


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_nor_is_one_that_was_signed_in_an_earlier_epoch(programs: Consortium, is_cancelled: bool) -> None:
    """It may have passed in heights that are lost, unless the base is proved to have ended it."""
    chain = found(programs, programs.today)
    chain.start()
    sign_decree(chain, SUSPEND)
    (chain.home / "orders").rename(chain.home / "suspension")
    for number, orders in enumerate([[{"set": {"notice_s": 1}}]] + [[]] * is_cancelled):
        (chain.home / "decree").unlink()
        sign_decree(chain, *orders)
        chain.run(*submit_decree(chain, number))
        until("all have saved it", lambda: len(list(chain.home.glob("v*/epochs.json"))) == 4)
    chain.pay(0)
    chain.kill()
    for v in EVERYONE:
        chain.run("migrate", "report", *config(v), "--out", f"report-{v}")
    drafting = ["migrate", "draft", *(f"report-{v}" for v in EVERYONE), "--give-up", "--out", "plan"]

    def answer(*flags: str, proves_the_base: bool = True) -> str:
        epochs = ["--epochs", "v0/epochs.json"]
        digest = chain.run(*drafting, *epochs, *flags)["digest"]
        if not proves_the_base:
            plan = json.loads((chain.home / "plan").read_text())
            del plan["council"]
            (chain.home / "plan").write_text(json.dumps(plan))
        signing = ["migrate", "sign", "plan", "--agree", digest, "--key", COUNCIL[0], "--out", "called"]
        signed = chain.attempt(*signing, *epochs)
        return str(signed["error"]["code"] if "error" in signed else signed["approval"])

    assert answer() == ("call" if is_cancelled else "bad_orders")
    assert answer(proves_the_base=False) == "bad_orders"
    assert answer("--orders", "suspension") == "call"


def test_a_restart_first_finishes_a_change_of_epoch_that_was_cut_short(programs: Consortium) -> None:
    chain = found(programs, programs.today)
    chain.start()
    receipts = chain.pay(0)
    # Each validator signs the decree's hand-over, and stops since it cannot save that.
    obstacles = [chain.home / f"v{v}/epochs.json.draft" for v in EVERYONE]
    for obstacle in obstacles:
        obstacle.mkdir()
    sign_decree(chain, {"set": {"notice_s": 1}})
    chain.spawn(*submit_decree(chain))
    until("two have stopped", lambda: sum(it.poll() is not None for it in chain.nodes.values()) > 1)
    for v, obstacle in enumerate(obstacles):
        chain.nodes[v].kill()
        chain.nodes.pop(v).wait()
        obstacle.rmdir()
    for v in (2, 3):
        shutil.rmtree(chain.home / f"v{v}/data")

    assert chain.migrate("--give-up", *KEYS)["epoch"] == 2
    chain.start()
    decreed, restart = (it["plan"] for it in chain.get(0, "/v1/epochs")["hand_overs"])
    assert "online" in decreed
    assert restart["gives_up"]
    assert restart["charter"]["parameters"]["notice_s"] == 1
    assert chain.paid(0, min_height=receipts[0][0]) == 1


@pytest.mark.parametrize("keeps_epochs", [True, False])
def test_a_restart_goes_back_behind_a_decrees_epoch_and_keeps_its_keys(
    programs: Consortium, keeps_epochs: bool
) -> None:
    """Validator 3 is down while a venue's key is replaced, and then the other disks are lost."""
    chain = found(programs, programs.today)
    chain.start()
    [(height, _)] = chain.pay(0)
    chain.await_rounds(20)
    chain.kill([3])
    chain.run("keygen", "venue", "new")
    sign_decree(chain, {"rekey": 1, "files": ["new/venue.toml"]})
    chain.run(*submit_decree(chain))
    until("all have saved it", lambda: len(list(chain.home.glob("v*/epochs.json"))) == 3)
    chain.pay(1)
    chain.kill()
    for v in (0, 1, 2):
        shutil.rmtree(chain.home / f"v{v}/data")
    restart = ["migrate", "all", *(f"v{v}/config.toml" for v in EVERYONE), "--give-up", *KEYS]
    if not keeps_epochs:
        for saved in chain.home.glob("v*/epochs.json"):
            saved.unlink()
        assert chain.refusal(*restart) == "epoch_ending"
        # The last release's form waives only that, and the replaced key is a second objection.
        message = chain.attempt(*restart, "--waive", 1)["error"]["message"]
        [key] = re.findall(r"--waive (key-1-\w+)`", message)
        assert chain.run(*restart, "--waive", 1, "--waive", key)["epoch"] == 1
        return

    chain.run("migrate", "apply", "v0/epochs.json", *config(3))
    assert chain.run(*restart)["goes_back_to"] == 0
    chain.start()
    reopen = ["reopen", "--id", 10, "--timeout", 10, "--key"]
    assert "error" in chain.attempt(*reopen, "w1/venue.key", "--journal", "thief")
    chain.run(*reopen, "new/venue.key", "--journal", "new-journal")
    assert [chain.paid(number, 3, height) for number in (0, 1)] == [1, 0]
    chain.kill([1])
    shutil.rmtree(chain.home / "v1/data")
    chain.start([1])
    chain.run("audit", "--validator", 0, *VENUE)


def test_a_read_only_config_folder_stops_no_change_of_epoch(programs: Consortium) -> None:
    # Root obeys a folder's mode only without this capability.
    drop = "setpriv --bounding-set=-dac_override --inh-caps=-dac_override" * (os.getuid() == 0)
    obedient = programs.home / "obedient"
    obedient.write_text(f'#!/bin/sh\nexec {drop} {programs.today} "$@"\n')
    obedient.chmod(0o755)
    programs.today = obedient
    chain = found(programs, obedient)
    for v in EVERYONE:
        (chain.home / f"v{v}").chmod(0o500)
    chain.start()
    receipts = chain.pay(0)

    sign_decree(chain, {"set": {"notice_s": 1}})
    chain.run(*submit_decree(chain))
    until("all have saved it", lambda: len(list(chain.home.glob("v*/data/epochs.json"))) == 4)
    chain.drain()

    # `apply` would have to comment this out.
    chain.edit("v3/config.toml", "retention_mb", "wait_for_height = 1\nretention_mb")
    configs = [f"v{v}/config.toml" for v in EVERYONE]
    assert chain.refusal("migrate", "all", *configs, *KEYS) == "bad_config"
    assert not list(chain.home.glob("v*/data/sealed*"))
    chain.edit("v3/config.toml", "wait_for_height = 1", "")

    assert chain.migrate(*KEYS)["epoch"] == 2
    chain.start()
    assert chain.pay(0, journal="empty-journal") == receipts
    assert not list(chain.home.glob("v*/epochs.json*"))
