"""What the operator's commands say and write around a hand-over."""

import json
import os
import shutil

import pytest

from consortium import ARCHIVE, EVERYONE, Consortium, until

READER = ["--key", "w0/venue.key"]


@pytest.fixture
def today(programs: Consortium) -> Consortium:
    """A chain that today's program has founded, and is running."""
    programs.program = programs.today
    programs.found()
    programs.start()
    return programs


def config(v: int) -> list[str]:
    return ["--config", f"v{v}/config.toml"]


def draft(chain: Consortium, plan: str) -> list[str]:
    """Gives the arguments with which that plan is signed."""
    for v in EVERYONE:
        chain.run("migrate", "report", *config(v), "--out", f"report-{v}")
    review = chain.run("migrate", "draft", *(f"report-{v}" for v in EVERYONE), "--out", plan)
    return [plan, "--agree", review["digest"]]


def test_a_sealed_folder_that_is_put_back_does_not_vouch_for_the_new_epoch(today: Consortium) -> None:
    today.drain()
    plan, copies = draft(today, "plan"), [f"signed-{v}" for v in EVERYONE]
    for v in EVERYONE:
        today.run("migrate", "sign", *plan, *config(v), "--out", copies[v])
    for v in (0, 1, 2):
        assert not today.run("migrate", "apply", *copies, *config(v))["forgotten"]
    data, aside = today.home / "v3/data", today.home / "aside"
    data.rename(aside)
    shutil.copy(today.home / "v0/epochs.json", today.home / "v3")
    today.start()
    today.kill([3])
    shutil.rmtree(data)
    aside.rename(data)
    assert today.run("migrate", "apply", *copies, *config(3))["forgotten"]


def test_an_audit_with_no_key_is_anchored_and_of_the_validator_that_it_names(today: Consortium) -> None:
    [(height, _)] = today.pay(0)
    way = ["--to-height", height, "--api", f"http://127.0.0.1:{today.first_port + 2}"]
    assert today.refusal("audit", "--validator", 1, *way) == "wrong_validator"
    until("it is anchored", lambda: today.run("audit", "--validator", 0, *way)["anchored"])


def test_no_balances_are_exported_that_a_hidden_hand_over_may_have_undone(today: Consortium) -> None:
    [(height, _)] = today.pay(0)
    today.paid(0, ARCHIVE, height)
    export = ["export-accounts", "--validator", ARCHIVE, "--to-height", height, *READER]
    today.kill([2, 3])
    today.run(*export, "stalled.csv")
    today.kill([1])
    assert today.refusal(*export, "alone.csv") == "unanchored"
    assert not (today.home / "alone.csv").exists()
    today.run(*export, "alone.csv", "--trust", today.status(ARCHIVE)["chain"])


def test_status_fails_among_validators_of_a_rival_epoch(today: Consortium) -> None:
    today.drain()
    for v in EVERYONE:
        shutil.copytree(today.home / f"v{v}", today.home / f"copy{v}")
    today.migrate()
    today.run("migrate", "all", "--give-up", *(f"copy{v}/config.toml" for v in EVERYONE))
    today.start()
    today.run("status", *READER)
    assert today.refusal("status", *READER, "--epochs", "copy0/epochs.json") == "forked"


def test_an_emptied_validator_does_not_take_the_drafters_word_that_a_holder_is_absent(
    today: Consortium,
) -> None:
    today.await_rounds(20)  # The drafter needs some height in the log of validator 1.
    today.kill([1])
    today.pay(0)
    today.kill()
    for v in (2, 3):
        shutil.rmtree(today.home / f"v{v}/data")
    (today.home / "sent").mkdir()
    reports = ["sent/report-0", "report-1", "report-2", "report-3"]
    for v in EVERYONE:
        today.run("migrate", "report", *config(v), "--out", reports[v])
    digest = today.run("migrate", "draft", *reports[1:], "--give-up", "--out", "plan")["digest"]
    sign = ["migrate", "sign", "plan", "--agree", digest, *config(2), "--out", "signed"]
    assert today.refusal(*sign) == "reports_missing"
    assert today.refusal(*sign, "--reports", "sent", *reports[1:]) == "would_give_up"
    shutil.copy(today.home / reports[0], today.home)
    assert today.refusal(*sign) == "would_give_up"
    os.utime(today.home / "report-0", (0, 0))
    assert today.refusal(*sign) == "reports_missing"
    today.run(*sign, "--absent", 0)


def test_a_report_of_an_earlier_attempt_does_not_stand_in_for_a_holders_new_one(today: Consortium) -> None:
    today.pay(0)
    today.drain()
    (today.home / "sent").mkdir()
    reports = [f"sent/report-{v}" for v in EVERYONE]
    today.run("migrate", "report", *config(0), "--out", reports[0], "--attempt", "first")
    today.start()
    today.kill([1])
    today.pay(1)
    today.kill()
    for v in (2, 3):
        shutil.rmtree(today.home / f"v{v}/data")

    def signing(*reporters: int) -> list[str]:
        for v in reporters:
            today.run("migrate", "report", *config(v), "--out", reports[v], "--attempt", "second")
        plan = today.run("migrate", "draft", *reports, "--give-up", "--out", "plan")
        return ["migrate", "sign", "plan", "--agree", plan["digest"], *config(2), "--out", "signed"]

    sign = [*signing(1, 2, 3), "--reports", "sent"]
    for attempt in [], ["--attempt", "first"], ["--attempt", "second"]:
        assert today.refusal(*sign, *attempt) == "reports_missing"

    sign = [*signing(0), "--reports", "sent"]
    (today.home / "v0").rename(today.home / "on-another-machine")
    assert today.refusal(*sign) == "reports_missing"
    today.run(*sign, "--attempt", "second")


def test_a_validator_that_has_signed_reports_again_for_a_new_attempt(today: Consortium) -> None:
    today.pay(0)
    today.drain()
    shutil.rmtree(today.home / "v3/data")
    reports = [f"report-{v}" for v in EVERYONE]
    for v in EVERYONE:
        today.run("migrate", "report", *config(v), "--out", reports[v])
    digest = today.run("migrate", "draft", *reports, "--give-up", "--out", "plan")["digest"]
    sign = ["migrate", "sign", "plan", "--agree", digest]
    today.run(*sign, *config(0), "--out", "signed-0")
    (today.home / "v0").rename(today.home / "elsewhere")
    assert today.refusal(*sign, *config(3), "--out", "signed-3") == "reports_missing"
    today.run("migrate", "report", "--config", "elsewhere/config.toml", "--out", reports[0])
    today.run(*sign, *config(3), "--out", "signed-3")


def test_the_name_of_an_earlier_attempt_is_refused_once_the_chain_has_run(today: Consortium) -> None:
    def report(v: int, *flags: str) -> list[str]:
        return ["migrate", "report", *config(v), "--out", "report", *flags]

    today.drain()
    for v in (0, 1):
        for flags in ["--attempt", "monday"], [], ["--attempt", "monday"]:
            today.run(*report(v, *flags))
    today.start()
    today.kill()
    shutil.rmtree(today.home / "v1/data")
    for v in (0, 1):
        today.run(*report(v, "--attempt", "tuesday"))
        assert today.refusal(*report(v, "--attempt", "monday")) == "attempt_reused"


def test_no_file_in_a_folder_of_reports_is_passed_over(today: Consortium) -> None:
    today.await_rounds(20)  # The drafter needs some height in the log of validator 1.
    today.kill([1])
    today.pay(0)
    today.kill()
    for v in (2, 3):
        shutil.rmtree(today.home / f"v{v}/data")
    (today.home / "sent").mkdir()
    reports = [f"sent/report-{v}" for v in EVERYONE]
    for v in EVERYONE:
        today.run("migrate", "report", *config(v), "--out", reports[v])
    digest = today.run("migrate", "draft", *reports[1:], "--give-up", "--out", "plan")["digest"]
    sign = ["migrate", "sign", "plan", "--agree", digest, *config(2), "--out", "signed"]
    sign += ["--reports", "sent", "--absent", "0"]
    holders = today.home / reports[0]
    holders.write_text(json.dumps(json.loads(holders.read_text()), indent=2, sort_keys=True))
    assert today.refusal(*sign) == "would_give_up"
    holders.unlink()
    holders.symlink_to("nowhere")
    assert reports[0] in today.attempt(*sign)["error"]["message"]


def test_a_folder_is_converted_only_once_it_is_noted_as_forgotten(today: Consortium) -> None:
    today.drain()
    today.migrate(validators=(0, 1, 2))
    shutil.rmtree(today.home / "v3/data")
    (today.home / "v3/epochs.json.forgot-in-1").symlink_to("nowhere/note")
    today.refusal("migrate", "apply", "v0/epochs.json", *config(3))
    assert not list((today.home / "v3/data").glob("log-*"))
