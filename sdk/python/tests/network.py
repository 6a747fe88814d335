"""A real network of validator processes, and a man in the middle who can make any of them lie."""

import asyncio
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import httpx
from anyio.from_thread import start_blocking_portal
from proxy import standing_in

from tidewater import Genesis, Key

PROGRAM = os.environ.get("TIDEWATER", "tidewater")
# The program of the first release, which `.ci/released` builds.
RELEASED = Path(os.environ.get("RELEASES", Path(__file__).parents[3] / "target/released"), "9/tidewater")
OPENING_BALANCE = 1_000_000


class Network:
    def __init__(self, folder: Path) -> None:
        self.description = json.loads((folder / "localnet.json").read_text())
        self.genesis_file = folder / "genesis.toml"
        self.genesis = Genesis.load(self.genesis_file)
        self.key_files = [Path(venue["key_file"]) for venue in self.description["venues"]]
        self.keys = [Key.load(file) for file in self.key_files]


@contextmanager
def localnet(folder: Path, *options: str | Path, program: str | Path = PROGRAM) -> Iterator[Network]:
    """With `--past` it has a past, as a new test's chain should. `.ci/past` gives one to all."""
    past = ["--past"] * ("WITH_A_PAST" in os.environ and program == PROGRAM and "--past" not in options)
    command = [program, "localnet", "--validators", "4", "--dir", folder, *options, *past]
    with subprocess.Popen(command) as process:
        try:
            while not (folder / "localnet.json").exists():
                assert process.poll() is None, "the network did not start"
                time.sleep(0.05)
            yield Network(folder)
        finally:
            process.terminate()


@dataclass
class Request:
    genesis: Genesis
    api: str
    path: str
    body: bytes

    def forward(self, path: str | None = None) -> bytes:
        """What the real validator says to this request, or to another."""
        return httpx.request(
            "POST" if self.body else "GET",
            self.api + (path or self.path),
            content=self.body,
            headers={"Accept": "application/octet-stream", "Content-Type": "application/octet-stream"},
            timeout=60,
            trust_env=False,
            verify=False,  # There is no TLS here, and loading its roots is slow.
        ).content


# A response's body, or the status of a refusal, or both.
Doctor = Callable[[Request], bytes | int | tuple[int, bytes]]


@contextmanager
def intercepted(network: Network, doctor: Doctor) -> Iterator[Path]:
    """A genesis file of the same chain, in which every validator's API is answered by `doctor`.

    Each request has a thread of its own, so a doctor may block.
    """

    async def answer(number: int, path: str, body: bytes) -> tuple[int, bytes]:
        if path == "/health":  # A liar looks healthy, so that it is asked, and spends no lie on a check.
            return 200, b"{}"
        request = Request(network.genesis, network.genesis.apis[number], path, body)
        # Nor does it spend one on what a client does by the way: showing a header, and asking for hand-overs.
        treat = Request.forward if path.startswith(("/v1/witness", "/v1/epochs")) else doctor
        given = await asyncio.wrap_future(threads.submit(treat, request))
        return given if isinstance(given, tuple) else (given, b"") if isinstance(given, int) else (200, given)

    file, threads = network.genesis_file.with_name("intercepted.toml"), ThreadPoolExecutor(1000)
    try:
        with (
            start_blocking_portal() as portal,
            portal.wrap_async_context_manager(standing_in(network.genesis_file, file, answer)),
        ):
            yield file
    finally:
        threads.shutdown(wait=False)
