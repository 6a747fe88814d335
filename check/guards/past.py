"""A real chain with a past, as every chain has that has been in use for a while."""

import subprocess
from collections.abc import Iterable
from itertools import count, pairwise
from pathlib import Path
from typing import Any

from consortium import EVERYONE, until
from harbour import LEDGER, VENUES, Harbour

# The number of the validator in `v0`. The founder that had the number 0 is gone.
HEIR = 9
ARCHIVE, ADMITTED = 1, 3
# Venue 0's first key sent all that happened in the past, under ids from this one on.
FIRST_ID = 900_000
AUDITOR = ["--key", "regulator/auditor.key"]
OPENING = ["--accounts", "openings/accounts.csv"]
READS = {"account", "accounts", "nonce", "ids", "statement", "audit", "epochs", "status", "index"}
READS |= {"export-accounts", "history export", "council show", "council draft", "books verify"}


class Past(Harbour):
    """It is private. One decree has replaced validator 0, admitted `w3`, and given `w0` a new key.

    Only the archive in `v1` has the early heights. No account has changed, and the epoch is 1.
    """

    def found_from(self, ledger: str = LEDGER, *accounts: object) -> None:
        self.chain_id = self.assemble(ledger, *accounts)
        self.set_up(self.chain_id)

    def make_validator(self, v: int) -> None:
        """The founder has the ports of the heir's number, and leaves those of `v0` to the heir."""
        if v == 0:
            peers, api = (f"127.0.0.1:{self.first_port + 3 * HEIR + k}" for k in (0, 1))
            self.run("keygen", "validator", "v0", "--address", peers, "--api", api)
        else:
            super().make_validator(v)

    def assemble(self, ledger: str, *flags: object, venues: list[str] = VENUES) -> str:
        private = ["--private"] * ("--private" not in flags)
        notice = ["--notice-s", 0] * ("--notice-s" not in flags)
        super().assemble(ledger, *flags, *private, *notice, venues=venues)
        # Nothing is pruned above the last checkpoint, so the past has them often.
        self.edit("genesis.toml", "checkpoint_heights = 4096", "checkpoint_heights = 8")
        return str(self.run("genesis", "confirm", "genesis.toml")["chain_id"])

    def set_up(self, chain_id: str, *flags: object, validators: Iterable[int] = EVERYONE) -> None:
        """Sets up validators. The founders then live through the past, and are stopped."""
        if "--number" in flags:
            super().set_up(chain_id, *flags, *OPENING * ("--accounts" not in flags), validators=validators)
            return
        (self.home / "v0").rename(self.home / f"v{HEIR}")
        for v in HEIR, *EVERYONE[1:]:
            keeps = "--archive" if v in (HEIR, ARCHIVE) else "--no-archive"
            super().set_up(chain_id, *OPENING, keeps, validators=[v])
        super().make_validator(0)
        super().set_up(chain_id, *OPENING, "--number", HEIR, validators=[0])
        pruners = [v for v in EVERYONE if v != ARCHIVE]
        for v in pruners:
            self.edit(f"v{v}/config.toml", "\nexecution_threads", "\nretention_mb = 1\nexecution_threads")
        self.start([HEIR, *EVERYONE[1:]])
        self.launch(0)
        self.live(pruners)
        self.kill()
        (self.home / f"v{HEIR}").rename(self.home / "founder")
        for v in pruners:
            self.edit(f"v{v}/config.toml", "retention_mb = 1\n", "")
        for log in self.home.glob("v*.log"):
            log.rename(log.with_name(f"past-{log.name}"))

    def live(self, pruners: list[int]) -> None:
        (self.home / "past").mkdir()
        desk = ["--key", "w0/venue.key", "--journal", "past/journal", "--id"]
        filler = self.write_lines("past/filler", [{"noop": {}, "ref": "the past" * 8}] * 3000)
        number = FIRST_ID
        while not all(map(self.has_pruned, pruners[1:])):
            self.run("submit", filler, *desk, number := number + 1)

        self.run("keygen", "venue", f"w{ADMITTED}")
        self.run("keygen", "venue", "past/w0")
        orders = [
            {"seat": HEIR, "files": ["../v0/validator.toml"]},
            {"unseat": 0},
            {"admit": ADMITTED, "files": [f"../w{ADMITTED}/venue.toml"]},
            {"rekey": 0, "files": ["w0/venue.toml"]},
            {"set": {"checkpoint_heights": 4096}},
        ]
        file, chair = self.write_lines("past/orders", orders), ["--key", "chair/councillor.key"]
        digest = self.run("council", "draft", file, "--out", "past/decree", *AUDITOR)["digest"]
        self.run("council", "sign", "past/decree", *chair, "--agree", digest, "--out", "past/signed")
        self.run("council", "submit", "past/signed", *desk, FIRST_ID)
        until("the heir is seated", lambda: all(self.status(v)["epoch"] == 1 for v in EVERYONE))
        until("all are healthy", lambda: all(map(self.is_healthy, EVERYONE)))
        until("the heir has pruned", lambda: self.has_pruned(0))
        (self.home / "w0").rename(self.home / "former-w0")
        (self.home / "past/w0").rename(self.home / "w0")

    def has_pruned(self, v: int) -> bool:
        return bool((self.status(v)["oldest_height"] or 0) > 1)


class Lenient(Past):
    """Gives a past to a test that was written without one, and amends its commands to suit."""

    def __init__(self, home: Path, program: Path) -> None:
        super().__init__(home, program)
        self.ids = count(FIRST_ID + 1000)

    def spawn(self, *words: object) -> subprocess.Popen[bytes]:
        return super().spawn(*amended(words))

    def words(self, *words: object) -> str:
        return super().words(*amended(words))

    def write_lines(self, name: str, lines: list[Any]) -> str:
        is_past = name.startswith("past/")
        return super().write_lines(
            name, [{"unseat": HEIR} if it == {"unseat": 0} and not is_past else it for it in lines]
        )


def amended(given: Iterable[object]) -> list[str]:
    """The number 0 becomes the heir's, and the auditor reads what anyone could on an open chain."""
    words = [f"--absent={HEIR}" if word == "--absent=0" else str(word) for word in given]
    reads_all = words[0] in ("audit", "export-accounts")
    for at, pair in enumerate(pairwise(words), 1):
        if pair == ("--validator", "0") and reads_all and "--api" not in words:
            words[at] = str(ARCHIVE)
        elif pair[1] == "0" and pair[0] in ("--validator", "--absent", "--without", "certificate"):
            words[at] = str(HEIR)
        elif pair == ("--key", "w0/venue.key") and reads_all:
            words[at] = AUDITOR[1]
    if words[0] == "certificate" and "--epochs" not in words:
        words += ["--epochs", f"v{ARCHIVE}/epochs.json"]
    if (words[0] in READS or " ".join(words[:2]) in READS) and not {"--key", "--api"} & {*words}:
        words += AUDITOR
    if (reads_all or words[0] == "index") and not {"--accounts", "--from"} & {*words}:
        words += OPENING
    return words
