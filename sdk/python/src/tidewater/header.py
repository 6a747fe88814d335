"""Certified headers, on which every other proof rests. Reading one verifies it."""

import asyncio
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise

from . import wire
from .errors import require
from .genesis import Genesis
from .signatures import is_valid, signed_message

MAX_DESCENDANTS = 64
REMEMBERED_HEADERS = 64
YIELD_AFTER_S = 0.005


@dataclass(frozen=True)
class Header:
    """One height of the chain. The last four fields are the roots that proofs lead to."""

    height: int
    previous: bytes = field(repr=False)
    timestamp_ms: int
    first_position: int
    transactions: int
    order: bytes = field(repr=False)
    results: bytes = field(repr=False)
    state: bytes = field(repr=False)
    resume: bytes = field(repr=False)


def read_certified(reader: wire.Reader, genesis: Genesis) -> Header:
    header, signed = _read_header(reader)
    for _ in _verify_in_steps(reader, genesis, signed):
        pass
    return header


class Certificates:
    """Verifies each header once, though every validator that answers a cycle has its own certificate."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self._verified: dict[bytes, bytes] = {}  # By the header's digest, oldest first.

    async def verify(self, certified: bytes) -> tuple[Header, bytes]:
        """The header, and an encoding of it whose certificate is good. That may be an earlier one."""
        reader = wire.Reader(certified)
        header, digest = _read_header(reader)
        steps, resumed_at = _verify_in_steps(reader, self.genesis, digest), time.monotonic()
        while digest not in self._verified:
            if not next(steps, False):
                reader.finish()
                if len(self._verified) == REMEMBERED_HEADERS:
                    del self._verified[next(iter(self._verified))]
                self._verified[digest] = certified
            elif time.monotonic() > resumed_at + YIELD_AFTER_S:
                # Liars can make each of their signatures take 8 ms to check.
                await asyncio.sleep(0)
                resumed_at = time.monotonic()
        return header, self._verified[digest]


def _verify_in_steps(reader: wire.Reader, genesis: Genesis, signed: bytes) -> Iterator[bool]:
    """Reads the certificate of the header whose digest is `signed`. It is good if this runs to its end."""
    for descendant, digest in reader.listed(lambda: _read_header(reader), MAX_DESCENDANTS):
        require(descendant.previous == signed, "a certificate's descendants do not follow its header")
        signed = digest

    signatures = reader.listed(lambda: (reader.unsigned(16), reader.take(64)), len(genesis.validators))
    signers = [signer for signer, _ in signatures]
    require(len(signers) > genesis.max_faulty, "a certificate has too few signatures")
    require(all(a < b for a, b in pairwise(signers)), "a certificate's signers do not rise")
    require(signers[-1] < len(genesis.validators), "a certificate's signer is not in the genesis")
    message = signed_message("header", genesis.chain, signed)
    for signer, signature in signatures:
        require(is_valid(genesis.validators[signer], message, signature), "a certificate is badly signed")
        yield True


def _read_header(reader: wire.Reader) -> tuple[Header, bytes]:
    start = reader.offset
    header = Header(
        height=reader.unsigned(),
        previous=reader.digest(),
        timestamp_ms=reader.unsigned(),
        first_position=reader.unsigned(),
        transactions=reader.unsigned(),
        order=reader.digest(),
        results=reader.digest(),
        state=reader.digest(),
        resume=reader.digest(),
    )
    return header, wire.digest("header", reader.since(start))
