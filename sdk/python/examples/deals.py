"""The example venue's deals with other venues, which it does not trust.

Each side has the deal in its own books, under a number of its own, which it tells the other with the price.
The buyer drafts it as one `Settle`, so the cash and the bonds move together. The seller signs only a draft
that is just what its books say, and then sends it. Drafts go through a folder here, and could go by any
other way.

A signed draft is an option in the other side's hands until it expires, and each renewal extends that. So a
draft lives for the library's default of 10 s, and each side withdraws once the deal has been open for
`OPEN_FOR_S`. Only a withdrawal shows that a deal was never paid.
"""

import asyncio
import secrets
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from sheet import read_rows

from tidewater import (
    Draft,
    Expired,
    Genesis,
    InvalidError,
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
    buyer_id: int
    seller: int
    seller_id: int
    settle: Settle


def read_deals(path: Path, days_first_id: int) -> list[Deal]:
    deals = []
    for deal in read_rows(path):
        ref = deal.text("ref")
        bonds, cash = deal["quantity"], deal["quantity"] * deal["price"]
        postings = [
            (deal["buyer_cash"], -cash),
            (deal["seller_cash"], cash),
            (deal["seller_bonds"], -bonds),
            (deal["buyer_bonds"], bonds),
        ]
        buyer_id, seller_id = days_first_id + deal["buyer_number"], days_first_id + deal["seller_number"]
        deals.append(Deal(deal["buyer"], buyer_id, deal["seller"], seller_id, Settle(postings, ref=ref)))
    return deals


async def settle_deal(venue: Venue, genesis: Genesis, deal: Deal, tray: Path) -> Receipt:
    file, closes = tray / f"{deal.buyer}-{deal.buyer_id}.draft", time.monotonic() + OPEN_FOR_S
    if venue.number == deal.buyer:
        paid = await buy(venue, deal, file, closes)
    else:
        paid = await sell(venue, genesis, deal, file, closes)
    if not paid:
        raise DealError("it was withdrawn, and moved nothing")
    if not isinstance(outcome := paid[0].result.outcomes[0], Ok):
        raise DealError(f"it moved nothing: {outcome}")
    return paid[0]


async def buy(venue: Venue, deal: Deal, file: Path, closes: float) -> list[Receipt]:
    while time.monotonic() < closes:
        draft = await venue.draft(deal.buyer_id, [deal.settle], {deal.seller: deal.seller_id})
        await asyncio.to_thread(hand_over, draft, file)
        if not isinstance(await venue.conclude(deal.buyer_id), Expired):
            break
    return await end(venue, deal.buyer_id, deal.settle, {deal.seller: deal.seller_id})


async def sell(venue: Venue, genesis: Genesis, deal: Deal, file: Path, closes: float) -> list[Receipt]:
    async def has_ended() -> bool:
        return not isinstance(await venue.conclude(deal.seller_id, allow_renewal=True), Expired)

    ended, seen = False, b""
    with suppress(JournalError):  # The journal has the deal only if an earlier run signed it.
        ended = await has_ended()
    with suppress(InvalidError, OSError):  # The buyer can put anything in the tray.
        while not ended and (draft := await next_draft(genesis, file, seen, closes)):
            seen = draft.batch.digest
            if not is_the_deal(draft, deal):
                break
            # This refuses a draft that does not use up our id, that lives long, or that has an `after`.
            await venue.cosign(deal.seller_id, draft, allow_renewal=True)
            ended = await has_ended()
    # The tray proves nothing: a buyer can take away a draft that has been paid.
    return await end(venue, deal.seller_id, deal.settle, {deal.buyer: deal.buyer_id})


async def end(venue: Venue, our_id: int, settle: Settle, other_side: dict[int, int]) -> list[Receipt]:
    """Withdraws from a deal. For one that has ended, this only tells how."""
    if paid := await venue.withdraw(our_id):
        # That gives whatever had the id. This signs nothing now, and fails unless it was this very deal.
        await venue.draft(our_id, [settle], other_side)
    return paid


def is_the_deal(draft: Draft, deal: Deal) -> bool:
    """Two settles are equal in any order of their postings, but to the chain they are different trades."""
    match draft.batch.transactions:
        case [Settle(postings) as settle] if list(postings) == list(deal.settle.postings):
            return draft.batch.venue == deal.buyer and settle == deal.settle
    return False


def hand_over(draft: Draft, file: Path) -> None:
    """The file appears whole. The other side can write here too, so no name that it can guess is opened."""
    file.parent.mkdir(exist_ok=True)
    fresh = file.with_suffix(f".{secrets.token_hex(8)}")
    fresh.write_bytes(draft.encode())
    fresh.replace(file)


async def next_draft(genesis: Genesis, file: Path, seen: bytes, closes: float) -> Draft | None:
    while time.monotonic() < closes:
        if await asyncio.to_thread(file.is_file):
            draft = Draft.verify(genesis, await asyncio.to_thread(file.read_bytes))
            if draft.batch.digest != seen:
                return draft
        await asyncio.sleep(LOOK_EVERY_S)
    return None
