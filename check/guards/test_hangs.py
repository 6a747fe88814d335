"""Whatever else hangs, a gateway with one CPU answers, keeps its timeouts, and stops when told to."""

import os
import resource
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from consortium import PATIENCE_S, until
from gateways import Gateway
from harbour import TWO_ASSETS, Harbour
from test_health import faulty_disk

PAY = {"settle": [[0, -1], [1, 1]]}
NAMED = b'{"settle": [["Ash", "-0.01"], ["Elm", "0.01"]]}'
NORTH = ["--key", "w0/venue.key", "--journal", "north"]
ONE_WORKER = {"TOKIO_WORKER_THREADS": "1"}


def test_a_burst_of_named_cycles_waits_for_the_chain_without_a_thread_each(empty: Harbour) -> None:
    chain, count = empty, 600
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    chain.set_up(chain.assemble(TWO_ASSETS, "--private"), "--accounts", "openings/accounts.csv")
    (chain.home / "names").write_text("account,id,asset\n0,Ash,USD\n1,Elm,USD\n")
    gateway = Gateway(chain, "north", *NORTH, "--directory", "names", env=os.environ | ONE_WORKER)
    token = gateway.token_file.read_text().strip()

    def burst() -> list[socket.socket]:
        links = [socket.create_connection(("127.0.0.1", gateway.port), PATIENCE_S) for _ in range(count)]
        for number, link in enumerate(links):
            head = f"PUT /cycles/{number} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {token}\r\n"
            link.sendall(f"{head}Content-Length: {len(NAMED)}\r\n\r\n".encode() + NAMED)
        return links

    # No validator runs yet, so every request waits to learn its accounts' assets.
    waiting = burst()
    assert gateway.call("GET", "/health")[0] == 503
    assert len(os.listdir(f"/proc/{gateway.process.pid}/task")) < 100
    chain.start()
    for number, link in enumerate(waiting):
        with link:
            status = link.recv(12)[9:]
        if status != b"200":
            assert status.startswith(b"5")
            gateway.ok("PUT", f"/cycles/{number}", {"settle": [["Ash", "-0.01"], ["Elm", "0.01"]]})
    assert gateway.ok("GET", "/accounts/1")["account"]["balance"] == str(1000 + count)


def test_a_journal_on_a_frozen_disk_ends_each_call_and_holds_up_no_stop(
    chain: Harbour, monkeypatch: pytest.MonkeyPatch
) -> None:
    chain.outcomes(0, [PAY])
    monkeypatch.setenv("LD_PRELOAD", faulty_disk(chain))
    gateway = Gateway(chain, "north", *NORTH, "--timeout", 1, env=os.environ | ONE_WORKER)
    until("it pays", lambda: gateway.call("PUT", "/cycles/5", PAY)[0] == 200)
    (chain.home / "frozen").touch()
    gateway.await_health("bad_journal")
    calls = [("PUT", "/cycles/6", PAY), ("GET", "/cycles/5"), ("DELETE", "/cycles/7"), ("GET", "/cycles")]
    with ThreadPoolExecutor() as pool:
        assert set(pool.map(lambda call: gateway.refusal(*call), calls)) == {(504, "unanswered")}
    gateway.process.terminate()
    assert gateway.process.wait(PATIENCE_S) == 0


CLOSES_ON_A_FROZEN_DISK = """
import asyncio, os
from tidewater import Client, Genesis, Key, Noop, TidewaterError, Venue

async def main():
    venue = Venue(Client(Genesis.load("genesis.toml"), patience_s=1), Key.load("w0/venue.key"), "journal")
    open("frozen", "w").close()
    paying = asyncio.create_task(venue.settle(1, [Noop()]))
    size = os.path.getsize("journal")
    while os.path.getsize("journal") == size:
        if paying.done():
            paying = asyncio.create_task(venue.settle(1, [Noop()]))
        await asyncio.sleep(0.05)
    for call in venue.unfinished(), asyncio.to_thread(venue.close):
        try:
            await call
        except TidewaterError as error:
            print(error.code, flush=True)
    os._exit(0)

asyncio.run(main())
"""


def test_pythons_unfinished_and_close_end_on_a_frozen_disk(chain: Harbour) -> None:
    command = [sys.executable, "-c", CLOSES_ON_A_FROZEN_DISK]
    env = os.environ | {"LD_PRELOAD": faulty_disk(chain)}
    said = subprocess.check_output(command, cwd=chain.home, env=env, timeout=PATIENCE_S)
    assert said.split() == [b"unanswered"] * 2
