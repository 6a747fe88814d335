"""What a thief of venue 1's key leaves behind, after the steps of docs/operators/members.md."""

import pytest

from harbour import Harbour

OPEN = {"open": {"asset": 0}}
QUOTA = 100_000
SHOWN = pytest.fail.Exception


def recover(chain: Harbour) -> None:
    chain.decree([{"suspend": 1}, {"administer": {"venue": 1, "by": 1, "void_pledges": True}}])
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


@pytest.mark.xfail(raises=SHOWN, reason="known issue suspended-key-reads")
def test_a_suspended_key_reads_no_later_trade_of_others(chain: Harbour) -> None:
    chain.decree([{"suspend": 1}])
    assert chain.outcomes(0, [{"settle": [[0, -7], [200, 7]]}]) == ["ok"]
    read = chain.attempt("account", 200, "--key", "w1/venue.key")
    if "error" not in read:
        assert read["account"]["balance"] == "1007"
        pytest.fail("it has read another venue's new balance")


@pytest.mark.parametrize(
    "opened",
    [
        QUOTA - 1,
        pytest.param(
            QUOTA,
            marks=pytest.mark.xfail(raises=SHOWN, reason="known issue thief-uses-up-the-quota"),
        ),
    ],
)
def test_a_recovered_venue_opens_an_account(chain: Harbour, opened: int) -> None:
    chain.outcomes(1, [OPEN] * opened)
    recover(chain)
    [outcome] = chain.outcomes(1, [OPEN])
    if "quota_exceeded" in str(outcome):
        pytest.fail("the thief's accounts still count")
    assert "failed" not in outcome


@pytest.mark.parametrize("restriction", ["all", {"pledged": {"venue": 2, "until": 2**53 - 1}}])
def test_a_recovered_venue_controls_its_account(chain: Harbour, restriction: object) -> None:
    assert chain.outcomes(1, [restrict(restriction)]) == ["ok"]
    recover(chain)
    assert chain.outcomes(2, [{"settle": [[100, -1000], [200, 1000]]}]) != ["ok"]
    assert chain.outcomes(1, [{"settle": [[100, -1000], [101, 1000]]}]) == ["ok"]
