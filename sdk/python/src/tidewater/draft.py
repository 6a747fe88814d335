"""A co-signed batch on its way round. It may come from anyone, so nothing in it is believed unverified."""

import math
from dataclasses import dataclass, field

from . import _native
from .batch import Batch
from .state import Account, NonceRead


@dataclass(frozen=True)
class Draft:
    """A batch that its venue has signed, and that its cosigners may not have yet.

    `encode` gives the file that goes from one venue to another, which `tidewater cosign` reads too.
    """

    batch: Batch
    # Its venue's nonces at a certified height, which proves a time that the chain has reached.
    nonces: NonceRead | None = None
    # An encoded read of each account that it names.
    reads: tuple[tuple[int, bytes], ...] = field(default=(), repr=False)
    # The chain's hand-overs, encoded, by which its proofs are verified offline.
    hand_overs: tuple[bytes, ...] = field(default=(), repr=False)

    def encode(self) -> bytes:
        return _native.encode_draft(self)

    @staticmethod
    def verify(genesis: _native.Genesis, encoded: bytes) -> "Draft":
        """Reads a draft of this chain that its venue has signed, and in which no cosignature is false."""
        return _native.verify_draft(genesis, encoded)

    @property
    def unsigned(self) -> list[int]:
        """The cosigners that have yet to sign."""
        return _native.unsigned(self.batch)

    @property
    def life_s(self) -> float | None:
        """The most time that is left for it to commit in, or None if it proves no time.

        For so long another signer can keep it as an option. This is measured from the certified height that
        it carries, which is in the past, so it is a bound whatever this machine's clock says.
        """
        if self.nonces is None:
            return None
        batch, header = self.batch, self.nonces.header
        if batch.valid_until_ms is None or batch.setbacks > header.setbacks:
            return math.inf
        if batch.setbacks < header.setbacks:
            return 0
        return max(0, batch.valid_until_ms - header.timestamp_ms) / 1000

    def accounts(self, genesis: _native.Genesis) -> dict[int, Account]:
        """The accounts that it proves to exist. One that is left out may be anyone's.

        The proofs may be of any age, so rely only on an account's asset and keeper, which never change.
        """
        return _native.draft_accounts(genesis, self)
