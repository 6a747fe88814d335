"""Settles a venue's trades on a Tidewater chain, trusting nothing but the genesis file.

Start with `Client`, which reads, and `Venue`, which settles. Every header, receipt, account and
movement that they return has been verified.
"""

from .batch import Batch
from .charter import Asset, Charter, Decree
from .client import Client
from .delivery import Answer, Expired, Superseded
from .draft import Draft
from .epochs import Epochs, HandOver
from .errors import (
    ConflictError,
    FailedError,
    FencedError,
    IdReusedError,
    InvalidError,
    JournalError,
    NonceTakenError,
    NotAdmittedError,
    NotCurrentError,
    RekeyedError,
    TidewaterError,
    TooManyRunsError,
    UnansweredError,
    UnconfirmedError,
    UnknownEpochError,
    UntrustedError,
)
from .genesis import Genesis
from .header import Header
from .log import Movement, Record
from .receipt import Draw, Failed, Listed, Metered, Ok, Opened, Outcome, Receipt, Result, RoomChanged, Swept
from .recovery import Recovery
from .sender import Sender
from .signatures import Key
from .state import Account, AccountRead, Capped, CouncilRead, NonceRead
from .transactions import (
    AddRoom,
    Cap,
    Decreed,
    Funder,
    Mandate,
    Noop,
    Open,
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
    "Asset",
    "Batch",
    "Cap",
    "Capped",
    "Charter",
    "Client",
    "ConflictError",
    "CouncilRead",
    "Decree",
    "Decreed",
    "Draft",
    "Draw",
    "Epochs",
    "Expired",
    "Failed",
    "FailedError",
    "FencedError",
    "Funder",
    "Genesis",
    "HandOver",
    "Header",
    "IdReusedError",
    "InvalidError",
    "JournalError",
    "Key",
    "Listed",
    "Mandate",
    "Metered",
    "Movement",
    "NonceRead",
    "NonceTakenError",
    "Noop",
    "NotAdmittedError",
    "NotCurrentError",
    "Ok",
    "Open",
    "Opened",
    "Outcome",
    "Receipt",
    "Record",
    "Recovery",
    "RekeyedError",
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
    "UnconfirmedError",
    "UnknownEpochError",
    "UntrustedError",
    "Venue",
]
