"""Chains that the releases of protocols 9, 10 and 11 have made and run migrate with nothing lost.

Everything before the last hand-over is done by those releases' own programs.
"""

import json
import shutil
import subprocess
import threading
from typing import Any

import pytest

from consortium import ARCHIVE, BALANCE, EVERYONE, PATIENCE_S, Consortium, release, until
from test_venues import TABLES, rows

CONFIGS = [f"v{v}/config.toml" for v in EVERYONE]
READER = ["--key", "w0/venue.key"]
VENUE = [*READER, "--journal", "journal", "--timeout", PATIENCE_S]
OTHER_VENUE = ["--key", "w1/venue.key", "--journal", "theirs", "--timeout", PATIENCE_S]
CHAIR = ["--key", "chair/councillor.key"]
INDEX, EXPORT = ["index", *READER], ["history", "export", "log", *READER]
TWO_BATCHES = 1100

Receipts = dict[int, Any]


def found(chain: Consortium, protocol: int, *flags: object, **options: Any) -> None:
    """Starts a chain of that release, with a council if it can have one."""
    chain.program = release(protocol)
    if protocol > 9:
        chain.run("keygen", "councillor", "chair")
        flags += ("--threshold", 1, "chair/councillor.toml")
    chain.found(*flags, **options)
    chain.start()


def hand_over(chain: Consortium, *flags: object, protocol: int | None = None) -> Any:
    """Drains the chain, and hands it over with that release's program, or with today's."""
    chain.drain()
    chain.program = release(protocol) if protocol else chain.today
    council = CHAIR if (chain.home / "chair").exists() else []
    plan = chain.run("migrate", "all", *CONFIGS, *council, *flags)
    chain.start()
    return plan


def outcome(chain: Consortium, number: int, transaction: object, venue: list[Any] = VENUE) -> Any:
    (chain.home / "line").write_text(json.dumps(transaction))
    report = chain.attempt("submit", "line", "--id", number, *venue)
    assert "batches" in report, report
    return report["batches"][0]["outcomes"][0]


def decree(chain: Consortium, number: int, order: object, venue: list[Any] = OTHER_VENUE) -> None:
    (chain.home / "orders").write_text(json.dumps(order))
    digest = chain.run("council", "draft", "orders", *venue[:2], "--out", f"decree-{number}")["digest"]
    chain.run("council", "sign", f"decree-{number}", *CHAIR, "--agree", digest, "--out", f"signed-{number}")
    chain.run("council", "submit", f"signed-{number}", "--id", number, *venue)


def pay(chain: Consortium, *numbers: int) -> Receipts:
    """Pays each of those cycles, and saves its receipts."""
    return {
        number: chain.run(*chain.submission(number, TWO_BATCHES), "--receipts", "saved")["batches"]
        for number in numbers
    }


def assert_kept(chain: Consortium, receipts: Receipts) -> None:
    """Each cycle has its old receipts, in its journal, from the validators and in its saved files."""
    for journal in "journal", "empty-journal":
        again = {number: chain.run(*chain.submission(number, TWO_BATCHES, journal)) for number in receipts}
        assert {number: report["batches"] for number, report in again.items()} == receipts
    (chain.home / "epochs").write_text(json.dumps(chain.run("epochs", *READER)))
    for batch in (batch for batches in receipts.values() for batch in batches):
        saved = chain.run("verify", f"saved/0-{batch['first_nonce']}.json", "--epochs", "epochs")
        assert saved["height"] == batch["height"]


def assert_goes_on(chain: Consortium, receipts: Receipts, number: int) -> int:
    """A new cycle is paid, each old one was paid once, and all of history audits. Gives the top."""
    assert chain.run("epochs", *READER)["protocol_version"] == 13
    top = chain.pay(number)[-1][0]
    for v in EVERYONE:
        assert [chain.paid(it, v, top) for it in [*receipts, number]] == [TWO_BATCHES] * len(receipts) + [1]
    audit = chain.run("audit", "--validator", ARCHIVE, *READER, "--to-height", top)
    assert (audit["from_height"], audit["heights"]) == (1, top)
    return top


def use_rules_that_have_changed(chain: Consortium, protocol: int) -> None:
    """Heights that today's rules would execute otherwise, so that an audit must use the old ones."""
    first, ids = 100 + 10 * protocol, iter(range(100 * protocol, 100 * protocol + 100))
    member, funder, payer, payee, pledged = range(first, first + 5)

    def settle(source: int, target: int, amount: int) -> object:
        return {"settle": [[source, -amount], [target, amount]]}

    assert "failed" in (outcome(chain, next(ids), settle(payer, payee, BALANCE + 1)))
    assert outcome(chain, 6 * 10**12 + protocol, {"noop": {}}, venue=OTHER_VENUE) == "ok"
    if protocol == 9:
        return
    in_seconds = {"pledged": {"venue": 1, "until": 1_800_000_000}}
    assert outcome(chain, next(ids), {"restrict": {"account": pledged, "to": in_seconds}}) == "ok"
    assert outcome(chain, next(ids), {"funder": {"account": member, "from": funder}}) == "ok"
    even = [settle(member, payee, BALANCE + 5), settle(payer, payee, 2 * BALANCE), settle(payer, member, 5)]
    assert bool(outcome(chain, next(ids), {"net": even})["netted"]["draws"]) == (protocol == 10)
    if (chain.home / "chair").exists():
        decree(chain, next(ids), {"suspend": 1}, VENUE)
        assert chain.refusal("withdraw", "--id", 20 + protocol, *OTHER_VENUE) == "suspended"
        decree(chain, next(ids), {"resume": 1}, VENUE)


@pytest.mark.parametrize("protocols", [(9,), (10,), (11,), (9, 10, 11), (9, 11)], ids=str)
def test_all_that_users_stored_goes_on(programs: Consortium, protocols: tuple[int, ...]) -> None:
    chain, receipts = programs, Receipts()
    statement = ["statement", 0, *READER, "--cursor", "cursor"]
    (chain.home / "trade").write_text('{"settle": [[1000, -7], [900, 7]]}')

    def draft_and_sign(name: str, *flags: str) -> str:
        life = ["--valid-for", 600]
        chain.run("cosign", "draft", "trade", "--cosigner", "1:5", "--out", name, *life, "--id", 5, *VENUE)
        digest = chain.run("cosign", "review", name, "--venue", 1)["digest"]
        consent = ["--agree", digest, "--max-valid-for", 900, *flags]
        chain.run("cosign", "sign", name, "--out", name, "--id", 5, *consent, *OTHER_VENUE)
        return digest

    found(chain, protocols[0])
    for protocol in protocols:
        if protocol != protocols[0]:
            hand_over(chain, protocol=protocol)
        receipts |= pay(chain, protocol)
        chain.run("withdraw", "--id", 20 + protocol, *VENUE)
        use_rules_that_have_changed(chain, protocol)
        chain.run(*INDEX, "--until", "now")
        chain.run(*EXPORT, "--until", "now")
    assert chain.spawn(*statement).communicate()[0].count(b"cycle-") == 2 * TWO_BATCHES * len(protocols)
    digest = draft_and_sign("old-draft")
    chain.run("delegate", "reader.key", *READER)

    assert not hand_over(chain)["gives_up"]
    assert_kept(chain, receipts)
    for protocol in protocols:
        for journal in "journal", "empty-journal":
            [withdrawn] = chain.attempt(*chain.submission(20 + protocol, 1, journal))["batches"]
            assert withdrawn["answer"] == "superseded"
    assert chain.run("cosign", "review", "old-draft", "--venue", 1)["digest"] == digest
    assert "expired" in json.dumps(chain.attempt("cosign", "settle", "old-draft", "--id", 5, *VENUE))
    draft_and_sign("new-draft", "--allow-renewal")
    chain.run("cosign", "settle", "new-draft", "--id", 5, *VENUE)
    # The venue that had used an id above today's first ceiling has room above it.
    assert outcome(chain, 6 * 10**12 + 100, {"noop": {}}, venue=OTHER_VENUE) == "ok"

    top = assert_goes_on(chain, receipts, 40)
    read = chain.run("account", 900, "--key", "reader.key")
    assert int(read["account"]["balance"]) == BALANCE + 7
    assert chain.spawn(*statement).communicate()[0].count(b"cycle-") == 2

    last = chain.run(*INDEX, "--until", "now")["height"]
    assert chain.run("books", "verify", 0, *READER)["differences"] == []
    chain.run(*EXPORT, "--until", f"height:{last}")
    assert chain.run("audit", "--history", "log")["from_height"] == 1
    chain.run(*INDEX, "--books", "again.db", "--history", "log", "--until", f"height:{last}")
    for table in set(TABLES) - {"books"}:
        assert rows(chain, "books.db", table) == rows(chain, "again.db", table), table

    # An archive that has lost its disk executes every old height again.
    chain.kill([ARCHIVE])
    shutil.rmtree(chain.home / f"v{ARCHIVE}/data")
    chain.run("history", "restore", "log", "--config", CONFIGS[ARCHIVE])
    chain.start([ARCHIVE])
    assert chain.paid(protocols[0], ARCHIVE, top) == TWO_BATCHES


@pytest.mark.parametrize("protocol", [9, 10, 11])
def test_a_venue_that_keeps_paying_is_shut_out_and_loses_nothing(programs: Consortium, protocol: int) -> None:
    """The changelog's steps. The venue's own program goes on trying throughout."""
    chain, paid, has_migrated = programs, dict[int, Any](), threading.Event()
    found(chain, protocol)

    def keep_paying() -> None:
        while not has_migrated.is_set():
            words = [*chain.submission(len(paid), 1)[:-1], 2, "--json"]
            ended = subprocess.run([release(protocol), *map(str, words)], cwd=chain.home, capture_output=True)
            if ended.returncode == 0:
                paid[len(paid)] = json.loads(ended.stdout)["batches"]

    def await_payments() -> None:
        earlier = len(paid)
        until("it pays", lambda: len(paid) > earlier + 2)

    def move_the_apis(old: int, new: int) -> None:
        for v, config in enumerate(CONFIGS):
            ports = (chain.first_port + it + 3 * v + 1 for it in (old, new))
            chain.edit(config, *(f'api_listen = "127.0.0.1:{port}"' for port in ports))

    venue = threading.Thread(target=keep_paying)
    venue.start()
    try:
        for _ in range(40):  # It is nearly always the first.
            await_payments()
            chain.kill()
            chain.program = chain.today
            reports = [chain.run("migrate", "report", "--config", it, "--out", "report") for it in CONFIGS]
            chain.program = release(protocol)
            if not all(report["drained"] for report in reports):
                break
            chain.start()
        else:
            pytest.fail("the chain was always drained")
        refusal = chain.refusal_to_start(chain.today, 0)
        assert "error[migration_needed]" in refusal
        assert "tidewater migrate" in refusal

        move_the_apis(0, 12)
        chain.start()
        chain.drain()
        chain.program = chain.today
        assert not chain.run("migrate", "all", *CONFIGS, *CHAIR * (protocol > 9))["gives_up"]
    finally:
        has_migrated.set()
        venue.join()
    move_the_apis(12, 0)
    chain.start()

    for number, batches in paid.items():
        assert chain.run(*chain.submission(number, 1, "empty-journal"))["batches"] == batches
    [(top, _)] = chain.pay(len(paid))
    assert {chain.paid(number, min_height=top) for number in range(len(paid) + 1)} == {1}


@pytest.mark.parametrize("protocols", [(10, 10), (10, 11), (11, 11)], ids=str)
def test_no_id_that_a_release_freed_is_paid_again(programs: Consortium, protocols: tuple[int, int]) -> None:
    chain = programs

    def free_from(number: int, protocol: int) -> None:
        shutil.rmtree(chain.home / "w0")
        chain.run("keygen", "venue", "w0", "--free-from", number)
        (chain.home / "orders").write_text(json.dumps({"rekey": 0, "files": ["w0/venue.toml"]}))
        hand_over(chain, "--orders", "orders", protocol=protocol)

    found(chain, protocols[0])
    receipts = pay(chain, 2, 7)
    free_from(5, protocols[0])
    receipts |= pay(chain, 8)
    free_from(1, protocols[1])
    hand_over(chain)

    for number, batches in receipts.items():
        assert chain.run(*chain.submission(number, TWO_BATCHES))["batches"] == batches
        assert chain.refusal(*chain.submission(number, TWO_BATCHES, "empty-journal")) == "used_before"
    # Protocol 10 kept no record of which freed ids had been used, so all below 1.7e13 now are.
    fresh = 17 * 10**12 if 10 in protocols else 3
    if 10 in protocols:
        assert chain.refusal(*chain.submission(0, TWO_BATCHES)) == "on_hold"
        chain.reopen(fresh)
        assert chain.refusal(*chain.submission(7, TWO_BATCHES, "empty-journal")) == "used_before"
    assert outcome(chain, fresh + (10 in protocols), {"noop": {}}) == "ok"
    top = chain.run("account", 0, *READER)["height"]
    assert [chain.paid(number, min_height=top) for number in receipts] == [TWO_BATCHES] * 3
    assert chain.run("audit", "--validator", ARCHIVE, *READER)["from_height"] == 1


@pytest.mark.parametrize("protocol", [10, 11])
def test_a_chain_that_gave_up_heights_loses_no_more(programs: Consortium, protocol: int) -> None:
    chain = programs
    found(chain, protocol)
    receipts = pay(chain, 1)
    pay(chain, 2, 3)
    shutil.copytree(chain.home / "saved", chain.home / "lost")
    hand_over(chain, "--give-up", "--height", receipts[1][-1]["height"], protocol=protocol)
    receipts |= pay(chain, 2, 4)

    upgrade = hand_over(chain)
    assert upgrade["restarts"]
    assert not upgrade["gives_up"]
    assert_kept(chain, receipts)
    assert chain.refusal("verify", f"lost/0-{3 << 20}.json", "--epochs", "epochs") == "given_up"
    assert chain.refusal(*chain.submission(3, TWO_BATCHES)) == "on_hold"
    chain.reopen(39)
    assert chain.refusal(*chain.submission(3, TWO_BATCHES)) == "before_restart"
    assert chain.paid(3, min_height=assert_goes_on(chain, receipts, 40)) == 0


def test_a_chain_whose_signers_split_still_ignores_the_plan_that_they_left(programs: Consortium) -> None:
    """One of them lies, and completes the plan that was left."""
    chain, copies = programs, [f"signed-{v}" for v in EVERYONE]
    chain.program = release(11)
    chain.found()
    chain.start()
    receipts = pay(chain, 1)
    chain.drain()

    def draft(plan: str) -> list[str]:
        for v in EVERYONE:
            chain.run("migrate", "report", "--config", CONFIGS[v], "--out", f"report-{v}")
        review = chain.run("migrate", "draft", *(f"report-{v}" for v in EVERYONE), "--out", plan)
        return ["migrate", "sign", plan, "--agree", review["digest"]]

    plans = [draft(name) for name in "ab"]
    for v in EVERYONE:
        chain.run(*plans[v % 2], "--config", CONFIGS[v], "--out", copies[v])
    other = [[*plans[1 - v % 2], "--config", CONFIGS[v], "--out", f"again-{v}"] for v in EVERYONE]
    moved = [v for v in EVERYONE if "error" not in chain.attempt(*other[v], "--split", *copies)]
    liar = 1 - moved[0]
    [seal] = (chain.home / f"v{liar}/data").glob("sealed*")
    aside = seal.rename(chain.home / "aside")
    chain.run(*other[liar])
    aside.rename(seal)
    names = [*(copies[v] for v in moved), f"again-{liar}"]
    parts = [json.loads((chain.home / name).read_text())["hand_over"] for name in names]
    rival = parts[0] | {"validators": sorted(part["validators"][0] for part in parts)}
    signed = [f"again-{v}" if v in moved else copies[v] for v in EVERYONE]
    for config in CONFIGS:
        chain.run("migrate", "apply", *signed, "--config", config)
    assert len(list(chain.home.glob("v?/epochs.json.left"))) == len(EVERYONE)
    chain.start()
    receipts |= pay(chain, 2)

    hand_over(chain)
    for v in EVERYONE:
        assert "two different hand-overs" in chain.post(v, "/v1/epochs", {"hand_overs": [rival]})["message"]
    assert_kept(chain, receipts)
    assert_goes_on(chain, receipts, 40)
    chain.kill()  # It fails if any has halted.


@pytest.mark.parametrize(
    ("protocol", "previews"), [(10, ["core"]), (11, ["core"]), (11, ["core", "parcels", "pipeline"])], ids=str
)
def test_a_drained_test_chain_leaves_its_previews(
    programs: Consortium, protocol: int, previews: list[str]
) -> None:
    chain = programs
    found(chain, protocol, "--test", previews=previews)
    receipts = pay(chain, 1, 2)
    assert not hand_over(chain)["gives_up"]
    assert_kept(chain, receipts)
    assert_goes_on(chain, receipts, 40)


def test_a_private_test_chain_that_changed_epoch_while_it_ran_stays_private(programs: Consortium) -> None:
    chain = programs
    chain.program = release(11)
    chain.run("keygen", "auditor", "auditor")
    found(chain, 11, "--test", "--private", "auditor/auditor.toml", "--notice-s", 0)
    receipts = pay(chain, 1)
    decree(chain, 1, {"set": {"checkpoint_heights": 128}})
    until("the epoch ends", lambda: chain.run("epochs", *READER)["epoch"] == 1)
    receipts |= pay(chain, 2)
    index = [*INDEX, "--accounts", "openings/venue-0.csv", "--until", "now"]
    chain.run(*index)

    hand_over(chain)
    assert_kept(chain, receipts)
    [(top, _)] = chain.pay(40)
    assert int(chain.run("account", 2, *READER)["account"]["balance"]) == BALANCE + TWO_BATCHES
    assert "error" in chain.attempt("statement", 2, "--key", "w1/venue.key")
    chain.run(*index)
    assert chain.run("books", "verify", 0, *READER)["differences"] == []
    auditor = ["--key", "auditor/auditor.key", "--accounts", "openings/accounts.csv"]
    assert chain.run("audit", "--validator", ARCHIVE, *auditor, "--to-height", top)["from_height"] == 1


@pytest.mark.parametrize("protocol", [10, 11])
def test_a_migrated_chain_seats_a_newcomer_by_decree(programs: Consortium, protocol: int) -> None:
    """The newcomer's genesis is of the old protocol, and it has no folder to migrate."""
    chain, new = programs, len(EVERYONE)
    found(chain, protocol, "--notice-s", 0)
    receipts = pay(chain, 1)
    hand_over(chain)

    peers, api, operator = (f"127.0.0.1:{chain.first_port + 3 * new + k}" for k in range(3))
    chain.run("keygen", "validator", f"v{new}", "--address", peers, "--api", api)
    genesis = ["--genesis", "genesis.toml", "--chain-id", chain.status(0)["chain"]]
    chain.run("setup", f"v{new}", *genesis, "--number", new, "--archive")
    chain.edit(f"v{new}/config.toml", "retention_mb = 16384", f"operator_listen = '{operator}'")
    assert "epochs.json" in chain.refusal_to_start(chain.today, new)
    (chain.home / f"v{new}/epochs.json").write_text(json.dumps(chain.run("epochs", *READER)))
    decree(chain, 1, {"seat": new, "files": [f"v{new}/validator.toml"]})
    chain.start([new])
    until("it is seated", lambda: new in chain.run("epochs", *READER)["validators"])

    chain.kill([1])
    [(top, _)] = chain.pay(40)
    assert chain.paid(1, new, top) == TWO_BATCHES
    assert_kept(chain, receipts)
    assert (
        chain.run("audit", "--validator", new, *READER, "--epochs", "epochs", "--to-height", top)[
            "from_height"
        ]
        == 1
    )


@pytest.mark.parametrize("protocol", [10, 11])
def test_neither_program_runs_the_others_folder(programs: Consortium, protocol: int) -> None:
    chain = programs
    found(chain, protocol)
    chain.pay(1)
    chain.drain()
    before = chain.fingerprint(0)
    assert "error[migration_needed]" in chain.refusal_to_start(chain.today, 0)
    assert chain.fingerprint(0) == before

    chain.migrate(*CHAIR)
    chain.start()
    chain.kill()
    before = chain.fingerprint(0)
    assert "error[bad_epochs]" in chain.refusal_to_start(release(protocol), 0)
    (chain.home / "v0/epochs.json").rename(chain.home / "v0/aside")
    chain.refusal_to_start(release(protocol), 0)
    (chain.home / "v0/aside").rename(chain.home / "v0/epochs.json")
    assert chain.fingerprint(0) == before


@pytest.mark.parametrize("protocol", [10, 11])
def test_separate_operators_upgrade_while_one_is_away(programs: Consortium, protocol: int) -> None:
    """Each takes the manual's steps by itself. The old program never runs a folder that has signed."""
    chain, present = programs, (0, 1, 2)
    found(chain, protocol)
    receipts = pay(chain, 1)
    chain.kill([3])
    receipts |= pay(chain, 2)
    chain.drain()

    chain.program = chain.today
    for v in present:
        assert chain.run("migrate", "report", "--config", CONFIGS[v], "--out", f"report-{v}")["drained"]
    plan = chain.run("migrate", "draft", *(f"report-{v}" for v in present), "--out", "plan")
    sign = ["migrate", "sign", "--agree", plan["digest"]]
    chain.run(*sign, "plan", *CHAIR, "--out", "plan")
    for v in present:
        chain.run(*sign, "plan", "--config", CONFIGS[v], "--out", f"signed-{v}")
        assert "sealed" in chain.refusal_to_start(release(protocol), v)
    chain.run(*sign, *(f"signed-{v}" for v in present), *CHAIR, "--out", "final")
    for v in present:
        chain.run("migrate", "apply", "final", "--config", CONFIGS[v])
    chain.start(present)

    assert "error[migration_needed]" in chain.refusal_to_start(chain.today, 3)
    chain.run("migrate", "apply", "v0/epochs.json", "--config", CONFIGS[3])
    chain.start([3])
    assert_kept(chain, receipts)
    assert_goes_on(chain, receipts, 40)


def test_openings_that_show_no_decisions_still_open_and_promise_nothing(programs: Consortium) -> None:
    chain = programs
    chain.program = release(11)
    chain.run("keygen", "auditor", "auditor")
    chain.found("--test", "--private", "auditor/auditor.toml")
    chain.program = chain.today
    confirm = ["genesis", "confirm", "genesis.toml", "--accounts"]
    chain.run(*confirm, "openings/accounts.csv")
    own = chain.run(*confirm, "openings/venue-0.csv", "--contribution", "w0/venue.toml", "--test")
    assert own["you"]["may_lack_rights"]


def test_an_old_second_core_is_upgraded_without_a_validator_only_as_a_restart(programs: Consortium) -> None:
    """No graph shows its signers whether liars among them hide a payment that the absent one holds."""
    chain = programs
    chain.program = release(11)
    chain.found("--test", previews=["core"])
    chain.start()
    pay(chain, 1)
    chain.drain()
    chain.program = chain.today
    for v in 0, 1, 2:
        chain.run("migrate", "report", "--config", CONFIGS[v], "--out", f"report-{v}")
    drafting = ["migrate", "draft", "report-0", "report-1", "report-2", "--out", "plan", "--absent", 3]
    assert chain.refusal(*drafting) == "too_many_absent"
    assert chain.migrate("--give-up", validators=[0, 1, 2])["restarts"]
