"""The example venue is killed halfway through its day, with a cycle in doubt, and run again."""

import asyncio
import csv
import signal
import subprocess
import sys
import threading
from collections import Counter
from pathlib import Path

import pytest
from codec import batches_in
from network import OPENING_BALANCE, Network, Request, intercepted

from tidewater import Client, Sender, Settle, Venue, nonces_of

EXAMPLES = Path(__file__).parents[1] / "examples"
CYCLES = 16
HALFWAY = 8
FIRST_ID = 270104_00016


def first_ids(count: int) -> range:
    """The nonces of the day's first cycles."""
    return range(nonces_of(FIRST_ID).start, nonces_of(FIRST_ID + count).start)


def command(network: Network, genesis: Path) -> list[str | Path]:
    files: list[str | Path] = ["--genesis", genesis, "--key", network.key_files[0]]
    journal: list[str | Path] = [
        "--journal",
        network.genesis_file.with_name("journal"),
        "--day",
        "2027-01-04",
    ]
    return [sys.executable, EXAMPLES / "venue.py", EXAMPLES / "trades.csv", *files, *journal]


def kill_halfway(network: Network, *, committed: bool) -> None:
    """The venue has sent its ninth cycle, and cannot know whether that committed."""
    in_doubt, dead = threading.Event(), threading.Event()

    def swallow(request: Request) -> bytes | int:
        if request.body and nonces_of(FIRST_ID + HALFWAY).start in batches_in(request.body)[0].nonces:
            if committed and request.forward("/v1/batches?wait_ms=30000")[4] != 0:
                return 503  # A receipt would have begun with a header's frame.
            in_doubt.set()
            dead.wait()
            return 503
        return request.forward()

    with intercepted(network, swallow) as genesis, subprocess.Popen(command(network, genesis)) as venue:
        reached = in_doubt.wait(120)
        venue.kill()
        dead.set()
    assert reached
    assert venue.returncode == -signal.SIGKILL


def gross_changes() -> Counter[int]:
    """Trade by trade, with no netting."""
    changes: Counter[int] = Counter()
    with (EXAMPLES / "trades.csv").open() as file:
        for row in list(csv.reader(file))[1:]:
            _, buyer_cash, buyer_bonds, seller_cash, seller_bonds, quantity, price = map(int, row)
            changes.update({seller_cash: quantity * price, buyer_bonds: quantity})
            changes.subtract({buyer_cash: quantity * price, seller_bonds: quantity})
    return changes


@pytest.mark.anyio
@pytest.mark.parametrize("committed", [True, False], ids=["its receipt was lost", "its batch was lost"])
async def test_it_resumes_without_paying_twice(network: Network, committed: bool) -> None:
    await asyncio.to_thread(kill_halfway, network, committed=committed)

    async with Client(network.genesis) as client:
        # While the venue is down, another pays one of its customers.
        other = Sender(client, network.keys[1])
        await other.settle(other.sign([Settle({2000: -77, 10: 77})], first_nonce=0))
        assert (await client.nonces(0)).used == (first_ids(HALFWAY + committed),)

        outputs = set()
        for expected in [FIRST_ID + HALFWAY], []:
            with Venue(client, network.keys[0], network.genesis_file.with_name("journal")) as venue:
                assert await venue.unfinished() == expected
            again = command(network, network.genesis_file)
            output = await asyncio.to_thread(subprocess.check_output, again, text=True, timeout=120)
            outputs.add(output)
            assert output.endswith(f"reconciled 16 accounts: {CYCLES} cycles, other movements: 1\n")
        assert len(outputs) == 1

        client.height = max(int(line.split()[-1]) for line in output.splitlines()[:-1])
        assert (await client.nonces(0)).used == (first_ids(CYCLES),)
        changes = gross_changes()
        changes[10] += 77
        for number, change in changes.items():
            account = (await client.account(number, at_least=client.height)).account
            assert account
            assert account.balance == OPENING_BALANCE + change
