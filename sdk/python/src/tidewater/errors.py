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
    """No validator gave a true answer in time. A batch may still commit: send the same one again."""


class NonceTakenError(TidewaterError):
    """Another batch took a nonce. `answers` says what became of each batch, as some may have committed."""

    def __init__(self, answers: Sequence["Answer"]) -> None:
        super().__init__("another batch took one of these nonces: see `answers` before paying again")
        self.answers = answers


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise InvalidError(problem)
