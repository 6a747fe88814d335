"""What venue 1 withdraws while it is suspended, and what a thief withdraws in its name."""

import shutil

from tidewater import Genesis, Key
from tidewater.batch import Batch, Part

from consortium import EVERYONE
from harbour import Harbour
from test_stolen_keys import connect, pay
from test_successors import successor_of

PAYMENT = {"settle": [[100, -7], [200, 7]]}
STANDBY = ["--key", "w1/venue.key", "--journal", "standby", "--id"]


def bar(chain: Harbour, number: int) -> None:
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    assert chain.refusal("withdraw", *chain.desk(1, number)) == "suspended"


def answer(chain: Harbour, number: int, *flags: object) -> str:
    report = chain.attempt("submit", chain.write_lines("own", [PAYMENT]), *chain.desk(1, number), *flags)
    return str(report["batches"][0]["answer"])


def uint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + uint(value >> 7)


def test_a_suspended_key_cannot_flood_with_withdrawals_of_one_id(chain: Harbour) -> None:
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    height = pay(chain, 0, 50, "before")
    genesis, key = Genesis.load(chain.home / "genesis.toml"), Key.load(chain.home / "w1/venue.key")
    part = Part(bytes(32), 0, ())
    with connect(chain, "w1/venue.key") as link:
        for number in range(4):
            nonces = range(number << 20, (number << 20) + 1000)
            batches = [Batch.sign(genesis, key, [{"noop": {}}], first_nonce=it, part=part) for it in nonces]
            body = uint(len(batches)) + b"".join(uint(len(it.encoded)) + it.encoded for it in batches)
            link.request("POST", "/v1/batches", body, {"Content-Type": "application/octet-stream"})
            assert b"replies" in link.getresponse().read()
    last, ordered = pay(chain, 0, 51, "after"), 0
    while height <= last:
        for record in chain.get(0, f"/v1/log?from_height={height}")["heights"]:
            ordered += sum(batch["venue"] == 1 for batch in record["batches"])
            height += 1
    assert 0 < ordered < 2000


def test_a_successor_does_not_pay_a_barred_id(chain: Harbour) -> None:
    bar(chain, 50)
    with successor_of(chain) as successor:
        successor.decree([{"resume": 1}])
        cycle = successor.write_lines("own", [PAYMENT])
        assert successor.refusal("submit", cycle, *successor.desk(1, 50)) == "used_before"


def test_a_journal_keeps_a_bar_that_was_given_up(chain: Harbour) -> None:
    folders = [chain.home / f"v{v}/data" for v in EVERYONE]
    chain.drain()
    for data in folders:
        shutil.copytree(data, data.with_name("backup"))
    chain.start()
    bar(chain, 50)
    chain.kill()
    for data in folders:
        shutil.rmtree(data)
        data.with_name("backup").rename(data)
    orders = chain.write_lines("changes", [{"suspend": {"venue": 1, "pledgees": "block"}}])
    chain.migrate("--give-up", "--key", "chair/councillor.key", "--orders", orders)
    chain.start()
    chain.decree([{"resume": 1}])
    chain.reopen(60, venue=1)
    cycle = chain.write_lines("own", [PAYMENT])
    assert chain.refusal("submit", cycle, *chain.desk(1, 50)) == "before_restart"
    assert chain.run("paid", *STANDBY, 50)["state"] == "withdrawn"


def test_a_bar_ends_a_trade_for_both_signers(chain: Harbour) -> None:
    trade = chain.write_lines("trade", [PAYMENT])
    terms = ["--cosigner", "1:50", "--valid-for", "600", "--out", "draft"]
    digest = chain.run("cosign", "draft", trade, *terms, *chain.desk(0, 50))["digest"]
    consent = ["--agree", digest, "--max-valid-for", "700", "--out", "signed"]
    chain.run("cosign", "sign", "draft", *consent, *chain.desk(1, 50))
    bar(chain, 50)
    chain.decree([{"resume": 1}])
    for venue in 0, 1:
        report = chain.attempt("cosign", "settle", "signed", *chain.desk(venue, 50), "--timeout", 30)
        assert report.get("answer") == "superseded", report


def test_a_thiefs_range_stays_ended_under_a_new_key(chain: Harbour) -> None:
    chain.run("withdraw", "--key", "w1/venue.key", "--journal", "thief", "--id", 2, "--through", 1000)
    assert answer(chain, 50) == "superseded"
    (chain.home / "w1").rename(chain.home / "stolen")
    chain.run("keygen", "venue", "w1")
    chain.hand_over("--orders", chain.write_lines("rekey", [{"rekey": 1, "files": ["w1/venue.toml"]}]))
    assert (answer(chain, 50), answer(chain, 1001)) == ("superseded", "committed")


def test_paid_does_not_say_that_a_barred_id_may_yet_commit(chain: Harbour) -> None:
    def state(number: int) -> str:
        return str(chain.run("paid", *STANDBY, number)["state"])

    bar(chain, 50)
    assert (state(50), state(51)) == ("barred", "unfinished")
    chain.decree([{"resume": 1}])
    assert state(50) == "barred"
    chain.run("withdraw", *chain.desk(1, 50))
    assert state(50) == "withdrawn"


def test_a_cycle_of_one_noop_does_not_commit_under_a_barred_id(chain: Harbour) -> None:
    bar(chain, 50)
    assert chain.refusal("withdraw", *chain.desk(1, 51)) == "suspended"
    chain.decree([{"resume": 1}])
    lines: list[object] = [PAYMENT, {"noop": {}}]
    for number, line in enumerate(lines, 50):
        report = chain.attempt("submit", chain.write_lines("own", [line]), *STANDBY, number)
        assert report["batches"][0]["answer"] == "superseded", report


def test_a_partly_paid_id_can_be_barred(chain: Harbour) -> None:
    genesis, key = Genesis.load(chain.home / "genesis.toml"), Key.load(chain.home / "w1/venue.key")
    first = Batch.sign(genesis, key, [{"noop": {}}] * 2, first_nonce=50 << 20, part=Part(b"c" * 32, 0, ()))
    with connect(chain, "w1/venue.key") as link:
        while not chain.run("paid", *STANDBY, 50)["batches"]:
            body = uint(1) + uint(len(first.encoded)) + first.encoded
            link.request("POST", "/v1/batches", body, {"Content-Type": "application/octet-stream"})
            assert b"replies" in link.getresponse().read()
    bar(chain, 50)
    barred = chain.run("paid", *STANDBY, 50)
    assert (barred["state"], len(barred["batches"])) == ("barred", 1)
    chain.decree([{"resume": 1}])
    assert len(chain.attempt("withdraw", *chain.desk(1, 50))["paid"]) == 1
    assert chain.run("paid", *STANDBY, 50)["state"] == "withdrawn"
