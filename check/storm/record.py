"""The record of a storm: lines of JSON that each process appends to a file of its own.

Every process runs in the storm's folder. Its times are true ones, whatever its own clock says.
"""

import json
import os
import random
import threading
import time
from dataclasses import asdict, dataclass
from functools import cache
from pathlib import Path
from typing import Any

from tidewater import Genesis

Entry = dict[str, Any]

# Venue `v` keeps the accounts from `1000 v`. The council's clerk is a fourth venue, with none.
VENUES, CLERK, ACCOUNTS_EACH = 3, 3, 1000
# After a restart of the chain, all ids are this much higher.
IDS_IN_AN_ERA = 10**8
PATIENCE_S = 20
GATEWAY_PORT, LOOKUPS_PORT, TOKEN = 22100, 22110, "the-storms-token"
# The storm makes these files: to have venues begin nothing more, and to have readers end.
STOP, END = Path("stop"), Path("end")
EPOCHS, ERA = Path("known-epochs.json"), Path("era")


@dataclass(frozen=True)
class Settings:
    program: str
    rate: int
    monotonic_zero_s: float

    def save(self) -> None:
        Path("settings.json").write_text(json.dumps(asdict(self)))


@cache
def settings() -> Settings:
    return Settings(**json.loads(Path("settings.json").read_text()))


def now() -> float:
    return time.monotonic() + settings().monotonic_zero_s


def era() -> int:
    """How many restarts every venue has reopened after."""
    return int(ERA.read_text())


def replace_text(path: Path, text: str) -> None:
    draft = path.with_suffix(".draft")
    draft.write_text(text)
    draft.replace(path)


def maybe_epochs() -> list[str]:
    """Half of all callers are given the hand-overs, and the others must find them."""
    return ["--epochs", str(EPOCHS)] * (random.random() < 0.5)


def genesis() -> Genesis:
    return Genesis.load("genesis.toml", epochs=EPOCHS if maybe_epochs() else None)


class Recorder:
    def __init__(self, role: str) -> None:
        self.file = Path(f"record-{role}-{os.getpid()}.jsonl").open("a", buffering=1)  # noqa: SIM115
        self.lock = threading.Lock()

    def add(self, op: str, **fields: Any) -> None:
        line = json.dumps({"op": op, "end": now(), **fields})
        with self.lock:
            self.file.write(f"{line}\n")


def read_record(role: str = "*") -> list[Entry]:
    """In the order of their ends. A process that was killed may have left half a line."""
    texts = (path.read_text() for path in Path().glob(f"record-{role}-*.jsonl"))
    entries = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
    return sorted(entries, key=lambda entry: entry["end"])


def add_movement(sums: dict[str, list[int]], height: int, position: int, account: int, delta: int) -> None:
    """Adds a movement to its height's count and fingerprint."""
    of_height = sums.setdefault(str(height), [0, 0])
    of_height[0] += 1
    of_height[1] += (position + 7) * (account + 1) * delta
