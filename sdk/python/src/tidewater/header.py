"""Certified headers, on which every other proof rests. Reading one verifies it."""

from dataclasses import dataclass, field
from itertools import pairwise

from . import wire
from .errors import require
from .genesis import Genesis
from .signatures import is_valid, signed_message

MAX_DESCENDANTS = 64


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
    return header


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
