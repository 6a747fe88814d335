"""Proving to one validator, for one request, which venue is calling. See docs/api.md."""

import secrets

from . import wire
from .epochs import Epochs
from .errors import require
from .signatures import Key, signed_message


class Identity:
    """A venue's key, or a read key that a venue has delegated."""

    def __init__(self, epochs: Epochs, key: Key) -> None:
        self._epochs, self._chain, self._key = epochs, epochs.chain, key
        self._signer = None if key.delegation is None else b"\1" + key.delegation
        # The council may have admitted it in an epoch that is not yet known here.
        is_usable = self._find_signer() is not None or epochs.genesis.has_council
        require(is_usable, "this key is neither a venue's nor a read key")

    def _find_signer(self) -> bytes | None:
        if self._signer is None and (venue := self._epochs.latest.venue_of(self._key.public)) is not None:
            self._signer = b"\0" + wire.unsigned(venue)
        return self._signer

    def credential(self, validator: int, signed_at_ms: int) -> str | None:
        """The value of an `Authorization` header, if the key is known to be a member's."""
        if (signer := self._find_signer()) is None:
            return None
        terms = wire.unsigned(validator) + wire.unsigned(signed_at_ms) + secrets.token_bytes(16) + signer
        signature = self._key.sign(
            signed_message("credential", self._chain, wire.digest("credential", terms))
        )
        return f"Tidewater {(terms + signature).hex()}"
