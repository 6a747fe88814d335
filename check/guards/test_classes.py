"""No error is `final`, or blames the cycle, if the same request succeeds once all is well."""

import asyncio
import signal
from typing import Any

import pytest
from tidewater import Client, Genesis, Key, Noop, TidewaterError, Venue

from consortium import until
from gateways import Gateway
from harbour import LEDGER, TWO_ASSETS, Harbour
from test_decrees import Private, private
from test_epochs import AUDITOR
from test_lookups import Office

__all__ = ["private"]

NAMED = {"settle": [["Ash", "-0.01"], ["Elm", "0.01"]]}
NOOP = {"noop": {}}


def told(answer: Any) -> tuple[str, str]:
    return answer["error"]["code"], answer["error"]["class"]


def test_a_named_cycle_is_to_be_repeated_in_an_outage_and_an_unknown_name_is_not_final(
    private: Private,
) -> None:
    chain = private
    chain.begin(TWO_ASSETS)
    chain.start()
    (chain.home / "names").write_text("account,id,asset\n0,Ash,USD\n1,Elm,USD\n")
    submit = ["submit", chain.write_lines("named", [NAMED]), *chain.desk(0, 1), "--directory", "names"]
    chain.run(*submit)
    (chain.home / "north").write_bytes((chain.home / "journal-0").read_bytes())
    gateway = Gateway(chain, "north", "--key", "w0/venue.key", "--journal", "north", "--directory", "names")

    chain.kill([2, 3])
    command = chain.spawn(*submit)
    status, answer = gateway.call("PUT", "/cycles/1", NAMED)
    assert (status >= 500, told(answer)[1]) == (True, "retry")
    assert b'"class":"retry"' in command.communicate()[0]
    chain.start([2, 3])

    oak = {"settle": [["Oak", "-0.01"], ["Elm", "0.01"]]}
    refusal = until("it is looked up", lambda: (it := gateway.call("PUT", "/cycles/2", oak))[0] == 400 and it)
    assert told(refusal[1]) == ("malformed_transaction", "person")
    (chain.home / "names").write_text("account,id,asset\n0,Ash,USD\n1,Elm,USD\n2,Oak,USD\n")
    assert gateway.ok("PUT", "/cycles/1", NAMED)["run"] == "repeated"
    assert gateway.ok("PUT", "/cycles/2", oak)["failures"] == []


def test_books_that_lag_do_not_call_a_new_account_unknown(empty: Harbour) -> None:
    office = Office(empty, is_private=True)
    office.indexer.send_signal(signal.SIGSTOP)
    [outcome] = empty.outcomes(0, [{"open": {"asset": 0}}])
    path = f"/statement?account={outcome['opened']}"
    status, answer = office.gateway.call("GET", path)
    assert (status, *told(answer)) == (503, "books_behind", "retry")
    office.indexer.send_signal(signal.SIGCONT)
    until("it is found", lambda: office.gateway.call("GET", path)[0] == 200)


def test_what_a_decree_will_bring_in_is_not_final_and_is_then_found(private: Private) -> None:
    chain = private
    chain.begin()
    chain.start()
    for name in "w3", "new":
        chain.run("keygen", "venue", name)
    cycle = chain.write_lines("noop", [NOOP])
    submit = ["submit", cycle, "--key", "new/venue.key", "--journal", "new.journal", "--id", 1]
    draft = ["cosign", "draft", cycle, "--cosigner", "3:1", "--out", "draft", *chain.desk(0, 100)]

    async def read_venue_3(call: str) -> None:
        genesis, key = Genesis.load(chain.home / "genesis.toml"), Key.load(chain.home / AUDITOR[1])
        async with Client(genesis, key=key) as client:
            match call:
                case "nonces":
                    await client.nonces(3)
                case "lookup":
                    await client.lookup(3, 0)
                case _:
                    await anext(client.statement(3))

    assert told(chain.attempt(*submit)) == ("unknown_venue", "person")
    assert told(chain.attempt("ids", 3, *AUDITOR)) == ("unknown_venue", "person")
    assert told(chain.attempt(*draft))[1] != "final"
    with pytest.raises(TidewaterError) as early:
        asyncio.run(read_venue_3("nonces"))
    assert (early.value.code, early.value.error_class) == ("unknown_venue", "person")

    genesis = Genesis.load(chain.home / "genesis.toml")
    client = Client(genesis, key=Key.load(chain.home / "w1/venue.key"))
    chain.change({"admit": 3, "files": ["w3/venue.toml"]}, {"rekey": 1, "files": ["new/venue.toml"]})
    chain.run(*submit)
    chain.run(*draft)
    for call in "nonces", "lookup", "statement":
        asyncio.run(read_venue_3(call))
    old = ["submit", cycle, *chain.desk(1, 1), "--epochs", "epochs.json"]
    chain.write_lines("epochs.json", [chain.run("epochs", *AUDITOR)])
    assert told(chain.attempt(*old)) == ("bad_credential", "person")

    new = Key.load(chain.home / "new/venue.key")
    with pytest.raises(TidewaterError, match="a new client of its own"):
        Venue(client, new, chain.home / "library.journal")
    with Venue(Client(genesis), new, chain.home / "library.journal") as venue:
        asyncio.run(venue.settle(2, [Noop()]))


def test_a_private_chain_tells_a_cosigner_and_a_suspended_venue_of_the_suspension(private: Private) -> None:
    chain = private
    chain.begin(LEDGER)
    chain.start()
    trade = chain.write_lines("trade", [{"settle": [[100, -1], [200, 1], [201, -1], [101, 1]]}])
    chain.run("submit", chain.write_lines("noop", [NOOP]), *chain.desk(1, 4))
    chain.run(
        "cosign", "draft", trade, "--cosigner", "2:5", "--valid-for", 900, "--out", "a", *chain.desk(1, 5)
    )
    digest = chain.run("cosign", "review", "a", "--venue", 2)["digest"]
    chain.run(
        "cosign", "sign", "a", "--agree", digest, "--max-valid-for", 999, "--out", "b", *chain.desk(2, 5)
    )
    chain.decree([{"suspend": {"venue": 1, "pledgees": "keep"}}])
    assert chain.refusal("cosign", "settle", *chain.desk(2, 5)) == "suspended"
    for command in "paid", "withdraw":
        assert chain.refusal(command, "--key", "w1/venue.key", "--journal", "fresh", "--id", 4) == "suspended"
