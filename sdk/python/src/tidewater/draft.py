"""A co-signed batch on its way round. It may come from anyone, so nothing in it is believed unverified."""

from dataclasses import dataclass, field, replace
from typing import Self

from . import wire
from .batch import BLANK, Batch
from .errors import require
from .genesis import Genesis
from .header import read_certified
from .state import Account, NonceRead, read_account_proof, read_nonce_proof

MAGIC = b"tidewater draft 2\n"
MAX_DESCRIBED = 256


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

    def encode(self) -> bytes:
        nonces = b"\0" if self.nonces is None else b"\1" + self.nonces.encoded
        reads = wire.listed(wire.unsigned(account, 32) + wire.sized(read) for account, read in self.reads)
        return MAGIC + wire.sized(self.batch.encoded) + nonces + reads

    @classmethod
    def verify(cls, genesis: Genesis, encoded: bytes) -> Self:
        """Reads a draft of this chain that its venue has signed, and in which no cosignature is false."""
        reader = wire.Reader(encoded)
        require(reader.skip(MAGIC), "this is no draft, or is of another version")
        batch, nonces = Batch.decode(reader.sized()), None
        batch.check(genesis, blanks=True)
        if reader.flag():
            start, header = reader.offset, read_certified(reader, genesis)
            leaf = read_nonce_proof(reader, header.state, batch.venue)
            nonces = NonceRead(header, *leaf, reader.since(start))
        reads = reader.listed(lambda: (reader.unsigned(32), reader.sized()), MAX_DESCRIBED)
        reader.finish()
        return cls(batch, nonces, reads)

    @property
    def unsigned(self) -> list[int]:
        """The cosigners that have yet to sign."""
        signatures = self.batch.signatures
        return [cosigner for cosigner in self.batch.cosigners if signatures[cosigner] == BLANK]

    @property
    def life_s(self) -> float | None:
        """The most time that is left for it to commit in, or None if it proves no time.

        For so long another signer can keep it as an option. This is measured from the certified height that
        it carries, which is in the past, so it is a bound whatever this machine's clock says.
        """
        if self.nonces is None:
            return None
        return max(0, self.batch.valid_until_ms - self.nonces.header.timestamp_ms) / 1000

    def require_short(self, longest_s: float) -> None:
        life_s = self.life_s
        require(life_s is not None, "a draft does not prove the chain's time, so it may be kept for any time")
        assert life_s is not None
        require(
            life_s <= longest_s,
            f"a draft could be kept as an option for {life_s} s;"
            f" you allow {longest_s} s, so ask for a shorter one",
        )
        require(
            self.nonces is not None and self.batch.date_ms <= self.nonces.header.timestamp_ms,
            "a draft's batch is not dated at or before the time that it proves,"
            " so validators could let it live too long; ask for a new draft",
        )

    def accounts(self, genesis: Genesis) -> dict[int, Account]:
        """The accounts that it proves to exist. One that is left out may be anyone's.

        The proofs may be of any age, so rely only on an account's asset and keeper, which never change.
        """
        accounts = {}
        for number, read in self.reads:
            reader = wire.Reader(read)
            if account := read_account_proof(reader, read_certified(reader, genesis).state, number):
                accounts[number] = account
            reader.finish()
        return accounts

    def merged(self, other: "Draft", genesis: Genesis) -> Self:
        """With the cosignatures of `other`, which must be a draft of the very same batch."""
        require(other.batch.digest == self.batch.digest, "a draft is not the batch that the journal has")
        other.batch.check(genesis, blanks=True)
        batch = self.batch
        for signer, signature in other.batch.signatures.items():
            if signature != BLANK:
                batch = batch.with_signature(signer, signature)
        return replace(self, batch=batch)
