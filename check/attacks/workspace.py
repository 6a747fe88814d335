"""A folder in which a test runs the `tidewater` on the PATH, as a venue's staff would."""

import json
import os
import shlex
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from tidewater import Genesis, Key

# Only a hang takes this long. No test depends on being quick.
HANG_S = 300


def venue(number: int) -> str:
    """The options with which a venue of the local network signs."""
    return f"--key net/venues/venue-{number}.key --journal venue-{number}.journal"


class Workspace(ExitStack):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder

    def write(self, name: str, text: str) -> Path:
        path = self.folder / name
        path.write_text(text)
        return path

    def attempt(self, line: str) -> subprocess.CompletedProcess[str]:
        """Runs `tidewater LINE`, which may fail. pytest shows the transcript of a failed test."""
        command = ["tidewater", *shlex.split(line)]
        done = subprocess.run(command, cwd=self.folder, text=True, capture_output=True, timeout=HANG_S)
        print(f"$ tidewater {line}\n{done.stdout}{done.stderr}[exit {done.returncode}]")
        return done

    def run(self, line: str) -> str:
        """Runs `tidewater LINE`, which must succeed, and returns its standard output."""
        done = self.attempt(line)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def json(self, line: str) -> Any:
        """The report of `tidewater LINE --json`, which must succeed."""
        return json.loads(self.run(f"{line} --json").splitlines()[-1])

    def error_code(self, line: str) -> str:
        """The code with which `tidewater LINE --json` fails, as it must."""
        done = self.attempt(f"{line} --json")
        assert done.returncode != 0, f"it succeeded: {done.stdout}"
        return json.loads(done.stdout.splitlines()[-1])["error"]["code"]

    def start(self, *command: str | Path, until_exists: str) -> subprocess.Popen[bytes]:
        """Starts a program, and returns once it has made a file."""
        process = self.enter_context(subprocess.Popen(command, cwd=self.folder))
        self.callback(process.terminate)
        while not (self.folder / until_exists).exists():
            assert process.poll() is None, f"{command} ended before it made {until_exists}"
            time.sleep(0.05)
        return process

    def start_network(self, ledger: str | None = None, validators: int = 4, has_past: bool = False) -> None:
        """Starts a chain in `net/`, and puts its `genesis.toml` where commands look for it.

        `ledger` is the text of a ledger file. By default, venue n keeps the accounts from 2000n on.
        """
        options = ["--validators", str(validators), "--dir", "net"]
        options += ["--past"] * (has_past or "WITH_A_PAST" in os.environ)
        if ledger:
            options += ["--ledger", self.write("ledger.toml", ledger).name]
        self.callback(shutil.rmtree, self.folder / "net", ignore_errors=True)
        self.start("tidewater", "localnet", *options, until_exists="net/localnet.json")
        shutil.copy(self.folder / "net/genesis.toml", self.folder)

    def genesis(self, name: str = "genesis.toml") -> Genesis:
        return Genesis.load(self.folder / name)

    def key(self, number: int) -> Key:
        return Key.load(self.folder / f"net/venues/venue-{number}.key")
