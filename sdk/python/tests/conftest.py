import ctypes
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from network import Network, localnet


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with localnet(tmp_path / "net") as network:
        yield network
    shutil.rmtree(tmp_path / "net")


MOVABLE_CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
long ahead_s, passed_s;
int clock_gettime(clockid_t clock, struct timespec *time) {
    int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += ahead_s;
    if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) time->tv_sec += passed_s;
    return result;
}
"""


@pytest.fixture
def set_clock() -> Callable[[int], None]:
    """Puts this process's clock so many seconds ahead, for Rust as for Python."""

    def put_ahead(seconds: int) -> None:
        ctypes.c_long.in_dll(ctypes.CDLL(os.environ["MOVABLE_CLOCK"]), "ahead_s").value = seconds

    return put_ahead


@pytest.fixture
def pass_time(set_clock: Callable[[int], None]) -> Callable[[int], None]:
    """Moves the monotonic clock too, as if so many seconds had gone by."""

    def let_pass(seconds: int) -> None:
        ctypes.c_long.in_dll(ctypes.CDLL(os.environ["MOVABLE_CLOCK"]), "passed_s").value += seconds

    return let_pass


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool | None:
    """Runs a test that sets the clock in a process of its own, into which that clock has been loaded."""
    if "set_clock" not in pyfuncitem.fixturenames or "MOVABLE_CLOCK" in os.environ:
        return None
    with TemporaryDirectory() as folder:
        library = f"{folder}/clock.so"
        compiler = ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"]
        subprocess.run(compiler, input=MOVABLE_CLOCK, text=True, check=True)
        subprocess.run(
            [sys.executable, "-m", "pytest", "--quiet", f"--basetemp={folder}/test", pyfuncitem.nodeid],
            cwd=pyfuncitem.config.rootpath,
            env=os.environ | {"LD_PRELOAD": library, "MOVABLE_CLOCK": library},
            check=True,
        )
    return True
