"""The package is a good guest: of threads, of Ctrl-C, of a fork, and of the interpreter's exit."""

import asyncio
import os
import signal
import subprocess
import sys
import textwrap
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from keeper import unlucky_client
from network import OPENING_BALANCE, Network

from tidewater import Client, InvalidError, JournalError, Receipt, Settle, TidewaterError, Venue

PAYMENT = Settle({0: -1, 1: 1})
HANG_S = 120
PRELUDE = """
import asyncio, gc, os, sys, threading, time
from tidewater import *
genesis, key, PAYMENT = Genesis.load("genesis.toml"), Key.load("venues/venue-0.key"), Settle({0: -1, 1: 1})
client = Client(genesis, patience_s=1000)
venue = Venue(client, key, "journal")
"""


@contextmanager
def program(network: Network, text: str) -> Iterator["subprocess.Popen[str]"]:
    command = [sys.executable, "-u", "-c", PRELUDE + textwrap.dedent(text)]
    pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, cwd=network.genesis_file.parent, text=True, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def stalled(network: Network) -> Iterator[None]:
    pids = [validator["pid"] for validator in network.description["validators"][:2]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_ctrl_c_ends_a_wait_during_which_other_threads_run_and_the_id_is_then_paid_once(
    network: Network,
) -> None:
    waiting = """
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background jobs ignore it.
        def speak():
            while not asyncio.run(venue.unfinished()):
                pass
            print("waiting")
        threading.Thread(target=speak).start()
        with venue:
            asyncio.run(venue.settle(1, [PAYMENT]))
    """
    with stalled(network), program(network, waiting) as process:
        assert process.stdout
        assert process.stdout.readline() == "waiting\n"
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=HANG_S)[1].endswith("KeyboardInterrupt\n")
    again = "asyncio.run(venue.resume(1)); print(asyncio.run(client.account(1)).account.balance)"
    with program(network, again) as process:
        assert process.communicate(timeout=HANG_S) == (f"{OPENING_BALANCE + 1}\n", "")


def test_threads_with_loops_of_their_own_share_a_venue(network: Network, tmp_path: Path) -> None:
    client = Client(network.genesis)

    async def settle_all() -> list[list[Receipt]]:
        return await asyncio.gather(*(venue.settle(number, [PAYMENT]) for number in range(20)))

    with Venue(client, network.keys[0], tmp_path / "journal") as venue, ThreadPoolExecutor(8) as threads:
        first, *others = threads.map(lambda _: asyncio.run(settle_all()), range(8))
    assert others == [first] * 7
    account = asyncio.run(client.account(1)).account
    assert account
    assert account.balance == OPENING_BALANCE + 20


def test_a_forked_child_is_refused_its_parents_venue_and_makes_its_own(network: Network) -> None:
    """The parent is busy at each fork, and its journal stays locked whatever a child drops."""
    forking = """
        def code_of(job):
            try:
                job()
            except TidewaterError as error:
                return error.code

        async def busy():
            while True:
                await asyncio.gather(*(client.account(n, at_least=0) for n in range(8)))

        asyncio.run(venue.settle(0, [PAYMENT]))
        threading.Thread(target=asyncio.run, args=[busy()], daemon=True).start()
        for number in range(1, 11):
            if not (child := os.fork()):
                assert code_of(lambda: asyncio.run(venue.settle(99, [PAYMENT]))) == "other_process"
                assert code_of(lambda: asyncio.run(client.latest())) == "other_process"
                venue.close()
                del venue, client
                gc.collect()
                asyncio.run(Venue(Client(genesis), key, f"journal-{number}").settle(number, [PAYMENT]))
                sys.exit()
            assert os.waitpid(child, 0)[1] == 0
            assert code_of(lambda: Venue(client, key, "journal")) == "journal_busy"
        asyncio.run(venue.settle(11, [PAYMENT]))
        print(asyncio.run(client.account(1)).account.balance)
    """
    with program(network, forking) as process:
        output, errors = process.communicate(timeout=HANG_S)
    assert (process.returncode, output) == (0, f"{OPENING_BALANCE + 12}\n"), errors


def test_the_interpreter_exits_cleanly_in_the_midst_of_calls(network: Network) -> None:
    """Nothing is closed. Its threads are waiting, signing with the lock released, and taking results."""
    exiting = """
        async def read():
            while True:
                await asyncio.gather(*(client.account(n, at_least=0) for n in range(8)))

        async def follow():
            async for _ in client.statement(0):
                pass

        def sign():
            while True:
                Sender(client, key).sign([PAYMENT] * 5000, first_nonce=0)

        for job in read(), follow(), venue.settle(os.getpid(), [PAYMENT] * 2000):
            threading.Thread(target=asyncio.run, args=[job], daemon=True).start()
        threading.Thread(target=sign, daemon=True).start()
        time.sleep({})
    """
    for step in range(20):
        with program(network, exiting.format(0.01 * step)) as process:
            errors = process.communicate(timeout=HANG_S)[1]
        assert process.returncode == 0, errors


@pytest.mark.anyio
async def test_closing_a_venue_ends_its_calls_and_frees_its_journal_at_once(
    network: Network, tmp_path: Path
) -> None:
    async with unlucky_client(network.genesis_file) as (_, client):
        for number in range(50):
            with Venue(client, network.keys[0], tmp_path / "journal") as venue:
                with pytest.raises(JournalError, match="another program has it open"):
                    Venue(client, network.keys[0], tmp_path / "journal")
                call = asyncio.create_task(venue.settle(number, [PAYMENT] * 2000))
                await asyncio.sleep(0.0002 * number)
            with pytest.raises(TidewaterError, match="has been closed"):
                await call
    with pytest.raises(TidewaterError, match="has been closed"):
        await client.latest()


@pytest.mark.anyio
async def test_many_calls_at_once_need_no_descriptor_each(network: Network, tmp_path: Path) -> None:
    async with Client(network.genesis) as client:
        with Venue(client, network.keys[0], tmp_path / "journal") as venue:
            await venue.settle(0, [PAYMENT])
            before = len(os.listdir("/dev/fd"))
            calls = [asyncio.create_task(venue.settle(number, [PAYMENT])) for number in range(1, 301)]
            await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
            assert len(os.listdir("/dev/fd")) < before + 30
            assert [len(receipts) for receipts in await asyncio.gather(*calls)] == [1] * 300


@pytest.mark.anyio
async def test_a_bad_argument_is_an_invalid_error(network: Network, tmp_path: Path) -> None:
    bad: Any
    async with Client(network.genesis) as client:
        for bad in -1, 2**64, 1.5, "7", None:
            for call in client.account, client.nonces, lambda it: client.lookup(0, it):
                with pytest.raises(InvalidError):
                    await call(bad)
        with pytest.raises(InvalidError, match="venue 9 is not in the genesis"):
            await anext(client.statement(9))
        for bad in -1, float("nan"), "7":
            with pytest.raises(InvalidError, match="seconds"):
                Client(network.genesis, patience_s=bad)
        with Venue(client, network.keys[0], tmp_path / "journal", lifetime_s=float("inf")) as venue:
            with pytest.raises(InvalidError, match="transaction 9000 of the cycle"):
                await venue.settle(1, [*[PAYMENT] * 9000, {"sweep": {"from": 1}}])
            with pytest.raises(InvalidError, match="1,048,576"):
                await venue.settle(1, [PAYMENT] * (2**20 + 1))
            assert await venue.unfinished() == []
