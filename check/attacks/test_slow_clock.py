"""North repeats an id with no journal, on a machine whose clock is slow, and the nearest validators lag.

At 24b2c2a a venue took their word for the present, and paid again. At ec0714f it still did if they all
lagged, and at 34ef07c if they lagged by 45 s. The package has this test in its own `test_liars.py`.
"""

import json
import sys

import pytest

from desk import wrong_clock
from test_liar import start_liar
from workspace import Workspace, venue


@pytest.mark.skipif(sys.platform != "linux", reason="it slows the clock with LD_PRELOAD")
@pytest.mark.parametrize(("lie", "slow_s"), [("late", 35), ("past", 35), ("older", 50)])
def test_the_last_payment_is_found(net: Workspace, lie: str, slow_s: int) -> None:
    through_liar = start_liar(net, lie)
    paid = net.json(f"submit one.jsonl {venue(0)} --id 2")
    (net.folder / "venue-0.journal").unlink()

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", wrong_clock(net, -slow_s))
        again = net.json(f"submit one.jsonl {venue(0)} --id 2 {through_liar}")
        # Settling reads nothing. A withdrawal does, and gets an answer only if somebody is up to date.
        if lie == "late":
            (net.folder / "venue-0.journal").unlink()
            ended = net.attempt(f"withdraw {venue(0)} --id 2 {through_liar} --json")
            assert json.loads(ended.stdout)["paid"] == paid["batches"]
    assert (again["run"], again["batches"]) == ("repeated", paid["batches"])
    assert int(net.json("account 2000")["account"]["balance"]) == 1_000_000 + 9850
