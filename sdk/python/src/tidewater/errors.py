"""What can go wrong. A validator's fault is never among these: the client just goes elsewhere."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .delivery import Answer


class TidewaterError(Exception):
    """The base of this package's errors."""


class InvalidError(TidewaterError, ValueError):
    """A value is malformed, or does not prove what it claims."""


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


class NotHeldError(UnansweredError):
    """n - f validators say that they have pruned the answer for a batch, for which `answers` has None."""

    def __init__(self, answers: Sequence["Answer | None"]) -> None:
        super().__init__(
            "not_held: the validators say that a batch's nonce was used at a height that they have pruned."
            " It may have committed: ask an archive"
        )
        self.answers = answers


class NotAdmittedError(TidewaterError):
    """Most validators refuse this client: it has no key and they serve no strangers, or its key is bad."""


class NonceTakenError(TidewaterError):
    """A withdrawal or another batch took a nonce. `answers` has each batch's, as some may have committed."""

    def __init__(self, answers: Sequence["Answer"]) -> None:
        super().__init__(
            "a withdrawal or another batch took some of these nonces: `answers` says what was paid"
        )
        self.answers = answers


class TooManyRunsError(TidewaterError):
    """The venue has too many gaps or half-paid cycles for one more. Close one, and repeat the id."""


class IdReusedError(TidewaterError):
    """Something else has committed under this id. It may be the same payments in another order."""


class IdInUseError(TidewaterError):
    """The journal has other transactions under this id, which may still commit. Nothing was sent."""

    def __init__(self, number: int) -> None:
        super().__init__(
            f"id_in_use: the journal has other transactions under the id {number}, which may still commit,"
            " so nothing was sent. Finish those, or withdraw the id"
        )


class UsedBeforeError(TidewaterError):
    """The id was used at a height that n - f say they lack. That means NEITHER PAID NOR UNPAID.

    For a cycle, `answers` has each batch's, and None where that is unknown.
    """

    def __init__(self, number: int, answers: Sequence["Answer | None"] = ()) -> None:
        super().__init__(
            f"used_before: the id {number} was used on an earlier chain, or at a height that most validators"
            " say they no longer hold and no other sent in time. So this may have been paid or not. Your"
            " books or an old journal can tell, or repeat this while an archive validator is up"
        )
        self.answers = answers


class FailedError(TidewaterError):
    """A transaction on which a further step depends has committed and failed, which used up its id."""


class JournalError(TidewaterError):
    """The journal cannot be used. `code` is one of those in docs/venues.md."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise InvalidError(problem)
