"""What a thief of venue 1's key leaves behind, after the steps of docs/operators/members.md."""

import http.client
import json
import shutil
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from consortium import EVERYONE, PATIENCE_S, until
from harbour import Harbour

BINARY = {"Accept": "application/octet-stream"}
OPEN = {"open": {"asset": 0}}
QUOTA = 100_000


def recover(chain: Harbour) -> None:
    chain.decree(
        [
            {"suspend": {"venue": 1, "pledgees": "block"}},
            {"administer": {"venue": 1, "by": 1, "void_pledges": True}},
        ]
    )
    (chain.home / "w1").rename(chain.home / "stolen")
    chain.run("keygen", "venue", "w1")
    orders = chain.write_lines("rekey", [{"rekey": 1, "files": ["w1/venue.toml"]}])
    chain.drain()
    chain.migrate("--orders", orders, "--key", "chair/councillor.key")
    chain.start()
    assert chain.outcomes(1, [restrict("none")]) == ["ok"]
    chain.decree([{"resume": 1}])


def restrict(to: object) -> object:
    return {"restrict": {"account": 100, "to": to}}


def test_a_suspended_key_reads_no_later_trade_of_others(chain: Harbour) -> None:
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    assert chain.outcomes(0, [{"settle": [[0, -7], [200, 7]]}]) == ["ok"]
    read = chain.attempt("account", 200, "--key", "w1/venue.key")
    if "error" not in read:
        assert read["account"]["balance"] == "1007"
        pytest.fail("it has read another venue's new balance")


def connect(chain: Harbour, key: str, v: int = 0) -> closing[http.client.HTTPSConnection]:
    pem = chain.home / f"{key}.pem"
    if not pem.exists():
        chain.run("client-certificate", pem, "--key", key)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname = False
    tls.load_verify_locations(cadata=chain.run("certificate", v)["pem"])
    tls.load_cert_chain(pem)
    port = chain.first_port + 3 * v + 1
    return closing(http.client.HTTPSConnection("127.0.0.1", port, context=tls, timeout=PATIENCE_S))


def ask(link: http.client.HTTPSConnection, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    link.request("POST" if body else "GET", path, body, BINARY)
    response = link.getresponse()
    return response.status, response.read()


def pay(chain: Harbour, venue: int, number: int, reference: str) -> int:
    """It gives the payment's height, once validator 0 has that."""
    line = {"settle": [[100 * venue, -7], [200, 7]], "ref": reference}
    chain.run("submit", chain.write_lines("payment", [line]), *chain.desk(venue, number))
    path = f"/v1/venues/{venue}/nonces/{number << 20}"
    receipt = until("it has the receipt", lambda: (chain.get(0, path) or {}).get("committed"))
    return int(receipt["certified"]["header"]["height"])


def test_a_suspended_venues_keys_read_only_what_became_of_its_own_ids(chain: Harbour) -> None:
    chain.run("delegate", "clerk.key", "--key", "w1/venue.key")
    own = pay(chain, 1, 50, "our own")
    with connect(chain, "w1/venue.key") as venue, connect(chain, "clerk.key") as clerk:
        venue.connect()
        clerk.connect()
        chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
        later = pay(chain, 0, 50, "a secret")
        result = chain.get(0, f"/v1/venues/0/nonces/{50 << 20}")["committed"]["result"]
        shown = ["assets/0", "council", "headers/latest", "venues/0/nonces", f"venues/1/nonces/{50 << 20}"]
        hidden = [
            *("accounts/200", "accounts/100?as=page&stale=true", "pages/0", "checkpoints/1/pieces/0"),
            *(f"{route}?from_height={later}" for route in ("log", "venues/0/views", "venues/1/views")),
            f"venues/0/nonces/{50 << 20}",
        ]
        # A guess at a batch of venue 0 with that nonce, which its receipt would supersede.
        guess = b"\x01" + bytes(32) + b"\0\x80\x80\x80\x19\0\0"
        digest = bytes.fromhex(result["batch"])
        with connect(chain, "w2/venue.key") as other:
            assert digest in ask(other, "/v1/answers", guess)[1]
        for link in venue, clerk:
            statuses = {path: ask(link, f"/v1/{path}")[0] for path in shown + hidden}
            assert statuses == dict.fromkeys(shown, 200) | dict.fromkeys(hidden, 403)
            log = ask(link, f"/v1/log?from_height={own}")[1]
            assert b"our own" in log
            assert b"a secret" not in log
            assert digest not in ask(link, "/v1/answers", guess)[1]
    (chain.home / "journal-1").unlink()
    assert "our own" in json.dumps(chain.run("paid", *chain.desk(1, 50)))
    chain.decree([{"resume": 1}])
    until("it reads again", lambda: "error" not in chain.attempt("account", 200, "--key", "clerk.key"))


@pytest.mark.parametrize("remedy", ["suspension", "revocation"])
def test_a_stream_that_is_open_ends_with_its_keys_rights(chain: Harbour, remedy: str) -> None:
    revoking_id = chain.run("delegate", "clerk.key", "--key", "w1/venue.key")["revoking_id"]
    first = pay(chain, 0, 50, "before")
    with connect(chain, "clerk.key") as link, ThreadPoolExecutor() as pool:
        link.request("GET", f"/v1/log?from_height={first}&wait_ms=30000", None, BINARY)
        stream = pool.submit(link.getresponse().read)
        if remedy == "suspension":
            chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
        else:
            chain.run("withdraw", *chain.desk(1, revoking_id))
        pay(chain, 0, 51, "a secret")
        assert b"before" in stream.result()
        assert b"a secret" not in stream.result()


def test_a_suspended_key_reads_no_others_heights_even_from_before_it_came(chain: Harbour) -> None:
    before = pay(chain, 0, 50, "before")
    recover(chain)
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    later = pay(chain, 0, 51, "a secret")
    chain.hand_over()
    pay(chain, 0, 52, "another")
    with connect(chain, "w1/venue.key") as link:
        assert [ask(link, f"/v1/log?from_height={at}")[0] for at in (before, later)] == [403, 403]


def test_a_venue_revokes_one_read_key_for_good(chain: Harbour) -> None:
    chain.run("delegate", "kept.key", "--key", "w1/venue.key")
    revoking_id = chain.run("delegate", "stolen.key", "--key", "w1/venue.key")["revoking_id"]
    chain.run("account", 200, "--key", "stolen.key")
    chain.run("withdraw", *chain.desk(1, revoking_id))
    chain.hand_over()
    assert chain.outcomes(1, [restrict("none")]) == ["ok"]
    chain.run("account", 200, "--key", "kept.key")
    assert chain.refusal("account", 200, "--key", "stolen.key") == "bad_credential"


def test_a_revocation_outlasts_a_give_up(chain: Harbour) -> None:
    revoking_id = chain.run("delegate", "stolen.key", "--key", "w1/venue.key")["revoking_id"]
    folders = [chain.home / f"v{v}/data" for v in EVERYONE]
    chain.drain()
    for data in folders:
        shutil.copytree(data, data.with_name("backup"))
    chain.start()
    chain.run("withdraw", *chain.desk(1, revoking_id))
    chain.kill()
    for data in folders:
        shutil.rmtree(data)
        data.with_name("backup").rename(data)
    chain.migrate("--give-up", "--key", "chair/councillor.key")
    chain.start()
    assert chain.refusal("account", 200, "--key", "stolen.key") == "bad_credential"
    chain.run("delegate", "new.key", "--key", "w1/venue.key")
    chain.run("account", 200, "--key", "new.key")


def test_a_suspended_venue_revokes_a_read_key(chain: Harbour) -> None:
    revoking_id = chain.run("delegate", "stolen.key", "--key", "w1/venue.key")["revoking_id"]
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    chain.attempt("withdraw", *chain.desk(1, revoking_id), "--timeout", 5)
    later = pay(chain, 0, 50, "later")
    with connect(chain, "stolen.key") as link:
        if ask(link, f"/v1/council?min_height={later}")[0] == 200:
            pytest.fail("the key is still known")
    chain.decree([{"resume": 1}])
    assert chain.refusal("account", 200, "--key", "stolen.key") == "bad_credential"


def test_what_a_suspended_venue_withdraws_is_not_paid_after_resume(chain: Harbour) -> None:
    payment = chain.write_lines("held", [{"settle": [[100, -7], [200, 7]]}])
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    for number in 50, 55, 61:
        assert chain.refusal("submit", payment, *chain.desk(1, number)) == "suspended"
    # This copy stands for anyone who kept the signed batches.
    shutil.copy(chain.home / "journal-1", chain.home / "kept")
    assert chain.refusal("withdraw", *chain.desk(1, 50)) == "suspended"
    assert chain.refusal("withdraw", *chain.desk(1, 51), "--through", 60) == "suspended"
    chain.hand_over()
    chain.decree([{"resume": 1}])
    (chain.home / "kept").replace(chain.home / "journal-1")
    reports = [chain.attempt("submit", payment, *chain.desk(1, number)) for number in (50, 55, 61)]
    assert [it["batches"][0]["answer"] for it in reports] == ["superseded", "superseded", "committed"]
    assert chain.run("withdraw", *chain.desk(1, 60))["paid"] == []


def test_a_suspended_thiefs_withdrawals_use_no_id_and_show_it_no_height(chain: Harbour) -> None:
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    first = pay(chain, 0, 50, "a secret")
    thief = ["--key", "w1/venue.key", "--journal", "thief"]
    assert chain.refusal("withdraw", *thief, "--id", 1, "--through", 1000) == "suspended"
    last = pay(chain, 0, 51, "another")
    leaf = chain.get(0, "/v1/venues/1/nonces")
    assert (leaf["used"], leaf["barred"]) == ([], [[1, 1000]])
    with connect(chain, "w1/venue.key") as link:
        assert {ask(link, f"/v1/log?from_height={at}")[0] for at in range(first, last)} == {403}
    recover(chain)
    pay(chain, 1, 500, "our own")


def test_no_id_below_the_limit_revokes_a_read_key_and_no_revocation_uses_one(chain: Harbour) -> None:
    revoking_id = chain.run("delegate", "clerk.key", "--key", "w1/venue.key")["revoking_id"]
    digits = f"{revoking_id:x}"[1:11]
    pay(chain, 1, int(digits, 16), "any id will do")
    assert chain.refusal("withdraw", *chain.desk(1, int(f"8{digits}", 16))) == "bad_id"
    chain.run("account", 200, "--key", "clerk.key")
    used = chain.get(0, "/v1/venues/1/nonces")["used"]
    chain.run("withdraw", *chain.desk(1, revoking_id))
    pay(chain, 0, 50, "later")
    assert chain.get(0, "/v1/venues/1/nonces")["used"] == used
    assert chain.refusal("submit", "payment", *chain.desk(1, revoking_id)) == "bad_id"


@pytest.mark.parametrize("opened", [QUOTA - 1, QUOTA])
def test_a_recovered_venue_opens_an_account(chain: Harbour, opened: int) -> None:
    chain.outcomes(1, [OPEN] * opened)
    recover(chain)
    [outcome] = chain.outcomes(1, [OPEN])
    if "quota_exceeded" in str(outcome):
        pytest.fail("the thief's accounts still count")
    assert "failed" not in outcome


def test_a_new_key_brings_one_whole_quota(chain: Harbour) -> None:
    chain.outcomes(1, [OPEN] * QUOTA)
    recover(chain)
    *opened, last = chain.outcomes(1, [OPEN] * (QUOTA + 1))
    assert "failed" not in str(opened)
    assert "quota_exceeded" in str(last)


@pytest.mark.parametrize("restriction", ["all", {"pledged": {"venue": 2, "until": 2**53 - 1}}])
def test_a_recovered_venue_controls_its_account(chain: Harbour, restriction: object) -> None:
    assert chain.outcomes(1, [restrict(restriction)]) == ["ok"]
    recover(chain)
    assert chain.outcomes(2, [{"settle": [[100, -1000], [200, 1000]]}]) != ["ok"]
    assert chain.outcomes(1, [{"settle": [[100, -1000], [101, 1000]]}]) == ["ok"]
