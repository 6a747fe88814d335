#!/usr/bin/env python3
"""A venue that nets a day's trades in cycles, and reconciles its books.

Kill it at any moment and run it again, with or without its journal. It never pays twice, because each cycle
has an id that is the same in every run, and the chain pays an id once. The day's half hours are numbered 0
to 47, so number 17 of 2027-01-04 has the id 270104_00017. Deals have the day's numbers from 100 on.

A short member's trades are taken out, and the rest settle. Each run then tries those once more, under the
next of the day's numbers from 48 to 99. So fund the member, and run it again.
With `--deals` it first settles its deals with other venues, which run this same program.

After a restart of the chain, run `tidewater reopen --id N`. Then finish the day with `--reopened N FIRST`,
where FIRST is the lowest of the day's numbers that was never sent. Only the cycles from that one on move
above N, since the others must be repeated under their own ids. Name each lost id that you have found
to be still owed after `--repeat-lost`.
"""

import argparse
import asyncio
import sys
from collections import defaultdict
from dataclasses import dataclass
from datetime import date
from pathlib import Path

from deals import Deal, read_deals, settle_deal
from sheet import SheetError, read_rows

from tidewater import (
    AccountsRead,
    Client,
    Cursor,
    Failed,
    Genesis,
    Key,
    Netting,
    Settle,
    TidewaterError,
    Venue,
)

CYCLE_S = 1800
IDS_IN_A_DAY = 100_000
RETRY_NUMBERS = range(48, 100)


class BooksError(Exception):
    """The books and the chain disagree, and a person must look."""


@dataclass
class Cycle:
    """Some trades, and what became of each."""

    trades: list[Settle]
    netting: Netting

    def failures(self) -> list[tuple[Settle, Failed]]:
        fates = zip(self.trades, self.netting.outcomes, strict=True)
        return [(trade, outcome) for trade, outcome in fates if isinstance(outcome, Failed)]


def read_trades(path: Path) -> dict[int, list[Settle]]:
    """Each half hour's trades. A trade's reference is its line, not counting blank ones."""
    cycles = defaultdict(list)
    for number, trade in enumerate(read_rows(path), start=2):
        bonds, cash = trade["quantity"], trade["quantity"] * trade["price"]
        legs = {"buyer_cash": -cash, "seller_cash": cash, "seller_bonds": -bonds, "buyer_bonds": bonds}
        postings = [(trade[column], delta) for column, delta in legs.items()]
        cycles[trade["second"] // CYCLE_S].append(Settle(postings, ref=f"T-{number}"))
    return dict(sorted(cycles.items()))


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


async def net(venue: Venue, cycle_id: int, trades: list[Settle]) -> Cycle:
    cycle = Cycle(trades, await venue.net(cycle_id, trades))
    settled, height = len(trades) - len(cycle.failures()), cycle.netting.receipts[-1].header.height
    print(f"cycle {cycle_id % IDS_IN_A_DAY}: {settled} of {len(trades)} trades, height {height}", flush=True)
    return cycle


async def settle_day(
    venue: Venue, ids: list[int], day: dict[int, list[Settle]]
) -> tuple[list[Cycle], list[tuple[Settle, Failed]]]:
    """Returns every cycle, and the trades that have still not settled."""
    cycles = [await net(venue, ids[number], trades) for number, trades in day.items()]
    failures = [failure for cycle in cycles for failure in cycle.failures()]
    # What a retry holds follows from the receipts before it, so it too is the same in every run.
    for number in RETRY_NUMBERS:
        if not failures:
            break
        is_new = not (await venue.paid(ids[number])).final
        cycles.append(await net(venue, ids[number], [trade for trade, _ in failures]))
        failures = cycles[-1].failures()
        if is_new:
            break
    return cycles, failures


async def reconcile(client: Client, venue: Venue, opening: AccountsRead, cycles: list[Cycle]) -> None:
    """The statement must show each settled trade once, and lead from the opening balances to proved ones."""
    closing = await client.accounts(opening.accounts, at_least=client.height)
    receipts = [receipt for cycle in cycles for receipt in cycle.netting.receipts]
    nonces = {receipt.result.nonces.start for receipt in receipts}
    balances = {number: account.balance for number, account in opening.accounts.items()}
    shown, others = [], 0
    # An earlier run may have settled cycles before this one read its opening balances.
    after = Cursor(opening.header.epoch, min(receipts[0].header.height - 1, opening.header.height))
    async for header, movements in client.statement(venue.number, after=after, until=closing.header.height):
        for movement in movements:
            if header.height > opening.header.height and movement.account in balances:
                balances[movement.account] += movement.delta
            if movement.venue == venue.number and movement.nonce in nonces and movement.cause == "settle":
                shown.append((movement.ref, movement.account, movement.delta))
            else:
                others += 1

    settled: list[Settle] = []
    for cycle in cycles:
        failed = {trade.ref for trade, _ in cycle.failures()}
        settled += (trade for trade in cycle.trades if trade.ref not in failed)
    if shown != [(trade.ref, *posting) for trade in settled for posting in trade.postings.items()]:
        raise BooksError("the statement does not show the day's trades")
    if wrong := [number for number, proved in closing.accounts.items() if proved.balance != balances[number]]:
        raise BooksError(f"the statement does not explain the balances of {wrong}")
    print(f"reconciled {len(balances)} accounts: {len(cycles)} cycles, other movements: {others}")


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trades", type=Path, nargs="?", help="a CSV file like trades.csv")
    parser.add_argument("--deals", type=Path, help="a CSV file like deals.csv")
    parser.add_argument("--tray", type=Path, default=Path("tray"), help="where drafts of deals are exchanged")
    parser.add_argument("--genesis", type=Path, required=True)
    parser.add_argument("--key", type=Path, required=True)
    parser.add_argument("--journal", type=Path, required=True, help="a cache, which is made if missing")
    parser.add_argument("--day", type=date.fromisoformat, required=True, help="such as 2027-01-04")
    parser.add_argument("--reopened", type=int, nargs=2, metavar=("N", "FIRST"), help="see above")
    parser.add_argument("--repeat-lost", type=int, nargs="+", default=[], metavar="ID", help="see above")
    options = parser.parse_args()

    days_first_id = int(f"{options.day:%y%m%d}") * IDS_IN_A_DAY
    ids = [days_first_id + number for number in range(RETRY_NUMBERS.stop)]
    if options.reopened:
        reopened_at, first = options.reopened
        ids[first:] = (reopened_at + 1 + step for step in range(len(ids) - first))
    day = read_trades(options.trades) if options.trades else {}
    deals = read_deals(options.deals, days_first_id) if options.deals else []
    if not day and not deals:
        raise BooksError("there are no deals and no trades")
    accounts = {account for trades in day.values() for trade in trades for account in trade.postings}
    async with Client(Genesis.load(options.genesis)) as client:
        with Venue(client, Key.load(options.key), options.journal) as venue:
            for lost_id in options.repeat_lost:
                await venue.allow_repeat(lost_id)
            unsettled = await settle_deals(venue, client.genesis, deals, options.tray)
            if day:
                opening = await client.accounts(accounts)
                kept = {number for number, one in opening.accounts.items() if one.venue == venue.number}
                if strangers := accounts - kept:
                    raise BooksError(f"account {min(strangers)} is not this venue's")
                cycles, failures = await settle_day(venue, ids, day)
                await reconcile(client, venue, opening, cycles)
                for trade, failure in failures:
                    print(f"trade {trade.ref}: {failure}", file=sys.stderr)
                if failures:
                    raise BooksError(f"{len(failures)} trades have not settled; fund them and run this again")
    if unsettled:
        raise BooksError(f"a person must look at the deals {', '.join(unsettled)}")


if __name__ == "__main__":
    try:
        asyncio.run(main())
    except (BooksError, OSError, SheetError, TidewaterError) as error:
        sys.exit(f"error: {error}")
