"""What the council has taken away stays away, and `genesis confirm` shows every power."""

import csv
import json
import re
import time
from typing import Any

import pytest

from consortium import EVERYONE, until
from disasters import Disaster, code
from harbour import ASSETS, VENUES, Harbour
from test_epochs import AUDITOR, COUNCIL, OPENING, await_epoch

SUSPEND = {"suspend": {"venue": 1, "pledgees": "block"}}
LISTER = {"venue": 1, "prefix": "ELM-", "count": 100}


def sign_decree(chain: Disaster, name: str, *orders: Any) -> Any:
    review = chain.run("council", "draft", chain.write_lines("orders", list(orders)), "--out", name, *AUDITOR)
    chain.run("council", "sign", name, *COUNCIL, "--agree", review["digest"], "--out", name)
    return review


def forget(chain: Disaster) -> None:
    """Only the councillor's notes are left of the decrees."""
    for file in chain.home.glob("v*/epochs.json.council"):
        file.unlink()


def waiver(answer: Any) -> list[str]:
    return ["--waive", *re.findall(r"--waive ([^`]+)`", answer["error"]["message"])]


def suspended(chain: Disaster) -> Any:
    return json.loads((chain.home / "plan").read_text())["hand_over"]["plan"].get("suspends", [])


def test_a_waiver_silences_one_objection_to_one_plan(disaster: Disaster) -> None:
    """Three decrees of one serial are signed, and nobody can tell which has passed."""
    chain = disaster
    chain.settle(1)
    chain.leave_behind(3)
    chain.run("keygen", "venue", "new")
    sign_decree(chain, "spare", {"suspend": {"venue": 2, "pledgees": "block"}})
    sign_decree(chain, "twin", SUSPEND)
    sign_decree(chain, "used", SUSPEND, {"rekey": 1, "files": ["new/venue.toml"]})
    chain.lose([])
    chain.report(EVERYONE)
    chain.draft()
    assert code(chain.call("--waive", 1)) == "bad_orders"

    flags: list[str] = []
    while code(answer := chain.call(*flags)) != "ok":
        flags += waiver(answer)
        assert len(flags) <= 10
    subjects = [name.rsplit("-", 1)[0] for name in flags[1::2]]
    assert subjects == ["epoch", "suspension-2", "suspension-1", "suspension-1", "key-1"]
    assert code(chain.call()) == "ok"

    # The plan is abandoned, and any of those suspensions could then still pass.
    chain.draft("--orders", chain.write_lines("orders", [{"set": {"checkpoint_heights": 512}}]))
    assert code(chain.call(*flags[:2])) == "bad_orders"


def give_notice(chain: Disaster, *orders: Any) -> None:
    chain.decree([{"set": {"notice_s": 86400}}, *orders])
    await_epoch(chain, 1)


def await_proof(chain: Disaster, serial: int) -> None:
    saved = chain.home / "v0/epochs.json.council"
    until("it has saved that", lambda: json.loads(saved.read_text())["proof"]["state"]["serial"] == serial)


def test_notes_on_a_second_disk_outlive_the_first(disaster: Disaster) -> None:
    """The disk is added only after the decree and the payment."""
    chain = disaster
    chain.leave_behind(3)
    chain.decree([SUSPEND])
    chain.outcomes(0, [{"settle": [[0, -9], [1, 9]]}])
    await_proof(chain, 1)
    chain.kill([0])
    (chain.home / "v0/second-disk").mkdir()
    chain.start([0])
    chain.lose([0, 1, 2])
    for note in chain.home.glob("v*/epochs.json.*"):
        note.unlink()
    chain.report(EVERYONE)
    chain.draft()
    assert suspended(chain) == [1]
    assert code(chain.call()) == "ok"
    chain.finish("--discard-to", 10**9)

    standby = ["reopen", "--key", "w0/venue.key", "--journal", "standby"]
    shown = chain.run(*standby, "--show")
    [note] = shown["doubted_ids"]
    assert note["validator"] == 0
    assert chain.refusal(*standby, "--id", note["id"]) == "bad_id"
    assert chain.run(*standby, "--id", note["id"], "--overrule", 0)["reopened_at"] == note["id"]


def test_a_report_passes_over_no_note_of_an_epoch_that_it_has_forgotten(disaster: Disaster) -> None:
    chain = disaster
    chain.leave_behind(3)
    chain.decree([{"set": {"checkpoint_heights": 512}}])
    await_epoch(chain, 1)
    chain.decree([SUSPEND])
    await_proof(chain, 2)
    chain.lose([0, 1, 2])
    (chain.home / "v0/epochs.json").unlink()
    report = ["migrate", "report", "--config", "v0/config.toml", "--out", "report"]
    assert "were suspended: [1]" in chain.attempt(*report).get("error", {}).get("message", "")
    chain.catch_up_on_epochs([0])
    chain.run(*report)


def test_a_note_of_a_forgotten_epoch_gives_way_to_the_restarted_chains(disaster: Disaster) -> None:
    chain = disaster
    chain.leave_behind(3)
    for epoch in 1, 2:
        chain.decree([{"set": {"checkpoint_heights": 512 * epoch}}])
        await_epoch(chain, epoch)
    await_proof(chain, 2)
    chain.lose([0, 1, 2])
    for file in [*chain.home.glob("v*/epochs.json"), chain.home / "journal-0"]:
        file.unlink()
    chain.report(EVERYONE)
    chain.draft()
    assert code(chain.call("--waive", "epoch-1")) == "ok"
    chain.finish("--discard-to", 10**9)
    chain.reopen(next(chain.ids))

    chain.leave_behind(3)
    chain.decree([SUSPEND])
    await_proof(chain, 1)
    chain.lose([0, 1, 2])
    chain.report(EVERYONE)
    chain.draft()
    assert suspended(chain) == [1]


def test_a_restart_carries_out_no_pending_decree_that_a_lost_one_had_replaced(disaster: Disaster) -> None:
    chain = disaster
    give_notice(chain)
    chain.run("keygen", "venue", "impostor")
    chain.decree([{"rekey": 1, "files": ["impostor/venue.toml"]}])
    chain.leave_behind(3)
    chain.decree([{"remove": 2}])
    await_proof(chain, 3)
    chain.lose([0, 1, 2])
    chain.report(EVERYONE)
    [change] = chain.draft()["venues"]
    assert change.startswith("REMOVE the key of venue 2")
    flags = ["--waive", 2, "--waive", 3]
    while code(answer := chain.call(*flags)) != "ok":
        flags += waiver(answer)
        assert len(flags) <= 6
    assert code(chain.seal(3)) == "ok"

    # A serial waives only the objection about an epoch, which is shown first.
    forget(chain)
    chain.report(EVERYONE)
    chain.draft()
    flags = flags[:4]
    while code(answer := chain.call(*flags)) != "ok":
        flags += waiver(answer)
        assert len(flags) <= 8
    assert [name.rsplit("-", 1)[0] for name in map(str, flags[5::2])] == ["key-2", "new-key-1"]


def test_a_restart_gives_no_new_key_to_a_venue_that_would_have_an_office_back(disaster: Disaster) -> None:
    chain = disaster
    give_notice(chain, {"allow_listing": LISTER})
    chain.leave_behind(3)
    chain.run("keygen", "venue", "new")
    rekey = {"rekey": 1, "files": ["new/venue.toml"]}
    chain.decree([{"allow_listing": LISTER | {"count": 0}}, rekey])
    await_proof(chain, 2)
    chain.lose([0, 1, 2])
    chain.report(EVERYONE)
    assert code(chain.draft("--orders", chain.write_lines("orders", [rekey]))) == "bad_orders"
    assert any(it.startswith("REMOVE the key of venue 1") for it in chain.draft()["venues"])
    assert code(chain.call("--waive", "epoch-2")) == "ok"


def test_a_suspension_that_is_signed_in_advance_outlasts_a_setback(disaster: Disaster) -> None:
    setbacks, _ = sign_decree(disaster, "ready", SUSPEND)["deadline"]
    assert int(setbacks) > 2**32
    assert disaster.run("council", "submit", "ready", *disaster.desk(0))["outcome"] == "ok"


def test_a_decree_that_leaves_a_private_chain_no_auditor_says_so(disaster: Disaster) -> None:
    [warning] = sign_decree(disaster, "none", {"auditors": 0})["warnings"]
    assert "NO AUDITOR" in warning


def test_waiving_a_later_suspension_does_not_forget_an_earlier_one(disaster: Disaster) -> None:
    chain = disaster
    chain.settle(1)
    chain.leave_behind(3)
    chain.decree([SUSPEND])
    sign_decree(chain, "unused", {"suspend": {"venue": 1, "pledgees": "keep"}})
    chain.lose([0, 1, 2])
    forget(chain)
    chain.report(EVERYONE)
    chain.draft()
    unused = chain.run("council", "review", "unused")["digest"]
    assert "decree 1," in chain.call("--waive", f"suspension-1-{unused[:12]}")["error"]["message"]
    assert code(chain.call("--waive", 2)) == "bad_orders"


def test_a_suspension_outlives_its_heights_and_the_council_that_passed_it(disaster: Disaster) -> None:
    chain = disaster
    chain.settle(1)
    chain.leave_behind(3)
    sign_decree(chain, "lost", SUSPEND)
    chain.run(*(submit := ["council", "submit", "lost", *chain.desk(0)]))
    chain.run("keygen", "councillor", "heir")
    chain.decree([{"council": {"threshold": 1, "size": 1}, "files": ["heir/councillor.toml"]}])
    await_epoch(chain, 1)
    (chain.home / "chair").rename(chain.home / "former")
    (chain.home / "heir").rename(chain.home / "chair")
    saved = chain.home / "v0/epochs.json.council"
    until("it has saved the new council", lambda: saved.exists() and '"epoch":1' in saved.read_text())
    chain.lose([0, 1, 2])
    chain.catch_up_on_epochs([3])

    remembered = saved.read_bytes()
    forget(chain)
    chain.report(EVERYONE)
    chain.draft()
    assert waiver(chain.call()) == ["--waive", "council-1"]

    saved.write_bytes(remembered)
    chain.report(EVERYONE)
    chain.draft()
    assert code(chain.call()) == "ok"
    chain.finish()

    # A second restart from the same base keeps the suspension, and needs no proof of it.
    chain.lose([])
    forget(chain)
    for v in EVERYONE:
        asked = ["--height", chain.review["height"], "--out", f"{chain.name}/{v}"]
        chain.run("migrate", "report", "--config", f"v{v}/config.toml", *asked)
    assert code(chain.draft("--height", chain.review["height"])) == "ok"
    assert code(chain.call()) == "ok"

    chain.start()
    assert code(chain.attempt("reopen", *chain.desk(1, 100))) == "suspended"
    # Its carrier is still on hold, and a repeat is answered by the ledger.
    assert chain.attempt(*submit)["outcome"] in ("wrong_epoch", "not_approved")


@pytest.mark.parametrize(
    "change", [LISTER | {"count": 0}, LISTER | {"prefix": "ELM-A"}], ids=["ended", "narrowed"]
)
def test_a_restart_gives_no_right_to_list_back(disaster: Disaster, change: Any) -> None:
    chain = disaster
    chain.decree([{"allow_listing": LISTER}])
    chain.leave_behind(3)
    chain.decree([{"allow_listing": change}])
    chain.leave_behind(0)
    chain.lose([1, 2])
    base = chain.run("migrate", "report", "--config", "v3/config.toml", "--out", "report")["height"]
    chain.report(EVERYONE)
    chain.draft("--height", base)
    assert suspended(chain) == [1]

    chain.lose([0])
    forget(chain)
    chain.report(EVERYONE)
    chain.draft()
    assert waiver(chain.call())[1].startswith("lister-1-")


def test_a_lister_that_only_used_its_right_in_the_lost_heights_is_not_suspended(disaster: Disaster) -> None:
    chain = disaster
    chain.decree([{"allow_listing": LISTER | {"count": 1}}])
    chain.leave_behind(3)
    chain.outcomes(1, [{"list": {"name": "ELM-1", "decimals": 2, "kind": "security"}}])
    chain.leave_behind(0)
    chain.lose([1, 2])
    base = chain.run("migrate", "report", "--config", "v3/config.toml", "--out", "report")["height"]
    chain.report(EVERYONE)
    assert chain.draft("--height", base)["leaves_out"]
    assert (suspended(chain), code(chain.call())) == ([], "ok")


def test_a_suspension_that_was_signed_in_advance_passes_after_an_unseat(disaster: Disaster) -> None:
    chain = disaster
    review = sign_decree(chain, "standing", SUSPEND)
    # A clock must pass the deadline to keep it out.
    assert int(review["deadline"][1]) / 1000 > time.time() + 99 * 365 * 86400
    chain.swap(old=0, new=4)
    chain.run("council", "review", "standing", *chain.known())
    chain.run("council", "submit", "standing", *chain.desk(0), *chain.known())
    assert code(chain.payment(1)) == "suspended"


ADMINISTERED = [{"suspended": {"venue": 1, "key": None}}, {"administered": {"venue": 1, "by": 0}}]


@pytest.mark.parametrize("is_private", [True, False], ids=["private", "open"])
@pytest.mark.parametrize(
    ("restriction", "decided", "kinds"),
    [
        ("pledged 0 1", [], []),
        ("", ADMINISTERED, ["administrator"]),
        ("frozen pledged 0 1", [], ["pledge", "frozen"]),
        ("pledged 0 1", [{"halted": [0, 0]}], ["pledge", "halted"]),
        ("pledged 0 1", [{"held": {"venue": 2, "since": None}}], ["disputed_pledge"]),
    ],
    ids=["lapsed", "administered", "frozen", "halted", "held"],
)
def test_confirm_shows_every_power_over_a_venues_account(
    empty: Harbour, is_private: bool, restriction: str, decided: list[Any], kinds: list[str]
) -> None:
    with open(empty.home / "accounts.csv", "w", newline="") as file:
        rows = csv.writer(file)
        rows.writerow(["account", "asset", "venue", "balance", "restriction", "decided"])
        rows.writerows([[0, 0, 0, 0, "", ""], [1, 0, 1, 500, restriction, ""]])
        rows.writerows([""] * 5 + [json.dumps(it)] for it in decided)
    empty.assemble(ASSETS, "--accounts", "accounts.csv", *["--private"] * is_private)
    own = "openings/venue-1.csv" if is_private else "accounts.csv"
    confirm = ["genesis", "confirm", "genesis.toml", "--contribution", "w1/venue.toml", "--accounts", own]
    assert [it["kind"] for it in empty.run(*confirm)["you"]["rights_of_others"]] == [*kinds, "issuer"]
    assert "No other venue" not in empty.words(*confirm)
    if is_private:
        empty.run("genesis", "confirm", "genesis.toml", *OPENING)


def test_a_suspension_passes_once_its_signers_have_other_numbers(disaster: Disaster) -> None:
    chain = disaster
    sign_decree(chain, "alone", SUSPEND)
    for name in "first", "second":
        chain.run("keygen", "councillor", name)
    files = ["first/councillor.toml", "chair/councillor.toml", "second/councillor.toml"]
    chain.decree([{"council": {"threshold": 2, "size": 3}, "files": files}])
    await_epoch(chain, 1)

    def approve(name: str, order: Any) -> None:
        digest = sign_decree(chain, name, order)["digest"]
        chain.run("council", "sign", name, "--key", "second/councillor.key", "--agree", digest, "--out", name)

    assert chain.attempt("council", "submit", "alone", *chain.desk(0))["outcome"] == "not_approved"
    approve("standing", SUSPEND)
    approve("smaller", {"council": {"threshold": 2, "size": 2}, "files": files[1:]})
    chain.run("council", "submit", "smaller", *chain.desk(0))
    await_epoch(chain, 2)
    desk = chain.desk(0)
    height = chain.run("council", "submit", "standing", *desk)["height"]
    assert code(chain.payment(1)) == "suspended"
    assert chain.run("council", "submit", "standing", *desk)["height"] == height


def test_a_restart_spares_the_pledgees_of_a_venue_that_has_a_new_key(disaster: Disaster) -> None:
    chain = disaster
    chain.settle(1)
    chain.leave_behind(3)
    chain.run("keygen", "venue", "new")
    chain.decree([{"suspend": {"venue": 1, "pledgees": "keep"}}, {"rekey": 1, "files": ["new/venue.toml"]}])
    await_epoch(chain, 1)
    chain.outcomes(0, [{"noop": {}}])
    chain.lose([0, 1, 2])
    chain.catch_up_on_epochs([3])
    chain.report(EVERYONE)
    chain.draft()
    plan = json.loads((chain.home / "plan").read_text())["hand_over"]["plan"]
    assert (plan.get("honours_pledges"), code(chain.call())) == ([1], "ok")


def test_a_successor_takes_no_key_that_a_pending_decree_ends(disaster: Disaster) -> None:
    chain = disaster
    chain.decree([{"set": {"notice_s": 86400}}])
    await_epoch(chain, 1)
    chain.decree([{"remove": 1}])
    exported = chain.run("export-accounts", "accounts.csv", "--validator", 0, *AUDITOR, *OPENING)
    members = ["v0/validator.toml", *VENUES, "chair/councillor.toml", "regulator/auditor.toml"]
    (chain.home / "ledger.toml").write_text(ASSETS)
    (chain.home / "next").mkdir()
    terms = ["--name", "next", "--ledger", "ledger.toml", "--accounts", "accounts.csv", "--threshold", 1]
    refusal = chain.attempt("genesis", "assemble", *terms, "--out", "next/genesis.toml", *members)
    assert "removed venue's key" in refusal["error"]["message"]
    assert exported["council"]["pending"] == 2


def test_a_successor_from_an_earlier_height_takes_no_key_that_was_retired_since(disaster: Disaster) -> None:
    chain = disaster
    height = chain.payment(1)["batches"][0]["height"]
    for role, name in ("venue", "new"), ("councillor", "heir"):
        chain.run("keygen", role, name)
    council = {"council": {"threshold": 1, "size": 1}, "files": ["heir/councillor.toml"]}
    chain.decree([{"rekey": 1, "files": ["new/venue.toml"]}, council])
    await_epoch(chain, 1)
    chain.run("export-accounts", "accounts.csv", "--validator", 0, "--to-height", height, *AUDITOR, *OPENING)
    (chain.home / "ledger.toml").write_text(ASSETS)
    (chain.home / "next").mkdir()

    def assemble(venue: str, councillor: str) -> Any:
        venues = [VENUES[0], f"{venue}/venue.toml", VENUES[2]]
        members = ["v0/validator.toml", *venues, f"{councillor}/councillor.toml", "regulator/auditor.toml"]
        terms = ["--name", "next", "--ledger", "ledger.toml", "--accounts", "accounts.csv", "--threshold", 1]
        return chain.attempt("genesis", "assemble", *terms, "--out", "next/genesis.toml", *members)

    assert "removed venue's key" in assemble("w1", "heir")["error"]["message"]
    assert "retired" in assemble("new", "chair")["error"]["message"]
    assert code(assemble("new", "heir")) == "ok"


def test_a_founder_can_move_to_the_address_of_one_that_has_left(disaster: Disaster) -> None:
    chain = disaster
    chain.swap(old=3, new=4)
    peers, api = (f"127.0.0.1:{chain.first_port + 9 + k}" for k in (0, 1))
    chain.attempt(
        "genesis", "move", "--key", "v2/validator.key", "--address", peers, "--api", api, "--out", "moved"
    )
    assert (
        "validator 3 has it too"
        in chain.attempt("genesis", "update", "genesis.toml", "moved")["error"]["message"]
    )
    assert chain.run("genesis", "update", "genesis.toml", "moved", *chain.known())["takes_over_from"] == 3
    until("it has saved the hand-over", (chain.home / "v0/epochs.json").exists)
    assert code(chain.attempt("genesis", "update", "v0/genesis.toml", "moved")) == "ok"
    chain.settle(1)


def test_no_mandate_whose_end_was_lost_acts_before_its_venue_has_reopened(disaster: Disaster) -> None:
    """A suspension is all that a council can put beside `lift_hold`, and it only puts the loss off."""
    chain = disaster
    chain.outcomes(1, [{"mandate": {"account": 100, "venue": 0, "allow": True}}])
    chain.leave_behind(3)
    chain.outcomes(1, [{"mandate": {"account": 100, "venue": 0, "allow": False}}])
    chain.lose([0, 1, 2])
    chain.migrate("--give-up", *COUNCIL)
    chain.start()
    chain.run("reopen", *chain.desk(0))
    debit = [{"settle": [[100, -1000], [0, 1000]]}]

    chain.decree([{"suspend": {"venue": 1, "pledgees": "keep"}}, {"lift_hold": 1}, {"lift_hold": 2}])
    if chain.outcomes(0, debit) == ["ok"] or code(chain.attempt("reopen", *chain.desk(1))) != "suspended":
        pytest.fail("the suspension stops both the mandate and the venue")
    chain.decree([{"resume": 1}])
    assert chain.outcomes(0, debit) != ["ok"]


def test_the_councils_own_listing_does_not_pass_for_a_listers(disaster: Disaster) -> None:
    chain = disaster
    chain.decree([{"allow_listing": LISTER | {"count": 1}}])
    chain.leave_behind(3)
    own = {"list": {"name": "ELM-1", "decimals": 2, "venue": 0, "supply": 5}}
    chain.decree([{"allow_listing": LISTER | {"count": 0}}, own])
    saved = chain.home / "v0/epochs.json.council"
    until("it has saved that", lambda: saved.exists() and "ELM-1" in saved.read_text())
    chain.lose([0, 1, 2])
    chain.report(EVERYONE)
    chain.draft()
    assert suspended(chain) == [1]


def test_any_decree_that_suspends_is_out_of_a_fast_clocks_reach(disaster: Disaster) -> None:
    review = sign_decree(disaster, "theft", SUSPEND, {"administer": {"venue": 1, "by": 1}})
    assert int(review["deadline"][1]) / 1000 > time.time() + 99 * 365 * 86400


@pytest.mark.parametrize("version", [12])
def test_no_correction_is_signed_whose_pledge_would_be_void(disaster: Disaster) -> None:
    """From protocol 13 the ledger refuses it."""
    chain = disaster
    chain.decree([SUSPEND, {"administer": {"venue": 1, "by": 0, "void_pledges": True}}])
    chain.leave_behind(3)
    chain.lose([0, 1, 2])
    chain.migrate("--give-up", *COUNCIL)
    chain.start()

    def reopen(account: int) -> Any:
        line = {"restrict": {"account": account, "to": {"pledged": {"venue": 2, "until": 9 * 10**12}}}}
        return chain.attempt("reopen", chain.write_lines("corrections", [line]), *chain.desk(0, 1000))

    assert code(reopen(100)) == "suspended"
    assert code(reopen(1)) == "ok", "its own pledges are good, and the id is still free"


@pytest.mark.parametrize("version", [12])
def test_no_pledge_is_signed_that_would_be_void_once_its_account_is_open(disaster: Disaster) -> None:
    chain = disaster
    chain.decree([SUSPEND])
    (chain.home / "w1").rename(chain.home / "stolen")
    chain.run("keygen", "venue", "w1")
    administer = {"administer": {"venue": 1, "by": 1, "void_pledges": True}}
    chain.decree([{"rekey": 1, "files": ["w1/venue.toml"]}, administer])
    until("the new key works", lambda: chain.attempt("epochs", "--key", "w1/venue.key").get("epoch"))
    pledge = {"restrict": {"account": 10**6, "to": {"pledged": {"venue": 2, "until": 9 * 10**12}}}}
    cycle = chain.write_lines("cycle", [{"open": {"asset": 0}}, pledge])
    refusal = chain.attempt("submit", cycle, *chain.desk(1, 1000))["error"]
    assert "would be worthless" in refusal["message"]


def test_a_councillor_is_warned_of_a_version_that_the_chain_cannot_enter(disaster: Disaster) -> None:
    [warning] = sign_decree(disaster, "raise", {"version": 14})["warnings"]
    assert "CANNOT RUN version 14" in warning
