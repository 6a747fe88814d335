"""What can go wrong. A validator's fault is never among these: the client just goes elsewhere."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .delivery import Answer


class TidewaterError(Exception):
    """The base of this package's errors."""


class InvalidError(TidewaterError, ValueError):
    """A value is malformed, or does not prove what it claims."""


class UnknownEpochError(InvalidError):
    """A proof may be true, but the hand-overs that lead to its epoch are not known here."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"a proof is of epoch {epoch}, whose keys are not known here: fetch the hand-overs")
        self.epoch = epoch


class UntrustedError(TidewaterError):
    """No hand-over with the trusted digest could be found."""

    def __init__(self) -> None:
        super().__init__(
            "no hand-over with the trusted digest could be found. Check the digest and the genesis, or get a"
            " file of hand-overs from the member that gave it, and pass that as `epochs_file`"
        )


class RekeyedError(TidewaterError):
    """The council has replaced or removed the key with which `venue` signed."""

    def __init__(self, venue: int) -> None:
        super().__init__(
            f"the council has replaced or removed that key of venue {venue}. Start again with the new key and"
            " the same journal, and repeat each id: it may have been paid, and is not paid twice"
        )
        self.venue = venue


class UnansweredError(TidewaterError):
    """No validator gave a true answer in time. The cycle may still commit: settle it under the same id."""


class NotCurrentError(UnansweredError):
    """Nothing was seen to commit after the call. `height` is the highest that f + 1 validators offered."""

    def __init__(self, height: int) -> None:
        super().__init__(
            f"nothing has been seen to commit since this was asked, so the present is unknown. The highest "
            f"height on offer is {height}. The chain is stalled, or this machine is cut off from it, or its "
            f"clock is ahead"
        )
        self.height = height


class UnconfirmedError(UnansweredError):
    """Too few validators have answered to show that an epoch is still running. Nothing was signed."""

    def __init__(self, epoch: int) -> None:
        super().__init__(
            f"fewer than a quorum of the validators of epoch {epoch} answer, so it may have ended long ago."
            " If the chain is running, get a file of hand-overs from another member, and pass it as"
            " `epochs_file`"
        )


class NotAdmittedError(TidewaterError):
    """Most validators refuse this client: it has no key and they serve no strangers, or its key is bad."""


class NonceTakenError(TidewaterError):
    """Another batch took a nonce. `answers` says what became of each batch, as some may have committed."""

    def __init__(self, answers: Sequence["Answer"]) -> None:
        super().__init__("another batch took one of these nonces: see `answers` before paying again")
        self.answers = answers


class TooManyRunsError(TidewaterError):
    """The venue has left so many gaps in its nonces that the chain takes no batch that leaves another."""


class IdReusedError(TidewaterError):
    """The journal has another cycle under this id. Nothing was sent."""


class FailedError(TidewaterError):
    """A transaction on which a further step depends has failed. Mend that, and use a new id."""


class JournalError(TidewaterError):
    """The journal cannot be used. `code` is one of those in docs/venues.md."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class FencedError(JournalError):
    """It is proved that the venue has begun a later generation or session, and so fenced this program."""

    def __init__(self, generation: int, height: int, *, by_recovery: bool = True) -> None:
        super().__init__(
            "journal_behind",
            f"this journal is fenced: by height {height} a recovery had begun generation {generation} of this"
            " key (verified), and the chain takes nothing from an older journal. Use the journal that it"
            " made, and repeat this there. If it was interrupted, or this journal is to take over again, run"
            " `tidewater journal recover`. If it was not yours, the key is stolen"
            if by_recovery
            else f"this program is fenced: by height {height} another had begun to use this key (verified),"
            " with a copy of the journal or with a second one, and the chain takes nothing more from this"
            " one. Stop one of the two, open the journal again, and repeat this. If the other is not yours,"
            " the key is stolen",
        )
        self.generation, self.height = generation, height


class ConflictError(JournalError, IdReusedError):
    """A recovery has found the id among its `conflicts`. Nothing was sent."""

    def __init__(self, cycle_id: str) -> None:
        super().__init__(
            "id_reused",
            f"two journals at once have signed the id {cycle_id!r}, so it MAY HAVE BEEN PAID TWICE, or"
            " share a payment with another id; nothing was sent. Do not pay it again under a new id: read the"
            " statement",
        )


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise InvalidError(problem)
