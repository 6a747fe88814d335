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
from network import OPENING_BALANCE, PROGRAM, Network, Request, intercepted, localnet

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


@pytest.mark.anyio
async def test_a_short_member_holds_up_only_its_own_trade_which_settles_once_it_is_funded(
    network: Network, tmp_path: Path
) -> None:
    trades, run = tmp_path / "trades.csv", command(network, network.genesis_file)
    trades.write_text(
        (EXAMPLES / "trades.csv").read_text() + f"28800,50,1050,51,1051,1,{OPENING_BALANCE + 9}"
    )
    run[2] = trades
    for _ in range(2):
        short = await asyncio.to_thread(subprocess.run, run, capture_output=True, text=True, timeout=120)
        assert short.returncode == 1
        assert "trade T-202: " in short.stderr
        assert "error: 1 trades have not settled" in short.stderr

    async with Client(network.genesis) as client:
        with Venue(client, network.keys[1], tmp_path / "bank") as bank:
            await bank.settle(1, [Settle({2000: -9, 50: 9})])
        for _ in range(2):
            output = await asyncio.to_thread(subprocess.check_output, run, text=True, timeout=120)
            assert "cycle 50: 1 of 1 trades" in output
        due = {**gross_changes(), 50: -OPENING_BALANCE, 51: OPENING_BALANCE + 9}
        read = await client.accounts([*due, 10**9])
    assert {number: one.balance - OPENING_BALANCE for number, one in read.accounts.items()} == due


def test_a_spreadsheets_trades_are_the_same_day_and_a_bad_cell_is_named(
    network: Network, tmp_path: Path
) -> None:
    def run(text: str) -> subprocess.CompletedProcess[str]:
        (tmp_path / "trades.csv").write_text(text)
        words = command(network, network.genesis_file)
        words[2] = tmp_path / "trades.csv"
        return subprocess.run(words, capture_output=True, text=True)

    lines = (EXAMPLES / "trades.csv").read_text().splitlines()[:3]
    assert run("\n".join(lines)).returncode == 0
    # Any other trades would be refused under the same ids.
    saved = "".join(f"{line.upper().replace(',', '; ')};note\r\n" for line in lines)
    assert "2 of 2 trades" in run(f"\ufeff{saved};;;;;;;\r\n").stdout
    assert run("\n".join(lines) + ".5").stderr.startswith("error: line 3 of")


@pytest.mark.anyio
async def test_after_a_restart_only_the_new_cycles_move_above_the_reopening(tmp_path: Path) -> None:
    def run(*words: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(words, capture_output=True, text=True, timeout=120)

    with localnet(tmp_path) as network:
        await asyncio.to_thread(kill_halfway, network, committed=True)
    configs = [validator["command"][-1] for validator in network.description["validators"]]
    assert run(PROGRAM, "migrate", "all", "--give-up", *configs).returncode == 0
    with localnet(tmp_path) as network:
        example, reopening = command(network, network.genesis_file), "27010450000"
        assert "on hold" in run(*example).stderr
        assert run(PROGRAM, "reopen", *example[3:9], "--id", reopening).returncode == 0
        assert "from before a restart" in run(*example).stderr
        first = str(FIRST_ID % 100 + HALFWAY + 1)
        for _ in range(2):
            finished = run(*example, "--reopened", reopening, first)
            assert finished.returncode == 0, finished.stderr
        async with Client(network.genesis) as client:
            read = await client.accounts(gross_changes())
    assert {number: one.balance - OPENING_BALANCE for number, one in read.accounts.items()} == gross_changes()
