"""What a venue reviews before it reopens. See docs/venues/after-a-restart.md."""

import json
from dataclasses import dataclass
from typing import Any, Self

from .transactions import Pledge, Restriction, Transaction, from_json


@dataclass(frozen=True)
class AccountRights:
    """Consecutive accounts of the keeper `venue`. A mandate that has no `Limit` is unlimited."""

    accounts: range
    venue: int
    mandates: tuple[int, ...]
    funder: int | None
    restriction: Restriction


@dataclass(frozen=True)
class Limit:
    """`venue` may still take `room` from `account`."""

    meter: int
    account: int
    venue: int
    room: int


@dataclass(frozen=True)
class Rights:
    """Every account that a venue keeps, and on an open chain every one that is pledged to it.

    `highest_id` is the highest that the chain or this journal knows. `undone` has each change of rights that
    this journal saw succeed and a restart undid, with its id, but for any from before a reopening of its own
    that a later restart kept. `swept` has each such sweep, with its id and what it had moved. `hold_lifted`
    is true if the council has put its mandates and pledges in force before it has reopened.

    `doubted_ids` has each validator that says it has seen a higher id, with that id. A reopening goes above
    each, or overrules it. `unheard` are the validators that did not say.
    """

    height: int
    on_hold: bool
    hold_lifted: bool
    reopened_at: int | None
    highest_id: int | None
    accounts: tuple[AccountRights, ...]
    limits: tuple[Limit, ...]
    undone: tuple[tuple[int, Transaction], ...]
    swept: tuple[tuple[int, Transaction, int], ...]
    doubted_ids: tuple[tuple[int, int], ...] = ()
    unheard: tuple[int, ...] = ()

    @classmethod
    def _parse(cls, text: str) -> Self:
        form = json.loads(text)
        return cls(
            int(form["height"]),
            form["on_hold"],
            form["hold_lifted"],
            _id(form["reopened_at"]),
            _id(form["highest_id"]),
            tuple(map(_account_rights, form["accounts"])),
            tuple(Limit(it["meter"], it["account"], it["venue"], int(it["room"])) for it in form["limits"]),
            tuple((int(it["id"]), from_json(it["line"])) for it in form["undone"]),
            tuple((int(it["id"]), from_json(it["line"]), int(it["amount"])) for it in form["swept"]),
            tuple((it["validator"], int(it["id"])) for it in form["doubted_ids"]),
            tuple(form["unheard"]),
        )


def _id(text: str | None) -> int | None:
    return None if text is None else int(text)


def _account_rights(form: dict[str, Any]) -> AccountRights:
    restriction = form["restriction"]
    if isinstance(restriction, dict):
        terms = restriction["pledged"]
        restriction = Pledge(terms["venue"], int(terms["until"]), terms.get("disputed", False))
    accounts = range(form["first"], form["last"] + 1)
    return AccountRights(accounts, form["venue"], tuple(form["mandates"]), form["funder"], restriction)
