"""A venue that settles each id at most once, however often it crashes or asks again.

An id is a number, its nonces follow from it, and the chain commits each nonce at most once. So after any
error or crash, on any machine, the right thing to do is always the same: settle it again, under the same id.
"""

import os
from collections.abc import AsyncIterator, Iterable, Mapping
from contextlib import asynccontextmanager
from datetime import datetime
from typing import Self

from . import _native
from ._calls import wait
from .client import Client
from .draft import Draft
from .errors import InvalidError
from .receipt import Answer, Netting, Paid, Receipt, receipts_of
from .rights import Rights
from .transactions import Given, gathered, gathered_in_turns


def _ms(time: datetime | None) -> int | None:
    if time is None:
        return None
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise InvalidError("a cut-off is a datetime with a time zone")
    return int(time.timestamp()) * 1000 + time.microsecond // 1000


class Venue:
    """A venue's key and its journal. Use it in `with`.

    An id is a number such as `270104_00017`, below the venue's ceiling, which is at first 5 * 10^12. Its
    cycles and trades share them. Sign with the key nowhere else but in a `Venue` or the command. Any number
    of those may have it at once, each with its own journal.
    A journal is only a cache of batches and receipts, and is made if it is missing.

    A cycle stays payable until its id is withdrawn, unless `lifetime_s` gives each call a deadline. Pass
    `trust_chain_time` only if this machine's clock is known to be slow, and so refuses good drafts.
    """

    def __init__(
        self,
        client: Client,
        key: _native.Key,
        journal: str | os.PathLike[str],
        *,
        lifetime_s: float | None = None,
        trust_chain_time: bool = False,
    ) -> None:
        sender = _native.Sender(client._native, key, lifetime_s, bool(trust_chain_time), journal)
        self.number = sender.number()
        self._native = _native.Venue(client._native, sender, journal)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends any call that is still waiting, and frees the journal."""
        self._native.close()

    async def settle(
        self,
        cycle_id: int | str,
        transactions: Iterable[Given],
        *,
        ordered: bool = True,
        not_after: datetime | None = None,
    ) -> list[Receipt]:
        """Settles a cycle at most once for `cycle_id`, and returns a receipt for each batch.

        Look at the outcomes: a transaction can commit and fail. Transactions run in the order given. If they
        are not `ordered`, their batches may commit in any order. A repeated id gives the same receipts, and
        must have the same transactions as before. Three errors are final: `IdReusedError`,
        `UsedBeforeError`, and `NonceTakenError` if the id was withdrawn. After any other, repeat the id.

        With `not_after` nothing commits later by the chain's clock. A late cycle is withdrawn, and raises
        `TooLateError`, which is final too. Give it from the first try: a repeat that adds it or brings it
        forward has the code `cut_off_refused`, or `paid_late` if the cycle has been paid after it.
        """
        async with self._preparing(cycle_id):
            cycle = await gathered_in_turns(transactions)
            call = self._native.settle(cycle_id, cycle, bool(ordered), _ms(not_after))
        return receipts_of(await wait(call))

    async def net(
        self,
        cycle_id: int | str,
        trades: Iterable[Given],
        *,
        in_parts: bool = False,
        not_after: datetime | None = None,
    ) -> Netting:
        """Nets trades, each of which is a `Settle`, at most once for `cycle_id`, with the errors of `settle`.

        A cycle that is too large for one net raises `InvalidError`, and nothing is signed. `in_parts` lets it
        be netted in parts, in which a trade that the whole net covers may fail. A trade that fails has moved
        nothing: to try it again, use a new id.
        """
        async with self._preparing(cycle_id):
            cycle = await gathered_in_turns(trades)
            call = self._native.net(cycle_id, cycle, bool(in_parts), _ms(not_after))
        return Netting(receipts_of(await wait(call)))

    @asynccontextmanager
    async def _preparing(self, used_id: int | str) -> AsyncIterator[None]:
        """A repeat may be refused though the first attempt was paid, and must not pass for unpaid."""
        try:
            yield
        except InvalidError as refusal:
            await wait(self._native.check_unused(used_id, str(refusal)))
            raise

    async def resume(self, cycle_id: int | str) -> list[Receipt]:
        """The same for a cycle that is in the journal, for a caller who no longer has its transactions.

        A trade is concluded, and has no receipt if it has not committed. A withdrawn id raises
        `NonceTakenError`.
        """
        return receipts_of(await wait(self._native.resume(cycle_id)))

    async def paid(self, cycle_id: int | str) -> Paid:
        """What has been paid under an id, by any machine. It signs nothing, and ends nothing."""
        return await wait(self._native.paid(cycle_id))

    async def unfinished(self) -> list[int]:
        """The ids that this journal has begun and has no final answer for, oldest first."""
        return await wait(self._native.unfinished())

    async def grant_capped(
        self, cap_id: int | str, room_id: int | str, account: int, venue: int, *, room: int
    ) -> int:
        """Gives `venue` a mandate with exactly `room`, at most once for the two ids, and returns the meter.

        It takes two cycles, since the mandate is sent only once a receipt shows the meter: sent together,
        a `Cap` that failed would leave it unlimited.
        """
        return await wait(self._native.grant_capped((cap_id, room_id), account, venue, room))

    async def draft(
        self,
        trade_id: int | str,
        transactions: Iterable[Given],
        cosigners: Mapping[int, int | str],
        *,
        valid_for_s: float = 10,
    ) -> Draft:
        """Signs one batch that `cosigners` must sign too, and gives the draft to hand to them.

        `cosigners` has each venue's own id for the trade, which it tells you with the price. The batch uses
        up the id of every signer. The last of them can keep it as an option for `valid_for_s`, so keep that
        short.

        It gives the same batch again until that has expired, and then signs anew. At most one of them
        commits, and once one has it gives that. End every draft with `conclude` or `withdraw`.
        """
        async with self._preparing(trade_id):
            if not isinstance(cosigners, Mapping):
                raise InvalidError("a draft needs each cosigner with its own id, such as {1: 270104_00042}")
            call = self._native.draft(trade_id, gathered(transactions), list(cosigners.items()), valid_for_s)
        return await wait(call)

    async def cosign(
        self,
        trade_id: int | str,
        draft: Draft,
        *,
        longest_s: float = 20,
        allow_after: bool = False,
        allow_renewal: bool = False,
    ) -> Draft:
        """Signs another venue's draft, if it uses up `trade_id`. So the trade is paid at most once for that.

        The signature lends the batch EVERY RIGHT of this venue, so first see that its transactions are
        what was agreed. Take the id from your own books, and never from the draft.

        The drafter can delay a signed batch, and then commit or cancel it as prices move. So this refuses a
        draft whose `life_s` is over `longest_s`. Unless you allow them, it also refuses one with an `after`,
        which commits when the drafter chooses, and a second draft under the id, which is a new option at
        the old price. Only the journal knows that a draft is the second.

        This asks nobody, unless it refuses or the chain has been restarted. The deadline must also be within
        `longest_s` by this machine's clock.
        """
        consent = longest_s, bool(allow_after), bool(allow_renewal)
        async with self._preparing(trade_id):
            call = self._native.cosign(trade_id, draft, *consent)
        return await wait(call)

    async def conclude(
        self, trade_id: int | str, drafts: Iterable[Draft] = (), *, allow_renewal: bool = False
    ) -> Answer:
        """What became of the trade under this venue's id, whichever draft of it has committed.

        If the journal and `drafts` have every signature between them, this sends the batch. Otherwise it
        waits for another signer to do so. `Superseded` means never: the id has been withdrawn, which this
        does when the draft can no longer commit.

        `Expired` is NOT final, since another draft may commit. A drafter gets it, and so does a cosigner
        with `allow_renewal`. They must then draft or sign again, or `withdraw`.
        """
        async with self._preparing(trade_id):
            call = self._native.conclude(trade_id, list(drafts), bool(allow_renewal))
        return await wait(call)

    async def withdraw(self, ended_id: int | str) -> list[Receipt]:
        """Uses up what is left of an id, and returns the receipts of whatever had been paid under it.

        NO RECEIPT MEANS NEVER: nothing has been paid under the id, and nothing will be. Any signer of a
        trade may call this, and it needs nothing from the journal.
        """
        return await wait(self._native.withdraw(ended_id))

    async def rights(self) -> Rights:
        """Its mandates, limits and pledges. This reads every account, so it is slow on a large chain."""
        return await wait(self._native.rights())

    async def reopen(
        self, above_all_ids: int | str, corrections: Iterable[Given] = (), *, overrule: Iterable[int] = ()
    ) -> list[Receipt]:
        """Lifts the hold that a restart has put on this venue. First check `rights`.

        The id must be above every one that any of your machines has ever sent, and new cycles take higher
        ones. `corrections` set the rights that are wrong. If one fails, the hold stays and the id is ended.
        `overrule` names the validators whose `doubted_ids` your books show to be false.
        """
        call = self._native.reopen(above_all_ids, gathered(corrections), list(overrule))
        return receipts_of(await wait(call))

    async def allow_repeat(self, lost_id: int | str) -> None:
        """Lets the next calls for this id pay again what a restart has undone. This itself sends nothing.

        First check that the payments are still owed: that the chain does not show them under another id,
        and that any pledge or payment which they relied on is still there.
        """
        await wait(self._native.allow_repeat(lost_id))

    async def close_ids(self, first_id: int | str, last_id: int | str) -> None:
        """Uses up what is left of these two ids and all between, and does not say what had been paid.

        Each stretch of skipped ids is a gap until it is closed, and a venue can have 4,095.
        """
        await wait(self._native.close_ids(first_id, last_id))
