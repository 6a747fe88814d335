"""What can go wrong. A validator's fault is never among these: the client just goes elsewhere."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Literal

from . import _native

if TYPE_CHECKING:
    from .receipt import Answer


class TidewaterError(Exception):
    """The base of this package's errors. `code` is what the commands call it: see docs/venues/settling.md."""

    _class: Literal["retry", "final", "person"] | None = None

    def __init__(self, message: str = "", code: str = "") -> None:
        super().__init__(message)
        self.code = code

    @property
    def error_class(self) -> Literal["retry", "final", "person"]:
        """Whether to repeat the call, to give it up, or to have someone look. None of them means unpaid."""
        return self._class or _native.error_class(self.code)


class InvalidError(TidewaterError, ValueError):
    """A value is malformed, or does not prove what it claims."""


class UnansweredError(TidewaterError):
    """No validator gave a true answer in time. The cycle may still commit: settle it under the same id."""


class NotCurrentError(UnansweredError):
    """Nothing was seen to commit after the call. `height` is the highest that f + 1 validators offered."""

    height: int


class ExpiredError(UnansweredError):
    """A deadline has passed, which does not end the id: repeat or withdraw it. `answers` has each batch's."""

    answers: Sequence["Answer"] = ()


class NotHeldError(UnansweredError):
    """n - f validators say that they have pruned what was asked for. It may have committed."""


class NotAdmittedError(TidewaterError):
    """Most validators refuse this client: it has no key and they serve no strangers, or its key is bad."""


class WrongKeyError(InvalidError, NotAdmittedError):
    """The key is not the venue's, or its client connects with another. Validators would refuse it."""


class ForkedError(TidewaterError):
    """The chain has halted at a fork. Keep your receipts, and send nothing new until its operators say."""


class NonceTakenError(TidewaterError):
    """A withdrawal or another batch took a nonce. For a cycle, `answers` has each batch's."""

    answers: Sequence["Answer"] = ()


class TooLateError(TidewaterError):
    """The cycle's cut-off has passed, and the rest of its id is withdrawn. `Venue.paid` has what was paid."""


class TooManyRunsError(TidewaterError):
    """The venue has too many gaps or half-paid cycles for one more. Close one, and repeat the id."""


class IdReusedError(TidewaterError):
    """Something else has committed under this id. It may be the same payments in another order."""


class IdInUseError(TidewaterError):
    """This call sent nothing, but an earlier one has the id, and may have been paid: see `Venue.paid`."""


class DraftIdInUseError(InvalidError, IdInUseError):
    """A draft is refused, since its id has ended or has been signed for another trade."""


class UsedBeforeError(TidewaterError):
    """The id was used at a height that n - f say they lack. That means NEITHER PAID NOR UNPAID."""


class OnHoldError(TidewaterError):
    """The chain has been restarted. Check `Venue.rights`, call `Venue.reopen`, and repeat the id."""


class BeforeRestartError(TidewaterError):
    """This journal cannot repeat an id from before a restart. Withdraw it, and send what your books owe."""


class RepeatNotAllowedError(TidewaterError):
    """A restart has undone this id's payments. If they are still owed, call `Venue.allow_repeat`."""


class FailedError(TidewaterError):
    """A transaction on which a further step depends has committed and failed, which used up its id."""


class JournalError(TidewaterError):
    """The journal cannot be used, or has nothing under the id."""
