"""A restart uses everything that survives, and undoes no shown receipt without consent."""

import json
import re
import shutil
import subprocess

import pytest

from consortium import EVERYONE, until
from disasters import Disaster, code, config, configs
from harbour import LEDGER, Harbour
from test_epochs import AUDITOR, COUNCIL, OPENING, await_epoch

RESTART = ["--give-up", *COUNCIL]
EXPORT = ["history", "export", "history", "--until", "now"]


def test_all_demands_the_consent_that_the_separate_steps_do(disaster: Disaster) -> None:
    chain = disaster
    kept = chain.settle(1)
    base = json.loads((chain.home / kept[1]).read_text())["certified"]["header"]["height"]
    chain.leave_behind(3)
    shown = chain.settle(2)
    chain.leave_behind(0)
    chain.lose([1, 2])
    forgetful = ["migrate", "all", *configs([1, 2, 3]), *RESTART]
    assert chain.refusal(*forgetful) == "reports_missing"
    assert chain.refusal(*forgetful, *shown, "--absent", 0) == "would_give_up"
    whole = ["migrate", "all", *configs(EVERYONE), *RESTART, *shown]
    assert chain.refusal(*whole, "--height", base) == "would_give_up"
    assert not list(chain.home.glob("v*/data/sealed*"))
    chain.run(*whole)
    chain.start()
    assert chain.times_paid(2) == 1


def test_a_restart_keeps_the_receipts_that_only_the_exported_history_holds(disaster: Disaster) -> None:
    chain = disaster
    chain.settle(1)
    chain.leave_behind(3)
    shown = chain.settle(2)
    chain.run(*EXPORT, *AUDITOR)
    chain.lose([0, 1, 2])

    chain.report(EVERYONE)
    review = chain.draft(*shown)
    assert code(chain.call()) == "ok"
    assert code(chain.seal(0)) == "would_give_up"
    assert review["undoes_receipt"] > review["height"]

    assert code(chain.seal(3, "--discard-to", 10**9)) == "ok"

    # The same attempt goes on, and the folder that was behind takes the history, though it is sealed.
    again = ["--attempt", chain.name, "--history", "history", "--out", f"{chain.name}/3"]
    for _ in range(2):
        chain.run("migrate", "report", *config(3), *again)
    assert "undoes_receipt" not in chain.draft(*shown)
    assert code(chain.call()) == "ok"
    chain.finish()
    assert [chain.times_paid(number) for number in (1, 2)] == [1, 1]


def test_a_restart_keeps_the_receipts_that_only_an_unseated_folder_holds(disaster: Disaster) -> None:
    chain = disaster
    chain.settle(1)
    chain.leave_behind(3)
    shown = chain.settle(2)
    chain.swap(old=0, new=4)
    chain.lose([1, 2, 4])
    chain.catch_up_on_epochs([3])
    assert chain.refusal("migrate", "all", *configs(chain.seated), *RESTART) == "would_give_up"

    (chain.home / "v0/validator.key").unlink()
    chain.report([0, 1, 2])
    assert code(chain.draft()) == "too_few", "it counts towards no quorum"
    chain.report([0, *chain.seated])
    assert "undoes_receipt" not in chain.draft(*shown)
    assert code(chain.call()) == "ok"
    chain.finish()
    assert chain.times_paid(2) == 1


def test_heights_that_retired_keys_could_have_forged_are_taken_from_nobody(disaster: Disaster) -> None:
    chain = disaster
    chain.leave_behind(3)
    chain.settle(1)
    exported = chain.run(*EXPORT, *AUDITOR)["height"]
    chain.swap(old=0, new=4)
    chain.lose([0, 1, 2, 4])
    chain.catch_up_on_epochs([3])
    assert chain.refusal("history", "restore", "history", *config(1)) == "history_gap"

    # A validator that has left, and never heard of that.
    (chain.home / "v0/epochs.json").unlink(missing_ok=True)
    chain.run("migrate", "report", *config(0), "--history", "history", "--out", "report")
    chain.report([0, *chain.seated])
    assert code(chain.draft()) == "unanchored"
    assert chain.draft("--height", exported)["height"] == exported

    # With no such folder left, an operator vouches for the export in the same way.
    report = ["migrate", "report", *config(3), "--history", "history", "--out", "report"]
    assert f"--height {exported}" in chain.attempt(*report)["error"]["message"]
    chain.run(*report, "--height", exported)
    chain.report(chain.seated)
    assert chain.draft("--height", exported)["height"] == exported


def test_an_export_that_begins_late_goes_to_a_folder_that_leads_there(disaster: Disaster) -> None:
    chain = disaster
    first = chain.payment(1)["batches"][0]["height"]
    chain.leave_behind(3)
    chain.settle(2)
    exported = chain.run(*EXPORT, *AUDITOR, "--from", first)["height"]
    chain.lose([0, 1, 2])
    report = ["migrate", "report", "--out", "report"]
    assert chain.refusal(*report, *config(0), "--history", "history") == "history_gap"
    # It stops for want of a councillor, once the history has been given.
    assert (
        chain.refusal("migrate", "all", *configs(EVERYONE), "--give-up", "--history", "history") == "too_few"
    )
    assert chain.run(*report, *config(3))["height"] == exported


def test_a_plain_plan_needs_the_report_of_each_validator_that_was_running(disaster: Disaster) -> None:
    """To the drafter, three old images look just like these three folders."""
    chain = disaster
    chain.settle(1)
    chain.drain()
    for v in 0, 1, 2:
        chain.run("migrate", "report", *config(v), "--out", f"report-{v}")
    drafting = ["migrate", "draft", "report-0", "report-1", "report-2", "--out", "plan"]
    assert chain.refusal(*drafting) == "reports_missing"
    assert chain.refusal("migrate", "all", *configs([0, 1, 2]), *COUNCIL) == "reports_missing"
    assert chain.run(*drafting, "--absent", 3)["absent"] == [3]


def test_a_report_that_met_a_full_disk_can_be_repeated(disaster: Disaster) -> None:
    chain = disaster
    chain.kill()
    report = ["migrate", "report", *config(0), "--out", "report", "--attempt"]
    chain.run(*report, "first")
    for name in "first", "second":
        (full := chain.home / "v0/epochs.json.attempts.draft").symlink_to("/dev/full")
        assert code(chain.attempt(*report, name)) != "ok"
        full.unlink(missing_ok=True)
        chain.run(*report, "first")
    chain.launch(0)
    until("it has started", lambda: chain.get(0, "/v1/status"))
    chain.kill()
    assert chain.refusal(*report, "first") == "attempt_reused"


def test_an_export_turns_to_one_venues_views_only_if_asked(empty: Harbour) -> None:
    chain, venue = empty, ["--key", "w1/venue.key"]
    chain.set_up(chain.assemble(LEDGER, "--notice-s", 0))
    chain.start()
    chain.run(*EXPORT, *venue)
    chain.run("keygen", "auditor", "regulator")
    chain.decree([{"auditors": 1, "files": ["regulator/auditor.toml"]}, {"set": {"private": 1}}])
    until("it is private", lambda: chain.run("epochs", *venue)["epoch"] == 1)
    await_epoch(chain, 1)
    assert chain.refusal(*EXPORT, *venue) == "bad_history"
    shutil.copytree(chain.home / "history", chain.home / "whole")

    chain.run(*EXPORT, *venue, "--views")
    chain.kill([3])
    shutil.rmtree(chain.home / "v3/data")
    assert chain.run("migrate", "report", *config(3), "--history", "history", "--out", "report")["height"] > 0
    message = chain.attempt(*EXPORT, *AUDITOR)["error"]["message"]
    [first] = re.findall(r"remove (\S+) and every later file", message)
    for file in chain.home.glob("history/*/*.zst"):
        if file >= chain.home / first:
            file.unlink()
    assert len(list(chain.home.glob("history/*/*.zst"))) == len(list(chain.home.glob("whole/*/*.zst")))
    chain.run(*EXPORT, *AUDITOR)
    chain.run("audit", "--history", "history")


def test_whole_history_is_anchored_at_any_height_before_an_unseat(disaster: Disaster) -> None:
    chain = disaster
    height = chain.payment(1)["batches"][0]["height"]
    chain.swap(old=0, new=4)
    chain.run(*EXPORT, *AUDITOR)
    chain.lose([])
    files = ["--history", "history", *OPENING, "--to-height", height]
    assert chain.run("audit", *files)["anchored"] is None, "only the files say how its epoch ended"
    assert chain.run("audit", *files, *chain.known())["anchored"]
    chain.run("export-accounts", "accounts.csv", *files)


@pytest.mark.parametrize("dead", [[2], [1, 2]], ids=["two run", "one runs"])
def test_an_export_saves_what_a_stalled_chain_has(disaster: Disaster, dead: list[int]) -> None:
    chain = disaster
    height = chain.payment(1)["batches"][0]["height"]
    chain.leave_behind(3)
    chain.kill(dead)
    assert chain.refusal(*EXPORT, *AUDITOR) == "not_current"
    assert chain.run("audit", "--history", "history", *OPENING)["heights"] >= height


def test_an_export_that_is_damaged_where_a_survivor_is_whole_gives_its_later_heights(
    disaster: Disaster,
) -> None:
    chain = disaster
    chain.settle(1)
    chain.run(*EXPORT, *AUDITOR)
    damaged = list(chain.home.glob("history/*/*.zst"))
    chain.leave_behind(3)
    shown = chain.settle(2)
    chain.run(*EXPORT, *AUDITOR)
    for file in damaged:
        file.write_bytes(b"rot")
    chain.lose([0, 1, 2])
    chain.run("migrate", "all", *configs(EVERYONE), *RESTART, "--history", "history", *shown)
    chain.start()
    assert chain.times_paid(2) == 1


def test_a_newcomer_that_awaits_its_seat_takes_history_and_gives_it_to_a_restart(disaster: Disaster) -> None:
    chain = disaster
    chain.decree([{"set": {"notice_s": 86400}}])
    await_epoch(chain, 1)
    chain.settle(1)
    chain.leave_behind(3)
    shown = chain.settle(2)
    chain.run(*EXPORT, *AUDITOR)
    chain.make_validator(4)
    chain.set_up(chain.chain_id, *OPENING, "--number", 4, "--archive", validators=[4])
    shutil.copy(chain.home / "history/epochs.json", chain.home / "v4")
    chain.run("history", "restore", "history", *config(4), "--unconfirmed")
    chain.lose([0, 1, 2])
    chain.run("migrate", "all", *configs(range(5)), *RESTART, *shown)
    chain.start()
    assert chain.times_paid(2) == 1


def test_all_finishes_no_earlier_plan_that_lacked_its_receipts(disaster: Disaster) -> None:
    chain = disaster
    chain.settle(1)
    chain.leave_behind(3)
    shown = chain.settle(2)
    chain.lose([0, 1, 2])
    restart = ["migrate", "all", *configs(EVERYONE), *RESTART]
    hasty = chain.spawn(*restart)
    until("a folder is sealed", lambda: list(chain.home.glob("v*/data/sealed*[0-9]")))
    hasty.kill()
    hasty.wait()
    refusal = chain.attempt(*restart, *shown)["error"]
    # A councillor may have picked the plan, and would then sign no other.
    assert refusal["code"] == "hand_over_under_way"
    assert "remove" not in refusal["message"]


@pytest.mark.parametrize("source", ["history", "v4"])
def test_all_finishes_no_earlier_plan_whose_source_has_grown(disaster: Disaster, source: str) -> None:
    """The export, or a folder that has no seat, is brought up to date under the same name."""
    chain = disaster
    chain.settle(1)
    chain.run(*EXPORT, *AUDITOR)
    shutil.copytree(chain.home / "history", chain.home / "stale-history")
    chain.make_validator(4)
    chain.set_up(chain.chain_id, *OPENING, "--number", 4, "--archive", validators=[4])
    shutil.copytree(chain.home / "v4", chain.home / "stale-v4")
    chain.leave_behind(3)
    chain.settle(2)
    chain.run(*EXPORT, *AUDITOR)
    chain.run("history", "restore", "history", *config(4), "--unconfirmed")
    chain.lose([0, 1, 2])

    def swap_copies() -> None:
        for old, new in (source, "aside"), (f"stale-{source}", source), ("aside", f"stale-{source}"):
            (chain.home / old).rename(chain.home / new)

    given = ["--history", "history"] if source == "history" else configs([4])
    restart = ["migrate", "all", *configs(EVERYONE), *given, *RESTART]
    swap_copies()
    hasty = chain.spawn(*restart)
    until("a folder is sealed", lambda: list(chain.home.glob("v*/data/sealed*[0-9]")))
    hasty.kill()
    hasty.wait()
    swap_copies()
    assert code(chain.attempt(*restart)) == "hand_over_under_way"
    swap_copies()
    # Its answer, which names the loss, is lost in turn.
    with open("/dev/full", "w") as full:
        assert (
            subprocess.run([chain.program, *map(str, restart)], cwd=chain.home, stdout=full).returncode == 1
        )
    again = chain.run(*restart)
    assert again["resumed"]


def test_all_does_not_answer_a_later_disaster_with_a_plan_that_has_run(disaster: Disaster) -> None:
    chain = disaster
    chain.settle(1)
    chain.kill()
    restart = ["migrate", "all", *configs(EVERYONE), *RESTART]
    with open("/dev/full", "w") as full:
        subprocess.run([chain.program, *map(str, restart)], cwd=chain.home, stdout=full)
    assert list(chain.home.glob("v0/hand-over-under-way.json"))
    chain.start()
    chain.leave_behind(0)
    chain.lose([2, 3])
    for file in chain.home.glob("v[23]/epochs.json*"):
        file.unlink()
    assert code(chain.attempt(*restart)) != "ok"
    chain.catch_up_on_epochs([2, 3])
    assert chain.run(*restart)["epoch"] == 2


def test_a_chosen_height_is_no_consent_to_undo_an_old_receipt_of_another_side(empty: Harbour) -> None:
    chain = empty
    # Only a test chain takes a copy of a new folder for a new one.
    chain.set_up(chain.assemble(LEDGER, "--test"))
    for v in EVERYONE:
        shutil.copytree(chain.home / f"v{v}", chain.home / f"image-{v}")
    chain.start()
    # A plan has landmarks at the first height and at round ones, and would see a receipt there.
    height, number = 1, 0
    while height == 1 or height % 2 == 0:
        number += 1
        desk = [*chain.desk(1, number), "--receipts", "receipts"]
        height = chain.run("submit", chain.write_lines("cycle", [{"noop": {}}]), *desk)["batches"][0][
            "height"
        ]
    beyond_any_plan = height + 270
    chain.kill()
    for v in EVERYONE:
        shutil.rmtree(chain.home / f"v{v}")
        (chain.home / f"image-{v}").rename(chain.home / f"v{v}")
    chain.start()
    # It would also see a receipt whose position is beyond its own.
    chain.outcomes(0, [{"noop": {}}] * (number + 1))
    until("the other side is long", lambda: chain.status(0)["certified_height"] > beyond_any_plan + 8)
    chain.kill()
    chosen = ["--height", beyond_any_plan, "--receipt", f"receipts/1-{number << 20}.json"]
    assert chain.refusal("migrate", "all", *configs(EVERYONE), *RESTART, *chosen) == "would_give_up"
