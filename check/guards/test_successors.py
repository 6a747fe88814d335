"""A chain that is founded from another's export, as docs/operators/restarting.md shows."""

import shutil
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

import pytest

from harbour import ASSETS, ISSUER, Harbour


@contextmanager
def successor_of(chain: Harbour, has_council: bool = True, not_before_s: float = 0) -> Iterator[Harbour]:
    """It runs with the venues' present keys, and the first chain's `ledger.toml`."""
    (chain.home / "next").mkdir()
    chain.run("export-accounts", "next/accounts.csv", "--validator", 0, "--key", "w0/venue.key")
    chain.kill()
    with closing(Harbour(chain.home / "next", chain.program)) as successor:
        successor.ids, successor.has_council = chain.ids, has_council
        for venue in range(3):
            shutil.copytree(chain.home / f"w{venue}", successor.home / f"w{venue}")
        successor.found_from(ASSETS, "--accounts", "accounts.csv")
        time.sleep(max(0, not_before_s - time.time()))
        successor.start()
        yield successor


def reopen(successor: Harbour, *venues: int) -> None:
    for venue in venues:
        successor.reopen(next(successor.ids), venue)


def rights(chain: Harbour) -> list[Any]:
    """What each venue gets when it issues, and when it debits each venue's first account."""
    issue = {"issue": {"account": 201, "amount": 1}}
    debits = [{"settle": [[account, -1], [201, 1]]} for account in (0, 100, 200)]
    suspended = chain.refusal("withdraw", *chain.desk(1))
    return [suspended, *(chain.outcomes(venue, [issue, *debits]) for venue in (0, 2))]


def test_an_export_has_no_pledge_that_has_lapsed(chain: Harbour) -> None:
    """A successor whose clocks are behind would revive it."""
    soon = int(time.time() * 1000) + 5000
    ends = {100: soon, 101: 2**50, 102: soon // 1000}
    pledges = [
        {"restrict": {"account": a, "to": {"pledged": {"venue": 2, "until": end}}}} for a, end in ends.items()
    ]
    assert chain.outcomes(1, pledges) == ["ok", "ok", {"failed": {"pledge_lapsed": {"account": 102}}}]
    while "LAPSED" not in chain.words("account", 100, "--key", "w1/venue.key"):
        assert time.time() < soon / 1000 + 60
    chain.run("export-accounts", "accounts.csv", "--validator", 0, "--key", "w0/venue.key")
    exported = (chain.home / "accounts.csv").read_text()
    assert exported.count("pledged") == 1
    assert f"pledged 2 {2**50}" in exported


def test_a_pledge_that_ends_between_two_chains_is_disputed_in_every_successor(chain: Harbour) -> None:
    end_s = time.time() + 20
    pledge = {"venue": 2, "until": int(end_s * 1000)}
    assert chain.outcomes(1, [{"restrict": {"account": 100, "to": {"pledged": pledge}}}]) == ["ok"]
    with successor_of(chain, not_before_s=end_s + 1) as second, successor_of(second) as third:
        reopen(third, 1, 2)
        taken = [third.outcomes(venue, [{"settle": [[100, -1], [201, 1]]}])[0] for venue in (1, 2)]
        assert [list(outcome["failed"]) for outcome in taken] == [["not_authorised"], ["restricted"]]


def test_a_successor_keeps_what_the_council_decided(chain: Harbour) -> None:
    pledge = {"pledged": {"venue": 2, "until": 2**50}}
    chain.outcomes(1, [{"restrict": {"account": 100, "to": pledge}}])
    chain.decree(
        [
            {"asset": {"asset": 0, "issuer": 0}},
            {"list": {"name": '=E,"U"', "decimals": 2, "venue": 0, "supply": 7}},
            {"suspend": {"venue": 1, "pledgees": "block"}},
            {"administer": {"venue": 1, "by": 0, "void_pledges": True}},
        ]
    )
    before = rights(chain)
    assert before[0] == "suspended"
    assert [outcome == "ok" for outcome in before[2]] == [False, False, False, True]
    with successor_of(chain) as second:
        summary = second.words("genesis", "confirm", "genesis.toml", "--accounts", "accounts.csv")
        assert "venue 1 is SUSPENDED" in summary
        reopen(second, 0, 2)
        second.decree([{"lift_hold": 1}])
        assert rights(second) == before
        with successor_of(second) as third:
            third.decree([{"lift_hold": 1}])
            reopen(third, 0, 2)
            assert rights(third) == before
            third.decree([{"resume": 1}])
            reopen(third, 1)
            assert third.outcomes(1, [{"settle": [[101, -1], [201, 1]]}]) == ["ok"]
            third.run("audit", "--validator", 0, "--key", "w0/venue.key")


def test_a_successor_keeps_a_halt_and_a_freeze(chain: Harbour) -> None:
    assert chain.outcomes(ISSUER, [{"halt": {"asset": 0}}, {"freeze": {"account": 100}}]) == ["ok", "ok"]
    debits = [{"settle": [[account, -1], [201, 1]]} for account in (100, 101)]
    with successor_of(chain) as successor:
        reopen(successor, 1)
        assert "venue 2 is ON HOLD" in successor.words("account", 101, "--key", "w1/venue.key")
        reopen(successor, ISSUER)
        assert [list(outcome["failed"]) for outcome in successor.outcomes(1, debits)] == [
            ["frozen"],
            ["halted"],
        ]


def test_an_issuer_halts_and_freezes_in_its_corrections(chain: Harbour) -> None:
    chain.outcomes(0, [{"noop": {}}])
    debits = [{"settle": [[account, -1], [201, 1]]} for account in (100, 101)]
    with successor_of(chain) as successor:
        reopen(successor, 1)
        lines = successor.write_lines("lines", [{"halt": {"asset": 0}}, {"freeze": {"account": 100}}])
        successor.run("reopen", lines, *successor.desk(ISSUER))
        failures = [list(outcome["failed"]) for outcome in successor.outcomes(1, debits)]
        assert failures == [["frozen"], ["halted"]]


def exported(chain: Harbour, keys: tuple[int, ...] = (0, 1, 2)) -> Harbour:
    """A successor that is not yet assembled. Its venues have the first chain's `keys`, in that order."""
    (chain.home / "next").mkdir()
    chain.run("export-accounts", "next/accounts.csv", "--validator", 0, "--key", "w0/venue.key")
    for venue, old in enumerate(keys):
        shutil.copytree(chain.home / f"w{old}", chain.home / f"next/w{venue}")
    return Harbour(chain.home / "next", chain.program)


def test_no_ledger_file_changes_what_a_successors_balances_mean(chain: Harbour) -> None:
    chain.outcomes(0, [{"noop": {}}])
    before = chain.run("genesis", "confirm", "genesis.toml")["assets"]
    with closing(exported(chain)) as successor:
        ledger = "venues = 3\nassets = [{ name = 'JPY', decimals = 7, issuer = 1 }]\n"
        successor.assemble(ledger, "--accounts", "accounts.csv")
        assert (
            successor.run("genesis", "confirm", "genesis.toml", "--accounts", "accounts.csv")["assets"]
            == before
        )


def test_no_successor_gives_a_venues_accounts_to_another_of_the_old_keys(chain: Harbour) -> None:
    chain.outcomes(0, [{"noop": {}}])
    with closing(exported(chain, (1, 0, 2))) as successor, pytest.raises(AssertionError, match="old order"):
        successor.assemble(ASSETS, "--accounts", "accounts.csv")


def test_a_key_that_was_suspended_and_removed_stays_dead(chain: Harbour) -> None:
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    chain.hand_over("--orders", chain.write_lines("changes", [{"remove": 1}]))
    with pytest.raises(AssertionError, match="a removed venue"), successor_of(chain):
        pass


def test_a_removed_venues_accounts_stay_suspended_under_a_new_key(chain: Harbour) -> None:
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    chain.hand_over("--orders", chain.write_lines("changes", [{"remove": 1}]))
    shutil.rmtree(chain.home / "w1")
    chain.run("keygen", "venue", "w1")
    debit = [{"settle": [[100, -1], [201, 1]]}]
    with successor_of(chain) as successor:
        reopen(successor, 1, ISSUER)
        assert successor.outcomes(1, debit) != ["ok"]
        successor.decree([{"resume": 1}])
        assert successor.outcomes(1, debit) == ["ok"]


@pytest.mark.parametrize("has_council", [True, False])
def test_a_replaced_key_comes_back_on_no_later_chain(chain: Harbour, has_council: bool) -> None:
    rekey = {"rekey": 1, "files": ["w1/venue.toml"]}
    stolen = (chain.home / "w1").rename(chain.home / "stolen")
    chain.run("keygen", "venue", "w1")
    chain.hand_over("--orders", chain.write_lines("changes", [rekey]))
    with successor_of(chain, has_council) as second, successor_of(second) as third:
        shutil.copytree(stolen, third.home / "w1", dirs_exist_ok=True)
        with pytest.raises(AssertionError, match="already has or had"):
            third.hand_over("--orders", third.write_lines("changes", [rekey]))


def test_a_key_that_was_removed_founds_no_successor(chain: Harbour) -> None:
    chain.hand_over("--orders", chain.write_lines("changes", [{"remove": 1}]))
    with pytest.raises(AssertionError, match="a removed venue"), successor_of(chain):
        pass


def test_an_id_that_a_replaced_key_paid_is_not_paid_again(chain: Harbour) -> None:
    payment = [{"settle": [[100, -1], [101, 1]]}]
    chain.run("submit", chain.write_lines("cycle", payment), *chain.desk(1, 7))
    shutil.rmtree(chain.home / "w1")
    chain.run("keygen", "venue", "w1")
    rekey = {"rekey": 1, "files": ["w1/venue.toml"]}
    chain.hand_over("--orders", chain.write_lines("changes", [rekey]))
    shutil.rmtree(chain.home / "w1")
    chain.run("keygen", "venue", "w1")
    with successor_of(chain) as successor:
        successor.attempt("submit", successor.write_lines("cycle", payment), *successor.desk(1, 7))
        assert successor.run("account", 101, "--key", "w0/venue.key")["account"]["balance"] == "1001"


def test_an_export_at_a_base_has_the_suspension_that_its_hand_over_made(chain: Harbour) -> None:
    chain.hand_over(
        "--orders", chain.write_lines("changes", [{"suspend": {"venue": 1, "pledgees": "block"}}])
    )
    reader = ["--key", "w0/venue.key"]
    base = chain.run("epochs", *reader)["first_height"] - 1
    export = chain.run("export-accounts", "out.csv", "--validator", 0, "--to-height", base, *reader)
    assert export["council"]["suspended"] == [1]
    assert "suspended" in (chain.home / "out.csv").read_text()


def test_a_predecessors_id_is_not_paid_again_by_a_new_key(chain: Harbour) -> None:
    payment = [{"settle": [[100, -1], [101, 1]]}]
    chain.run("submit", chain.write_lines("cycle", payment), *chain.desk(1, 7))
    with successor_of(chain) as successor:
        shutil.rmtree(successor.home / "w1")
        successor.run("keygen", "venue", "w1")
        successor.hand_over(
            "--orders", successor.write_lines("changes", [{"rekey": 1, "files": ["w1/venue.toml"]}])
        )
        submit = "submit", successor.write_lines("cycle", payment)
        assert successor.refusal(*submit, *successor.desk(1, 7)) == "used_before"
        assert successor.refusal(*submit, *successor.desk(1, 9)) == "on_hold"
        successor.reopen(8, venue=1)
        successor.reopen(8, venue=ISSUER)
        assert successor.refusal(*submit, *successor.desk(1, 6)) == "before_restart"
        assert successor.run(*submit, *successor.desk(1, 9))["run"] == "new"
        successor.run(
            "export-accounts", "out", "--accounts", "accounts.csv", "--validator", 0, "--key", "w0/venue.key"
        )
        assert f",{7 << 20}-{(10 << 20) - 1}," in (successor.home / "out").read_text()
