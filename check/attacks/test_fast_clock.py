"""A venue's clock is fast in ways that its monotonic clock bears out, and its journal is then lost.

At 34ef07c a venue carried a certified time forward by that clock, so its batch outlived the recovery. Rust
has this test in `crates/node/tests/api/journal.rs`.
"""

import asyncio
import subprocess
import sys
import time

import pytest
from tidewater import Client, UnansweredError

from test_hard_recoveries import Unlucky, payment
from test_standby import Desk
from workspace import Workspace

pytestmark = pytest.mark.anyio
FAST_S = 60
FAST_WHILE_A_FILE_EXISTS = f"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {{
    int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && access(FILE_NAME, F_OK) == 0) time->tv_sec += {FAST_S};
    return result;
}}
"""


def put_ahead(patch: pytest.MonkeyPatch, clock: str) -> None:
    true_ns = getattr(time, clock)
    patch.setattr(time, clock, lambda: true_ns() + FAST_S * 10**9)


async def paid_after_a_recovery(desk: Desk, unlucky: Unlucky) -> int:
    await desk.recover("new")
    assert await desk.pay("new", "rent", 100) is None
    await desk.client.submit(unlucky.kept)
    return await desk.paid()


async def test_a_clock_that_was_slewed(net: Workspace, monkeypatch: pytest.MonkeyPatch) -> None:
    """Slewing towards a false time server moves both clocks. At one part in 12, this takes 12 minutes."""
    async with Client(net.genesis()) as client, Unlucky(net.genesis()) as unlucky:
        desk = Desk(net, client, 1)
        await desk.pay("lost", "before", 1)
        with desk.open("lost", unlucky) as venue, monkeypatch.context() as patch:
            await venue.check_journal()
            put_ahead(patch, "time_ns")
            put_ahead(patch, "monotonic_ns")
            await unlucky.latest_nonces(1)
            for name, amount in ("other", 10), ("rent", 100):
                with pytest.raises(UnansweredError):
                    await venue.settle(name, [payment(1, amount)])
        assert await paid_after_a_recovery(desk, unlucky) == 101


@pytest.mark.skipif(sys.platform != "linux", reason="it moves the validators' clocks with LD_PRELOAD")
async def test_a_clock_that_is_put_right_later_than_the_validators(
    workspace: Workspace, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Every clock is a minute fast for a moment. The chain's time then stands still until it is true."""
    library, fast = workspace.folder / "fast.so", workspace.folder / "fast"
    source = workspace.write("fast.c", FAST_WHILE_A_FILE_EXISTS)
    build = ["cc", "-shared", "-fPIC", f'-DFILE_NAME="{fast}"', "-o", library, source]
    await asyncio.to_thread(subprocess.run, build, check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        workspace.start_network()

    async with Client(workspace.genesis()) as client, Unlucky(workspace.genesis()) as unlucky:
        desk = Desk(workspace, client, 1)
        await desk.pay("lost", "before", 1)
        with desk.open("lost", unlucky) as venue, monkeypatch.context() as patch:
            await venue.check_journal()
            fast.touch()
            put_ahead(patch, "time_ns")
            await unlucky.latest()
            fast.unlink()
            await asyncio.sleep(FAST_S / 2)
            await unlucky.latest_nonces(1)
            for name, amount in ("other", 10), ("rent", 100):
                with pytest.raises(UnansweredError):
                    await venue.settle(name, [payment(1, amount)])
        assert await paid_after_a_recovery(desk, unlucky) == 101
