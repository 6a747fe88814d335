"""Ids that were freed under protocol 10, whose state keeps nothing of what they had paid."""

import json
import shutil

from consortium import ARCHIVE, Consortium, release


def test_no_id_that_the_earlier_release_freed_is_paid_again(programs: Consortium) -> None:
    chain, today, chair = programs, programs.today, ["--key", "chair/councillor.key"]
    chain.program = chain.today = release(10)
    chain.run("keygen", "councillor", "chair")
    chain.found("--threshold", 1, "chair/councillor.toml")
    chain.start()

    def free_from(number: int) -> None:
        shutil.rmtree(chain.home / "w0")
        chain.run("keygen", "venue", "w0", "--free-from", number)
        (chain.home / "orders").write_text(json.dumps({"rekey": 0, "files": ["w0/venue.toml"]}))
        chain.drain()
        chain.migrate(*chair, "--orders", "orders")
        chain.start()

    receipts = {number: chain.pay(number, 1100) for number in (2, 7)}
    free_from(5)
    receipts[8] = chain.pay(8, 1100)
    free_from(1)

    chain.kill()
    chain.program = chain.today = today
    chain.start()
    for protocol in 10, 12:
        assert chain.run("epochs", "--key", "w0/venue.key")["protocol_version"] == protocol
        for journal in "journal", f"empty-{protocol}":
            assert {number: chain.pay(number, 1100, journal) for number in receipts} == receipts
        if protocol == 10:
            free_from(8)  # This one begins protocol 12, and the next is made under it.
            free_from(7)
    # The journal keeps what the log has shown, so a new id needs no history.
    chain.kill([ARCHIVE])
    [(height, _)] = chain.pay(3)
    assert [chain.paid(number, 1, height) for number in (2, 3, 7, 8)] == [1100, 1, 1100, 1100]
