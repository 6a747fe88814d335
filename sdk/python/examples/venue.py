#!/usr/bin/env python3
"""A venue that nets a day's trades into cycles, settles them, and reconciles its books.

Kill it at any moment and run it again. It never pays twice, because each cycle has one nonce for
good, and its batch is on disk before anyone else has seen it.
"""

import argparse
import asyncio
import csv
import sqlite3
import sys
from collections import Counter, defaultdict
from pathlib import Path

from tidewater import Batch, Client, Failed, Genesis, Key, Receipt, Settle, TidewaterError, Venue

CYCLE_S = 1800
SCHEMA = """
    PRAGMA synchronous = EXTRA;
    CREATE TABLE IF NOT EXISTS opening (account INTEGER PRIMARY KEY, balance INTEGER, height INTEGER);
    CREATE TABLE IF NOT EXISTS cycles (number INTEGER PRIMARY KEY, nonce INTEGER, batch BLOB, receipt BLOB);
"""


class BooksError(Exception):
    """The books and the chain disagree, and a person must look."""


def net(trades: Path) -> list[Settle]:
    """One transaction for each cycle, so that everyone's cash and bonds move together or not at all."""
    cycles: defaultdict[int, Counter[int]] = defaultdict(Counter)
    with trades.open(newline="") as file:
        for row in csv.DictReader(file):
            trade = {column: int(value) for column, value in row.items()}
            deltas = cycles[trade["second"] // CYCLE_S]
            deltas[trade["buyer_cash"]] -= trade["quantity"] * trade["price"]
            deltas[trade["seller_cash"]] += trade["quantity"] * trade["price"]
            deltas[trade["buyer_bonds"]] += trade["quantity"]
            deltas[trade["seller_bonds"]] -= trade["quantity"]
    nets = ({account: delta for account, delta in cycles[start].items() if delta} for start in sorted(cycles))
    return [Settle(postings) for postings in nets if postings]


async def proved_balance(client: Client, venue: Venue, account: int) -> tuple[int, int]:
    """The balance, and the height at which it held."""
    read = await client.account(account)
    if read.account is None or read.account.venue != venue.number:
        raise BooksError(f"account {account} is not this venue's")
    return read.account.balance, read.header.height


async def open_day(books: sqlite3.Connection, client: Client, venue: Venue, cycles: list[Settle]) -> None:
    if books.execute("SELECT 1 FROM cycles").fetchone():
        return
    accounts = {account for cycle in cycles for account in cycle.postings}
    opening = [(account, *await proved_balance(client, venue, account)) for account in accounts]
    first_nonce = await venue.next_nonce()
    with books:
        books.executemany("INSERT INTO opening VALUES (?, ?, ?)", opening)
        nonces = [(number, first_nonce + number) for number in range(len(cycles))]
        books.executemany("INSERT INTO cycles (number, nonce) VALUES (?, ?)", nonces)


async def settle_day(books: sqlite3.Connection, client: Client, venue: Venue, cycles: list[Settle]) -> None:
    def save(batch: Batch) -> None:
        with books:
            books.execute("UPDATE cycles SET batch = ? WHERE nonce = ?", (batch.encoded, batch.nonces.start))

    rows = books.execute("SELECT * FROM cycles ORDER BY number").fetchall()
    if len(rows) != len(cycles):
        raise BooksError("these books are for other trades")
    for number, nonce, saved_batch, saved_receipt in rows:
        cycle = cycles[number]
        batches = [Batch.decode(saved_batch)] if saved_batch else venue.sign([cycle], first_nonce=nonce)
        if batches[0].transactions != (cycle,):
            raise BooksError(f"cycle {number} was signed with other trades")
        if saved_receipt:
            receipt = Receipt.verify(client.genesis, saved_receipt)
            if receipt.result.batch != batches[0].digest:
                raise BooksError(f"cycle {number} has another batch's receipt")
            client.height = max(client.height, receipt.header.height)
        else:
            [receipt] = await venue.settle(batches, save=save)
            with books:
                books.execute("UPDATE cycles SET receipt = ? WHERE number = ?", (receipt.encoded, number))
        if isinstance(outcome := receipt.result.outcomes[0], Failed):
            raise BooksError(f"cycle {number} moved nothing: {outcome}")
        how = "was settled before" if saved_receipt else "resumed" if saved_batch else "settled"
        print(
            f"cycle {number} {how}: {len(cycle.postings)} postings, height {receipt.header.height}",
            flush=True,
        )


async def reconcile(books: sqlite3.Connection, client: Client, venue: Venue, cycles: list[Settle]) -> None:
    """The statement must show each cycle exactly once, and lead from each opening balance to a proved one."""
    opening = {account: rest for account, *rest in books.execute("SELECT * FROM opening")}
    closing = {account: await proved_balance(client, venue, account) for account in opening}
    numbers = dict(books.execute("SELECT nonce, number FROM cycles"))

    balances = {account: balance for account, (balance, _) in opening.items()}
    settled: list[Counter[int]] = [Counter() for _ in cycles]
    others = 0
    after = min(height for _, height in opening.values())
    async for header, movements in client.statement(venue.number, after=after, until=client.height):
        for movement in movements:
            account = movement.account
            # Each read has a height of its own, since the chain does not stop for us.
            if account in opening and opening[account][1] < header.height <= closing[account][1]:
                balances[account] += movement.delta
            if movement.venue == venue.number and movement.nonce in numbers and movement.cause == "settle":
                settled[numbers[movement.nonce]][account] += movement.delta
            else:
                others += 1

    if [Settle(dict(postings)) for postings in settled] != cycles:
        raise BooksError("the statement does not show the day's cycles")
    if wrong := [account for account, (balance, _) in closing.items() if balances[account] != balance]:
        raise BooksError(f"the statement does not explain the balances of {wrong}")
    print(f"reconciled {len(closing)} accounts: {len(cycles)} cycles, other movements: {others}")


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trades", type=Path, help="a CSV file like trades.csv")
    parser.add_argument("--genesis", type=Path, required=True)
    parser.add_argument("--key", type=Path, required=True)
    parser.add_argument(
        "--books", type=Path, required=True, help="this day's database, made if it is missing"
    )
    options = parser.parse_args()

    cycles = net(options.trades)
    if not cycles:
        raise BooksError("these trades net to nothing")
    books = sqlite3.connect(options.books)
    books.executescript(SCHEMA)
    async with Client(Genesis.load(options.genesis)) as client:
        venue = Venue(client, Key.load(options.key))
        await open_day(books, client, venue, cycles)
        await settle_day(books, client, venue, cycles)
        await reconcile(books, client, venue, cycles)


if __name__ == "__main__":
    try:
        asyncio.run(main())
    except (BooksError, OSError, TidewaterError) as error:
        sys.exit(f"error: {error}")
