"""The example venue is killed at 200 random moments, with failing output among them, and run again.

The chain's balances must show every cycle paid exactly once.
"""

import asyncio
import csv
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path
from typing import IO

import pytest
from network import Network, localnet

from tidewater import Client, nonces_of

EXAMPLES = Path(__file__).parents[1] / "examples"
VENUES = 8
KILLS_FOR_A_VENUE = 25
ACCOUNTS = 2000
BALANCE = 10**12
CYCLES = 16
FIRST_CYCLE = 16


def date_of(day: int) -> date:
    return date(2027, 1, 1) + timedelta(days=day)


def nonces_of_day(day: int) -> range:
    first = int(f"{date_of(day):%y%m%d}{FIRST_CYCLE:05}")
    return range(nonces_of(first).start, nonces_of(first + CYCLES).start)


class Desk:
    """One venue, which makes the example's trades on its own accounts day after day."""

    def __init__(self, network: Network, venue: int) -> None:
        self.rng = random.Random(venue)
        self.changes: Counter[int] = Counter()
        self.journal = network.genesis_file.with_name(f"journal-{venue}")
        trades = self.journal.with_name(f"trades-{venue}.csv")
        header, *rows = csv.reader((EXAMPLES / "trades.csv").read_text().splitlines())
        with trades.open("w") as file:
            print(*header, sep=",", file=file)
            for second, *accounts, quantity, price in (map(int, row) for row in rows):
                ours = [account + venue * ACCOUNTS for account in accounts]
                print(second, *ours, quantity, price, sep=",", file=file)
                buyer_cash, buyer_bonds, seller_cash, seller_bonds = ours
                self.changes.update({seller_cash: quantity * price, buyer_bonds: quantity})
                self.changes.subtract({buyer_cash: quantity * price, seller_bonds: quantity})
        self.command: list[str | Path] = [sys.executable, EXAMPLES / "venue.py", trades]
        self.command += ["--genesis", network.genesis_file, "--key", network.key_files[venue]]

    def start(self, day: int, output: IO[bytes] | int) -> "subprocess.Popen[bytes]":
        command = [*self.command, "--journal", self.journal, "--day", str(date_of(day))]
        return subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE)

    def finish(self, day: int) -> list[bytes]:
        """Each cycle's line, with the height of its receipt."""
        venue = self.start(day, subprocess.PIPE)
        output, errors = venue.communicate()
        assert venue.returncode == 0, errors
        return output.splitlines()[:CYCLES]

    def fail_output(self, day: int, lines: int) -> None:
        """With no lines its output is a full disk, and otherwise a pipe that is closed after them."""
        with open("/dev/full", "wb") as full, self.start(day, subprocess.PIPE if lines else full) as venue:
            if venue.stdout:
                for _ in range(lines):
                    venue.stdout.readline()
                venue.stdout.close()

    def length(self) -> int:
        return os.path.getsize(self.journal) if self.journal.exists() else 0

    def kill(self, day: int) -> bool:
        """Says whether the venue was still running.

        Starting Python takes longer than settling. So most moments are counted from the journal's next
        growth: within its write, or within the few cycles after it. The rest are counted from the start.
        """
        before = self.length()
        from_growth, span_s = self.rng.choice([(False, 1), (True, 0.002), (True, 0.1), (True, 0.4)])
        with self.start(day, subprocess.DEVNULL) as venue:
            while from_growth and self.length() == before and venue.poll() is None:
                time.sleep(0.0005)
            time.sleep(self.rng.uniform(0, span_s))
            venue.kill()
            _, errors = venue.communicate()
        assert venue.returncode in (0, -signal.SIGKILL), errors
        return venue.returncode != 0

    def trade(self) -> tuple[int, int]:
        """Returns how many days it settled, and the height of its last receipt."""
        days = kills = 0
        while kills < KILLS_FOR_A_VENUE:
            # A day that is still unfinished after these stays so while later days are settled.
            for attempt in range(7):
                if attempt == 2:
                    self.fail_output(days, self.rng.choice([0, self.rng.randrange(CYCLES)]))
                elif self.kill(days):
                    kills += 1
                else:
                    break
            days += 1
        lines = [self.finish(day) for day in range(days)]
        assert self.finish(0) == lines[0], "the same ids gave other receipts"
        return days, max(int(line.split()[-1]) for day in lines for line in day)


@pytest.mark.anyio
async def test_every_cycle_is_paid_exactly_once(tmp_path: Path) -> None:
    ranges = [
        f"{{ count = {ACCOUNTS // 2}, asset = {asset}, venue = {venue}, balance = {BALANCE} }}"
        for venue in range(VENUES)
        for asset in (0, 1)
    ]
    ledger = tmp_path / "ledger.toml"
    ledger.write_text(f"venues = {VENUES}\nassets = ['USD', 'BOND']\naccounts = [{', '.join(ranges)}]")
    with localnet(tmp_path / "net", "--ledger", ledger) as network, ThreadPoolExecutor(VENUES) as threads:
        desks = [Desk(network, venue) for venue in range(VENUES)]
        results = await asyncio.gather(*(asyncio.wrap_future(threads.submit(desk.trade)) for desk in desks))

        async with Client(network.genesis, min_height=max(height for _, height in results)) as client:
            for venue, (desk, (days, _)) in enumerate(zip(desks, results, strict=True)):
                assert (await client.nonces(venue)).used == tuple(map(nonces_of_day, range(days)))
                for number, change in desk.changes.items():
                    account = (await client.account(number, at_least=client.height)).account
                    assert account
                    assert account.balance == BALANCE + days * change
