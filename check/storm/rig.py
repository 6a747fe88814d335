"""A chain with a past, whose machines can be harmed, and the programs in its venues' offices."""

import fcntl
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from consortium import EVERYONE
from cycles import ledger
from past import AUDITOR, HEIR, Past
from record import (
    CLERK,
    EPOCHS,
    GATEWAY_PORT,
    LOOKUPS_PORT,
    PATIENCE_S,
    TOKEN,
    VENUES,
    maybe_epochs,
    replace_text,
)

HERE = Path(__file__).parent
ROLES = ["gateway", "index", "lookups", "payer", "readers"]
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def number_of(v: int) -> int:
    """The number of the validator in the folder `v{v}`."""
    return v or HEIR


class Shim:
    """What check/drive/shim/shim.c does to the processes of one machine."""

    def __init__(self, name: str) -> None:
        self.path = Path(f"shim-{name}").absolute()
        self.path.touch()
        self.set()

    def set(self, clock_s: float = 0, sync_ms: int = 0, lost_percent: Mapping[int, int] = {}) -> None:
        """It writes in place, since the processes have the file mapped."""
        losses = bytes(lost_percent.get(number, 0) for number in range(256))
        with self.path.open("r+b") as file:
            file.write(struct.pack("qqq256s", int(clock_s * 1000), sync_ms, any(losses), losses))

    def environment(self) -> dict[str, str]:
        return {**os.environ, "LD_PRELOAD": str(self.path.with_name("shim.so")), "CHECK_SHIM": str(self.path)}


class Rig(Past):
    """Its folder is the working directory. Every data folder is on one file system of its own."""

    def __init__(self, program: Path, disk_mb: int) -> None:
        super().__init__(Path.cwd(), program)
        self.seated, self.shims = list(EVERYONE), dict[int, Shim]()
        self.lies: dict[int, str] = {}
        execute("cc", "-O2", "-shared", "-fPIC", "-o", "shim.so", HERE.parent / "drive/shim/shim.c")
        execute("truncate", "-s", f"{disk_mb}M", "disk.img")
        execute("mkfs.ext4", "-q", "-F", "-m", 0, "disk.img")
        Path("disk").mkdir()
        execute("mount", "-o", "loop,discard", "disk.img", "disk")

    def found_with_past(self, can_lie: bool) -> None:
        """The lab lies only on a test chain."""
        self.found_from(ledger(), "--notice-s", 1, *["--test"] * can_lie)
        self.start()
        self.learn_epochs()

    def run(self, *words: object) -> Any:
        """`keygen` vouches for a key in its data folder, so that must be on the disk by then."""
        if words[:2] == ("keygen", "validator"):
            (folder := self.home / str(words[2])).mkdir()
            (folder / "data").symlink_to(tempfile.mkdtemp(dir=self.home / "disk"))
        return super().run(*words)

    def learn_epochs(self) -> Any:
        epochs = self.run("epochs", *AUDITOR)
        replace_text(EPOCHS, json.dumps(epochs))
        return epochs

    def shim(self, v: int) -> Shim:
        if v not in self.shims:
            self.shims[v] = Shim(f"v{v}")
        return self.shims[v]

    def launch(self, v: int) -> None:
        command: list[str | Path] = [self.program, "node"]
        if v in self.lies:
            lying = [f"--behaviour={self.lies[v]}", "--from-file=cue", f"--tally=v{v}/tally.json"]
            command = [self.program.with_name("tidewater-lab"), "liar", *lying]
        command.append(f"--config=v{v}/config.toml")
        with open(f"v{v}.log", "a") as log:
            self.nodes[v] = subprocess.Popen(command, stderr=log, env=self.shim(v).environment())
        self.children.append(self.nodes[v])

    def send(self, number: signal.Signals, validators: Iterable[int]) -> None:
        for v in validators:
            self.nodes[v].send_signal(number)

    def terminate(self, validators: list[int]) -> None:
        self.send(signal.SIGTERM, validators)
        codes = [self.nodes.pop(v).wait() for v in validators]
        # One that has only just been started has yet to set its handler.
        assert {*codes} <= {0, -signal.SIGTERM}, f"validators {validators} exit with {codes}"

    def wipe(self, v: int) -> None:
        data = Path(f"v{v}/data").resolve()
        shutil.rmtree(data)
        data.mkdir()
        execute("sync", "-f", "disk")

    def cut_power(self) -> None:
        """Shuts the file system down under the validators, so all that they have not synced is lost."""
        disk = os.open("disk", os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(disk)
        self.send(signal.SIGKILL, self.nodes)
        while self.nodes:
            self.nodes.popitem()[1].wait()
        execute("umount", "disk")
        execute("mount", "-o", "loop,discard", "disk.img", "disk")

    def close(self) -> None:
        super().close()
        execute("umount", "disk")
        Path("disk.img").unlink()


class Offices:
    """Each venue's programs share one machine, and so one clock."""

    def __init__(self, rig: Rig) -> None:
        self.rig, self.shims = rig, [Shim(f"w{venue}") for venue in range(VENUES + 1)]
        self.processes: dict[tuple[str, int], subprocess.Popen[bytes]] = {}
        Path("token").touch(0o600)
        Path("token").write_text(TOKEN)

    def open(self) -> None:
        for venue in range(VENUES):
            self.delegate(venue)
            for role in ROLES:
                self.launch(role, venue)
        self.launch("pulse", CLERK)

    def delegate(self, venue: int) -> None:
        self.rig.run("delegate", "next-read.key", "--key", f"w{venue}/venue.key")
        Path("next-read.key").replace(f"w{venue}/read.key")

    def books(self, venue: int) -> list[object]:
        return ["--key", f"w{venue}/read.key", "--books", f"w{venue}/books.db"]

    def indexing(self, venue: int) -> list[object]:
        return ["index", *self.books(venue), "--venue", venue, "--accounts", f"openings/venue-{venue}.csv"]

    def launch(self, role: str, venue: int) -> None:
        paying = ["--key", f"w{venue}/venue.key", "--journal", f"w{venue}/gateway.journal"]
        gateway = ["gateway", "--token-file", "token", "--timeout", PATIENCE_S, "--listen"]
        commands: dict[str, list[object]] = {
            "gateway": [*gateway, f"127.0.0.1:{GATEWAY_PORT + venue}", *paying],
            "lookups": [*gateway, f"127.0.0.1:{LOOKUPS_PORT + venue}", *self.books(venue)],
            "index": self.indexing(venue),
        }
        words: list[object] = [sys.executable, "-B", HERE / "office.py", role, venue]
        if role in commands:
            words = [self.rig.program, *commands[role], *maybe_epochs()]
        with open(f"{role}-{venue}.log", "a") as log:
            environment = self.shims[venue].environment()
            process = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, env=environment)
        self.processes[role, venue] = process
        self.rig.children.append(process)

    def relaunch(self, role: str, venue: int, may_lose_journals: bool = False) -> None:
        """Each journal is then lost, rolled back to its last relaunch, or kept."""
        self.processes[role, venue].kill()
        self.processes[role, venue].wait()
        pattern = {"payer": "python-*.journal", "gateway": "gateway.journal"}.get(role)
        for journal in Path(f"w{venue}").glob(pattern) if pattern and may_lose_journals else []:
            old = journal.with_suffix(".old")
            if random.random() < 0.5:
                shutil.copy(journal, old)
            elif old.exists():
                old.replace(journal)
            else:
                journal.unlink()
        self.launch(role, venue)


def execute(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True)
