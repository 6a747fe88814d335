"""The example venue's deals with other venues, which it does not trust.

Each side has the deal in its own books. The buyer drafts it as one `Settle`, so the cash and the bonds
move together. The seller signs only a draft that is just what its books say, and then sends it.
Drafts go through a folder here, and could go by any other way.

A signed draft is an option in the other side's hands until it expires, and each renewal extends that. So a
draft lives for the library's default of 10 s, and neither side signs one once the deal has been open for
`OPEN_FOR_S`. Running the program again opens the deal again: first see that you still want it.
"""

import asyncio
import csv
import time
from dataclasses import dataclass
from pathlib import Path

from tidewater import (
    Answer,
    Draft,
    Expired,
    Genesis,
    JournalError,
    Ok,
    Receipt,
    Settle,
    TidewaterError,
    Venue,
)

OPEN_FOR_S = 30
LOOK_EVERY_S = 0.1


class DealError(TidewaterError):
    """A deal has not settled, and a person must look."""


@dataclass(frozen=True)
class Deal:
    buyer: int
    seller: int
    settle: Settle


def read_deals(path: Path) -> list[Deal]:
    deals = []
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            ref, deal = row.pop("ref"), {column: int(value) for column, value in row.items()}
            bonds, cash = deal["quantity"], deal["quantity"] * deal["price"]
            postings = [
                (deal["buyer_cash"], -cash),
                (deal["seller_cash"], cash),
                (deal["seller_bonds"], -bonds),
                (deal["buyer_bonds"], bonds),
            ]
            deals.append(Deal(deal["buyer"], deal["seller"], Settle(postings, ref=ref)))
    return deals


async def settle_deal(venue: Venue, genesis: Genesis, day: str, deal: Deal, tray: Path) -> Receipt:
    deal_id, file = f"{day}/{deal.settle.ref}", tray / f"{day}-{deal.settle.ref}.draft"
    closes = time.monotonic() + OPEN_FOR_S
    if venue.number == deal.buyer:
        answer = await buy(venue, deal_id, deal, file, closes)
    else:
        answer = await sell(venue, genesis, deal_id, deal, file, closes)
    if not isinstance(answer, Receipt):
        raise DealError(f"deal {deal_id} was withdrawn, and moved nothing")
    if not isinstance(outcome := answer.result.outcomes[0], Ok):
        raise DealError(f"deal {deal_id} moved nothing: {outcome}")
    return answer


async def buy(venue: Venue, deal_id: str, deal: Deal, file: Path, closes: float) -> Answer:
    while time.monotonic() < closes:
        draft = await venue.draft(deal_id, [deal.settle], [deal.seller])
        await asyncio.to_thread(hand_over, draft, file)
        if not isinstance(answer := await venue.conclude(deal_id), Expired):
            return answer
    return await venue.withdraw(deal_id)


async def sell(venue: Venue, genesis: Genesis, deal_id: str, deal: Deal, file: Path, closes: float) -> Answer:
    if answer := await earlier_answer(venue, deal_id):
        return answer
    seen = b""
    while draft := await next_draft(genesis, file, seen, closes):
        seen = draft.batch.digest
        if draft.batch.venue != deal.buyer or draft.batch.transactions != (deal.settle,):
            raise DealError(f"the draft of {deal_id} is not what was agreed; nothing was signed")
        # This refuses a draft that lives long, or that has an `after`.
        await venue.cosign(deal_id, draft, allow_renewal=True)
        if not isinstance(answer := await venue.conclude(deal_id), Expired):
            return answer
    raise DealError(f"deal {deal_id} did not settle in the {OPEN_FOR_S} s for which it was open")


async def earlier_answer(venue: Venue, deal_id: str) -> Answer | None:
    """How the deal ended, if an earlier run signed it and it has not merely expired.

    The journal is asked before the tray, from which a buyer can take away a draft that has been paid.
    """
    try:
        answer = await venue.conclude(deal_id)
    except JournalError as error:
        if error.code not in ("unknown_id", "needs_transactions"):
            raise
        return None
    return None if isinstance(answer, Expired) else answer


def hand_over(draft: Draft, file: Path) -> None:
    """The file appears whole."""
    file.parent.mkdir(exist_ok=True)
    fresh = file.with_suffix(".new")
    fresh.write_bytes(draft.encode())
    fresh.replace(file)


async def next_draft(genesis: Genesis, file: Path, seen: bytes, closes: float) -> Draft | None:
    while time.monotonic() < closes:
        if await asyncio.to_thread(file.exists):
            # Only its batch is looked at here, and `cosign` confirms the epoch of its proofs.
            draft = Draft.verify_offline(genesis, await asyncio.to_thread(file.read_bytes))
            if draft.batch.digest != seen:
                return draft
        await asyncio.sleep(LOOK_EVERY_S)
    return None
