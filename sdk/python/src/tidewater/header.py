"""Certified headers, on which every other proof rests. `read_certified` verifies one."""

import asyncio
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Protocol, Self

from . import wire
from .charter import MAX_VALIDATORS, Charter
from .errors import require
from .signatures import is_valid, signed_message

MAX_DESCENDANTS = 64
REMEMBERED_HEADERS = 64
YIELD_AFTER_S = 0.005


@dataclass(frozen=True)
class Header:
    """One height of the chain. `order`, `results`, `state` and `resume` are the roots that proofs lead to."""

    height: int
    previous: bytes = field(repr=False)
    timestamp_ms: int
    first_position: int
    transactions: int
    order: bytes = field(repr=False)
    results: bytes = field(repr=False)
    state: bytes = field(repr=False)
    resume: bytes = field(repr=False)
    epoch: int
    decree: bytes | None = field(repr=False)  # On the last header of an epoch, the digest of its decree.
    digest: bytes = field(repr=False)


class Known(Protocol):
    """What a verifier knows: a `Genesis`, or `Epochs` that go further."""

    chain: bytes

    @property
    def latest(self) -> Charter: ...

    def charter_of(self, header: Header) -> Charter: ...


@dataclass(frozen=True)
class Certified:
    """A header with its certificate. Reading one verifies nothing."""

    header: Header
    descendants: tuple[Header, ...]
    signatures: tuple[tuple[int, bytes], ...] = field(repr=False)

    @classmethod
    def read(cls, reader: wire.Reader) -> Self:
        header, descendants = read_header(reader), reader.listed(lambda: read_header(reader), MAX_DESCENDANTS)
        signatures = reader.listed(lambda: (reader.unsigned(16), reader.take(64)), MAX_VALIDATORS)
        return cls(header, descendants, signatures)

    def charter_in(self, known: Known) -> Charter:
        """That of its epoch, inside which all of its headers must lie."""
        charter, *_ = map(known.charter_of, (self.header, *self.descendants))
        return charter

    def verify_by(self, chain: bytes, charter: Charter) -> None:
        for _ in self.verify_in_steps(chain, charter):
            pass

    def verify_in_steps(self, chain: bytes, charter: Charter) -> Iterator[bool]:
        """The certificate is good if this runs to its end."""
        last = self.header
        for descendant in self.descendants:
            require(
                descendant.previous == last.digest, "a certificate's descendants do not follow its header"
            )
            is_inside = last.decree is None and descendant.epoch == last.epoch
            require(is_inside, "a certificate has headers beyond the end of its epoch")
            last = descendant
        signers = [signer for signer, _ in self.signatures]
        # The last header of an epoch hands the chain to other keys.
        needed = charter.one_honest if last.decree is None else charter.quorum
        require(len(signers) >= needed, "a certificate has too few signatures")
        require(all(a < b for a, b in pairwise(signers)), "a certificate's signers do not rise")
        require(all(one in charter.validators for one in signers), "a certificate's signer does not sit")
        message = signed_message("header", chain, last.digest, charter.epoch)
        for signer, signature in self.signatures:
            is_good = is_valid(charter.validators[signer].key, message, signature)
            require(is_good, "a certificate is badly signed")
            yield True


def read_certified(reader: wire.Reader, known: Known) -> Header:
    certified = Certified.read(reader)
    certified.verify_by(known.chain, certified.charter_in(known))
    return certified.header


class Certificates:
    """Verifies each header once, though every validator that answers a cycle has its own certificate."""

    def __init__(self, known: Known) -> None:
        self.known = known
        # By the latest epoch when it was verified, which may have narrowed its own, and its digest.
        self._verified: dict[tuple[int, bytes], bytes] = {}

    async def verify(self, certified: bytes) -> tuple[Header, bytes]:
        """The header, and an encoding of it whose certificate is good. That may be an earlier one."""
        reader = wire.Reader(certified)
        header = read_header(reader)
        key = self.known.latest.epoch, header.digest
        if key in self._verified:
            return header, self._verified[key]
        whole = Certified.read(reader := wire.Reader(certified))
        reader.finish()
        steps, resumed_at = (
            whole.verify_in_steps(self.known.chain, whole.charter_in(self.known)),
            time.monotonic(),
        )
        while key not in self._verified:
            if not next(steps, False):
                if len(self._verified) == REMEMBERED_HEADERS:
                    del self._verified[next(iter(self._verified))]
                self._verified[key] = certified
            elif time.monotonic() > resumed_at + YIELD_AFTER_S:
                # Liars can make each of their signatures take 8 ms to check.
                await asyncio.sleep(0)
                resumed_at = time.monotonic()
        return header, self._verified[key]


def read_header(reader: wire.Reader) -> Header:
    start = reader.offset
    return Header(
        height=reader.unsigned(),
        previous=reader.digest(),
        timestamp_ms=reader.unsigned(),
        first_position=reader.unsigned(),
        transactions=reader.unsigned(),
        order=reader.digest(),
        results=reader.digest(),
        state=reader.digest(),
        resume=reader.digest(),
        epoch=reader.unsigned(),
        decree=reader.digest() if reader.flag() else None,
        digest=wire.digest("header", reader.since(start)),
    )
