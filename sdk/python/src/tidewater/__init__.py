"""Settles a venue's trades on a Tidewater chain, trusting nothing but the genesis file.

Start with `Client`, which reads, and `Venue`, which settles. Every header, receipt, account and
movement that they return has been verified.
"""

from ._native import Genesis, Key, nonces_of, parse_id
from .batch import Batch, Part
from .client import Client
from .draft import Draft
from .errors import (
    FailedError,
    IdInUseError,
    IdReusedError,
    InvalidError,
    JournalError,
    NonceTakenError,
    NotAdmittedError,
    NotCurrentError,
    NotHeldError,
    TidewaterError,
    TooManyRunsError,
    UnansweredError,
    UsedBeforeError,
)
from .log import Movement, Record
from .receipt import (
    Answer,
    Draw,
    Expired,
    Failed,
    Metered,
    Ok,
    Opened,
    Outcome,
    Receipt,
    Result,
    RoomChanged,
    Superseded,
    Swept,
)
from .sender import Sender
from .state import Account, AccountRead, Capped, Header, NonceRead
from .transactions import (
    AddRoom,
    Cap,
    Funder,
    Mandate,
    Noop,
    Open,
    Other,
    Restrict,
    SetRoom,
    Settle,
    Sweep,
    Transaction,
)
from .venue import Venue

__all__ = [
    "Account",
    "AccountRead",
    "AddRoom",
    "Answer",
    "Batch",
    "Cap",
    "Capped",
    "Client",
    "Draft",
    "Draw",
    "Expired",
    "Failed",
    "FailedError",
    "Funder",
    "Genesis",
    "Header",
    "IdInUseError",
    "IdReusedError",
    "InvalidError",
    "JournalError",
    "Key",
    "Mandate",
    "Metered",
    "Movement",
    "NonceRead",
    "NonceTakenError",
    "Noop",
    "NotAdmittedError",
    "NotCurrentError",
    "NotHeldError",
    "Ok",
    "Open",
    "Opened",
    "Other",
    "Outcome",
    "Part",
    "Receipt",
    "Record",
    "Restrict",
    "Result",
    "RoomChanged",
    "Sender",
    "SetRoom",
    "Settle",
    "Superseded",
    "Sweep",
    "Swept",
    "TidewaterError",
    "TooManyRunsError",
    "Transaction",
    "UnansweredError",
    "UsedBeforeError",
    "Venue",
    "nonces_of",
    "parse_id",
]
