"""What the venues send. A cycle's lines follow from its plan, so any process can send it again.

A venue's first account is rich, and funds its next 499. Its last 50 are kept for pledges.
"""

import random
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Literal

from record import ACCOUNTS_EACH, VENUES

Line = dict[str, Any]
Kind = Literal["gross", "net", "mixed", "trade", "pledge", "take", "pulse"]

RICH, POOR, FUNDED, UNPLEDGED = 5_000_000_000, 1000, 500, 950
ISSUER, FIRST_METER = 0, VENUES * ACCOUNTS_EACH
# Every line of this many has a reference, by which it is looked up.
REFERENCE_EVERY = 50


def ledger() -> str:
    ranges = []
    for venue in range(VENUES):
        funded = f"count = {FUNDED - 1}, balance = {POOR}, funder = {venue * ACCOUNTS_EACH}"
        for terms in f"count = 1, balance = {RICH}", funded, f"count = {FUNDED}, balance = {POOR}":
            ranges.append(f"{{ {terms}, asset = 0, venue = {venue} }}")
    assets = f"[{{ name = 'USD', issuer = {ISSUER} }}]"
    return f"venues = {VENUES}\nassets = {assets}\naccounts = [{', '.join(ranges)}]\n"


def neighbour(venue: int) -> int:
    return (venue + 1) % VENUES


def pay(payer: int, payee: int, amount: int) -> Line:
    return {"settle": [[payer, -amount], [payee, amount]]}


def checksum(payments: Iterable[Line]) -> int:
    return sum(account * delta for line in payments for account, delta in line.get("settle", ()))


@dataclass(frozen=True)
class Plan:
    venue: int
    id: int
    kind: Kind
    count: int = 1
    # Long references make a net too large for one batch.
    is_wide: bool = False
    # Another cycle races for the same id.
    has_rival: bool = False
    cut_off_ms: int | None = None
    # Of a pledge, or of a take by the pledgee.
    pledged: int = 0
    until_ms: int = 0

    def reference(self, index: int) -> str:
        return f"{self.venue}-{self.id}-{index}".ljust(64 * self.is_wide, "x")

    def payments(self, is_rival: bool = False) -> list[Line]:
        """Its transactions, with each trade of a net as one."""
        ours, theirs = self.venue * ACCOUNTS_EACH, neighbour(self.venue) * ACCOUNTS_EACH
        match self.kind:
            case "pulse":
                return [pay(0, 1, 1)]
            case "trade":
                return [pay(ours, theirs + 7, 5) | {"ref": self.reference(0)}, pay(theirs, ours + 7, 3)]
            case "pledge":
                pledge = {"pledged": {"venue": neighbour(self.venue), "until": self.until_ms}}
                return [{"restrict": {"account": self.pledged, "to": pledge}}]
            case "take":
                return [pay(self.pledged, ours, 1)]
        dice = random.Random(f"{self.venue} {self.id}")
        lines = [self.draw(dice) for _ in range(self.count)]
        for index in range(0, self.count, 1 if self.is_wide else REFERENCE_EVERY):
            lines[index]["ref"] = self.reference(index)
        if is_rival:
            lines[-1] = pay(ours, ours + 3, 123_457)
        elif "noop" in lines[-1]:  # Alone in a batch, it would look like a withdrawal.
            lines[-1] |= pay(ours + 1, ours + 2, 1)
            del lines[-1]["noop"]
        return lines

    def lines(self, is_rival: bool = False) -> list[Line]:
        """Its file. A mixed one has nets that were written by hand, between single payments."""
        payments = self.payments(is_rival)
        if self.kind != "mixed":
            return payments
        dice, lines = random.Random(self.id), list[Line]()
        while payments:
            size = dice.choice([1, 1, 30, 300, 3000])
            lines.append(payments[0] if size == 1 else {"net": payments[:size]})
            payments = payments[size:]
        return lines

    def draw(self, dice: random.Random) -> Line:
        """A third of all payments go to account 0."""
        ours, luck = self.venue * ACCOUNTS_EACH, dice.random()
        payer, amount = ours + dice.randrange(1, UNPLEDGED), dice.randrange(1, 900)
        payees = dice.randrange(VENUES) * ACCOUNTS_EACH if dice.random() < 0.1 else ours
        payee = 0 if luck < 0.3 else payees + dice.randrange(UNPLEDGED)
        if payee == payer:
            payee = ours
        if 0.62 < luck < 0.93:
            return pay(ours, payer, amount)
        if 0.95 < luck < 0.97:  # By a mandate or as an administrator, if it has that right.
            return pay(neighbour(self.venue) * ACCOUNTS_EACH + draw_busy(dice), payer, amount)
        if luck > 0.97 and self.kind == "gross":
            return self.draw_rare(dice, payer, payee, amount)
        return pay(payer, payee, amount)

    def draw_rare(self, dice: random.Random, payer: int, payee: int, amount: int) -> Line:
        ours = self.venue * ACCOUNTS_EACH
        own, venue = ours + draw_busy(dice), dice.randrange(VENUES)
        anyones, meter = venue * ACCOUNTS_EACH + dice.randrange(1, 12), FIRST_METER + dice.randrange(12)
        funder = dice.choice([None, *({payee, ours, anyones} - {own})])
        of_issuer: list[Line] = [
            {"issue": {"account": payee, "amount": amount}},
            {"redeem": {"account": payer, "amount": amount}},
            {"freeze": {"account": anyones}},
            *[{"unfreeze": {"account": anyones}}] * 4,
        ]
        lines: list[Line] = [
            {"sweep": {"from": payer, "to": payee, "keep": amount}},
            {"noop": {}},
            {"funder": {"account": own, "from": funder}},
            {"mandate": {"account": own, "venue": venue, "allow": dice.random() < 0.7}},
            {"restrict": {"account": own, "to": dice.choice(["none"] * 8 + ["debits", "all"])}},
            {"cap": {"account": own, "venue": (self.venue - 1) % VENUES}},
            {"room": {"meter": meter, dice.choice(["set", "add"]): amount}},
            pay(payee, payer, amount),
            dice.choice(of_issuer),
        ]
        return dict(dice.choice(lines))


def draw_busy(dice: random.Random) -> int:
    """One of a venue's few accounts whose rights keep changing, counted from its first."""
    return dice.choice([0, FUNDED]) + dice.randrange(1, 12)
