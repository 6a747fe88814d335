"""Proving to one validator, for one request, which venue is calling. See docs/api.md."""

import secrets

from . import wire
from .errors import require
from .genesis import Genesis
from .signatures import Key, signed_message


class Identity:
    """A venue's key, or a read key that a venue has delegated."""

    def __init__(self, genesis: Genesis, key: Key) -> None:
        self._chain = genesis.chain
        self._key = key
        if key.delegation is not None:
            self._signer = b"\1" + key.delegation
        else:
            require(key.public in genesis.venues, "this key is neither a venue's nor a read key")
            self._signer = b"\0" + wire.unsigned(genesis.venues.index(key.public))

    def credential(self, validator: int, signed_at_ms: int) -> str:
        """The value of an `Authorization` header."""
        terms = (
            wire.unsigned(validator) + wire.unsigned(signed_at_ms) + secrets.token_bytes(16) + self._signer
        )
        signature = self._key.sign(
            signed_message("credential", self._chain, wire.digest("credential", terms))
        )
        return f"Tidewater {(terms + signature).hex()}"
