#!/usr/bin/env python3
"""A venue that nets a day's trades into cycles, settles them, and reconciles its books.

Kill it at any moment and run it again, with or without its journal. It never pays twice, because each cycle
has an id that is the same in every run, and the chain pays an id once. The day's half hours are numbered 0
to 47, so number 17 of 2027-01-04 has the id 270104_00017. Deals have the day's numbers from 100 on.
With `--deals` it first settles its deals with other venues, which run this same program.
"""

import argparse
import asyncio
import csv
import sys
from collections import Counter, defaultdict
from datetime import date
from pathlib import Path

from deals import Deal, read_deals, settle_deal

from tidewater import Client, Failed, Genesis, Key, Receipt, Settle, TidewaterError, Venue

CYCLE_S = 1800
IDS_IN_A_DAY = 100_000


class BooksError(Exception):
    """The books and the chain disagree, and a person must look."""


def net(trades: Path) -> dict[int, Settle]:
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
    nets = {n: {account: delta for account, delta in cycles[n].items() if delta} for n in sorted(cycles)}
    return {number: Settle(postings) for number, postings in nets.items() if postings}


async def proved_balance(client: Client, venue: Venue, account: int) -> tuple[int, int]:
    """The balance, and the height at which it held."""
    read = await client.account(account)
    if read.account is None or read.account.venue != venue.number:
        raise BooksError(f"account {account} is not this venue's")
    return read.account.balance, read.header.height


async def settle_deals(venue: Venue, genesis: Genesis, deals: list[Deal], tray: Path) -> list[str]:
    """Returns those that have not settled. The other side can spoil its own deal, and must spoil no more."""
    unsettled = []
    for deal in (deal for deal in deals if venue.number in (deal.buyer, deal.seller)):
        try:
            receipt = await settle_deal(venue, genesis, deal, tray)
            print(f"deal {deal.settle.ref}: height {receipt.header.height}", flush=True)
        except (OSError, TidewaterError) as error:
            print(f"deal {deal.settle.ref}: {error}", file=sys.stderr)
            unsettled.append(str(deal.settle.ref))
    return unsettled


async def settle_day(venue: Venue, days_first_id: int, cycles: dict[int, Settle]) -> list[Receipt]:
    receipts = []
    for number, cycle in cycles.items():
        [receipt] = await venue.settle(days_first_id + number, [cycle])
        if isinstance(outcome := receipt.result.outcomes[0], Failed):
            raise BooksError(f"cycle {number} moved nothing: {outcome}")
        print(f"cycle {number}: {len(cycle.postings)} postings, height {receipt.header.height}", flush=True)
        receipts.append(receipt)
    return receipts


async def reconcile(
    client: Client,
    venue: Venue,
    opening: dict[int, tuple[int, int]],
    cycles: list[Settle],
    receipts: list[Receipt],
) -> None:
    """The statement must show each cycle exactly once, and lead from each opening balance to a proved one."""
    closing = {account: await proved_balance(client, venue, account) for account in opening}
    numbers = {receipt.result.nonces.start: number for number, receipt in enumerate(receipts)}

    balances = {account: balance for account, (balance, _) in opening.items()}
    settled: list[Counter[int]] = [Counter() for _ in cycles]
    others = 0
    # An earlier run may have settled cycles before this one read its opening balances.
    after = min(receipts[0].header.height - 1, *(height for _, height in opening.values()))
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

    if [Settle(postings) for postings in settled] != cycles:
        raise BooksError("the statement does not show the day's cycles")
    if wrong := [account for account, (balance, _) in closing.items() if balances[account] != balance]:
        raise BooksError(f"the statement does not explain the balances of {wrong}")
    print(f"reconciled {len(closing)} accounts: {len(cycles)} cycles, other movements: {others}")


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trades", type=Path, nargs="?", help="a CSV file like trades.csv")
    parser.add_argument("--deals", type=Path, help="a CSV file like deals.csv")
    parser.add_argument("--tray", type=Path, default=Path("tray"), help="where drafts of deals are exchanged")
    parser.add_argument("--genesis", type=Path, required=True)
    parser.add_argument("--key", type=Path, required=True)
    parser.add_argument("--journal", type=Path, required=True, help="a cache, which is made if missing")
    parser.add_argument("--day", type=date.fromisoformat, required=True, help="such as 2027-01-04")
    options = parser.parse_args()

    days_first_id = int(f"{options.day:%y%m%d}") * IDS_IN_A_DAY
    cycles = net(options.trades) if options.trades else {}
    deals = read_deals(options.deals, days_first_id) if options.deals else []
    if not cycles and not deals:
        raise BooksError("there are no deals, and the trades net to nothing")
    accounts = {account for cycle in cycles.values() for account in cycle.postings}
    async with Client(Genesis.load(options.genesis)) as client:
        with Venue(client, Key.load(options.key), options.journal) as venue:
            unsettled = await settle_deals(venue, client.genesis, deals, options.tray)
            if cycles:
                opening = {account: await proved_balance(client, venue, account) for account in accounts}
                receipts = await settle_day(venue, days_first_id, cycles)
                await reconcile(client, venue, opening, list(cycles.values()), receipts)
    if unsettled:
        raise BooksError(f"a person must look at the deals {', '.join(unsettled)}")


if __name__ == "__main__":
    try:
        asyncio.run(main())
    except (BooksError, OSError, TidewaterError) as error:
        sys.exit(f"error: {error}")
