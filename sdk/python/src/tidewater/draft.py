"""A co-signed batch on its way round. It may come from anyone, so nothing in it is believed unverified."""

from dataclasses import dataclass, field, replace
from typing import Self

from . import wire
from .batch import BLANK, Batch
from .delivery import answer_from_nonces
from .epochs import Epochs, HandOver
from .errors import require
from .genesis import Genesis
from .header import Header, read_certified
from .state import Account, NonceRead, read_account_proof, read_nonces
from .transactions import encode_transaction

MAGIC = b"tidewater draft 2\n"
MAX_DESCRIBED = 256


@dataclass(frozen=True)
class Draft:
    """A batch that its venue has signed, and that its cosigners may not have yet.

    `encode` gives the file that goes from one venue to another, which `tidewater cosign` reads too.
    """

    batch: Batch
    # Its venue's nonces at a certified height. That proves a time which the chain has reached, and that an
    # earlier draft on the same nonces has expired, if one has.
    nonces: NonceRead | None = None
    # An encoded read of each account that it names.
    reads: tuple[tuple[int, bytes], ...] = field(default=(), repr=False)
    # An encoded read of the council's state, if one of those accounts is of an asset that the genesis lacks.
    council: bytes | None = field(default=None, repr=False)
    hand_overs: tuple[HandOver, ...] = field(default=(), repr=False)  # Every one that its last signer knew.

    def encode(self) -> bytes:
        nonces = b"\0" if self.nonces is None else b"\1" + self.nonces.encoded
        reads = wire.listed(wire.unsigned(account, 32) + wire.sized(read) for account, read in self.reads)
        council = b"\0" if self.council is None else b"\1" + wire.sized(self.council)
        hand_overs = wire.listed(one.encoded for one in self.hand_overs)
        return MAGIC + hand_overs + wire.sized(self.batch.encoded) + nonces + reads + council

    @classmethod
    def verify_offline(cls, known: Genesis | Epochs, encoded: bytes) -> Self:
        """Reads a draft of this chain that its venue has signed, and in which no cosignature is false.

        It does NOT check that retired keys did not forge its proofs, which on a chain with a council only
        `Client.verify_draft` can.
        """
        reader = wire.Reader(encoded)
        require(reader.skip(MAGIC), "this is no draft, or is of another version")
        epochs = Epochs.of(known, reader.listed(lambda: HandOver.read(reader)))
        batch, nonces = Batch.decode(reader.sized()), None
        if reader.flag():
            start, header = reader.offset, read_certified(reader, epochs)
            nonces = read_nonces(reader, header, batch.venue, start)
        reads = reader.listed(lambda: (reader.unsigned(32), reader.sized()), MAX_DESCRIBED)
        council = reader.sized() if reader.flag() else None
        reader.finish()
        return cls(batch, nonces, reads, council).in_latest(epochs)

    def in_latest(self, epochs: Epochs) -> Self:
        """The same draft for the latest epoch. A cosigner whose key has been replaced has to sign again."""
        batch = self.batch.in_latest(epochs)
        require(
            batch.signatures[batch.venue] != BLANK,
            f"venue {batch.venue} has lost the key that signed a draft; ask it to draft the same id again",
        )
        if self.nonces:
            epochs.charter_of(self.nonces.header)
        return replace(self, batch=batch, hand_overs=tuple(epochs.hand_overs))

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
            f"a draft could be kept as an option for {life_s} s, and a cosigner cannot cancel;"
            f" you allow {longest_s} s, so ask for a shorter one",
        )

    def accounts(self, known: Genesis | Epochs) -> dict[int, Account]:
        """The accounts that it proves to exist. One that is left out may be anyone's.

        The proofs may be of any height in the latest epoch, so rely only on an account's asset and keeper,
        which never change. One of an epoch that has ended is left out: with its retired keys, a drafter could
        pass off the cosigner's account as its own.
        """
        accounts, epochs = {}, Epochs.of(known, self.hand_overs)
        for number, read in self.reads:
            reader = wire.Reader(read)
            header = read_certified(reader, epochs)
            account = read_account_proof(reader, header.state, number)
            if account and header.height >= epochs.last_height:
                accounts[number] = account
            reader.finish()
        return accounts

    def merged(self, other: "Draft", epochs: Epochs) -> Self:
        """With the signatures of `other`, which must be a draft of the very same batch."""
        require(other.batch.digest == self.batch.digest, "a draft is not the batch that the journal has")
        batch = self.batch
        for signer, signature in other.batch.in_latest(epochs).signatures.items():
            if signature != BLANK:
                batch = batch.with_signature(signer, signature)
        return replace(self, batch=batch)

    def renews(self, earlier: Batch) -> bool:
        """Whether it is `earlier` but for its time and generations. At most one of the two commits."""

        def timeless(batch: Batch) -> object:
            transactions = list(map(encode_transaction, batch.transactions))
            return batch.chain, batch.venue, batch.nonces, batch.after, batch.cosigners, transactions

        return timeless(self.batch) == timeless(earlier)

    def require_expired(self, earlier: Batch) -> Header:
        """The header by which it proves that `earlier` never will commit."""
        require(self.nonces is not None, "a draft does not prove that the one signed before has expired")
        assert self.nonces
        return answer_from_nonces(earlier, self.nonces).proof.header
