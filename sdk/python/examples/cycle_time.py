"""Times cycles of 25,000 transactions, and the longest that the event loop is blocked meanwhile.

Its argument is the folder of a running `tidewater localnet`, in which venue 0 has not settled yet. The Rust
example `cycle_time` sends the same cycles as venue 1.
"""

import asyncio
import sys
import time
from pathlib import Path
from statistics import median

from tidewater import Client, Genesis, Key, Settle, Venue

CYCLES = 9
TRANSACTIONS = 25_000
TICK_S = 0.001


def transaction(number: int) -> Settle:
    """Payments, and deliveries against payment, in turn."""
    payer, amount = number % 999, 200 + number % 800
    cash = {payer: -amount, payer + 1: amount}
    return Settle(cash if number % 2 else cash | {1000 + payer: amount, 1001 + payer: -amount})


async def watch(blocks_s: list[float]) -> None:
    while True:
        started = time.monotonic()
        await asyncio.sleep(TICK_S)
        blocks_s.append(time.monotonic() - started - TICK_S)


async def main(folder: Path) -> None:
    cycle, times_ms, blocks_s = list(map(transaction, range(TRANSACTIONS))), list[int](), list[float]()
    async with Client(Genesis.load(folder / "genesis.toml")) as client:
        with Venue(client, Key.load(folder / "venues/venue-0.key"), folder / "python.journal") as venue:
            watcher = asyncio.create_task(watch(blocks_s))
            for number in range(CYCLES):
                started = time.monotonic()
                await venue.settle(number, cycle)
                times_ms.append(round(1000 * (time.monotonic() - started)))
                await asyncio.sleep(2)
            await venue.settle(0, cycle)  # This is answered from the journal.
            watcher.cancel()
    print(f"python: {times_ms} ms, median {median(times_ms)}; longest block {1000 * max(blocks_s):.0f} ms")


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
