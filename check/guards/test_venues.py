"""What a venue is told of its own key and clock, on a real chain."""

import asyncio
import json
import subprocess

import pytest
from tidewater import Client, Genesis, Key, Noop, NotAdmittedError, Venue

from harbour import Harbour

UNSET_CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
    return real(clock == CLOCK_REALTIME ? CLOCK_MONOTONIC : clock, time);
}
"""


def test_a_new_key_waits_out_an_outage_and_the_old_one_is_refused(chain: Harbour) -> None:
    chain.run("keygen", "venue", "new")
    orders = chain.write_lines("orders", [{"rekey": 1, "files": ["new/venue.toml"]}])
    chain.drain()
    chain.migrate("--key", "chair/councillor.key", "--orders", orders)
    cycle = chain.write_lines("cycle", [{"noop": {}}])
    submit = ["submit", cycle, "--key", "new/venue.key", "--journal", "journal", "--id", 1]
    waiting = chain.spawn(*submit)
    assert chain.refusal(*submit, "--timeout", 1) == "unanswered"
    chain.start()
    assert json.loads(waiting.communicate()[0])["run"] == "new"
    assert chain.refusal("submit", cycle, *chain.desk(1, 2)) == "bad_credential"


def test_a_venue_whose_clock_reads_1970_settles(chain: Harbour, monkeypatch: pytest.MonkeyPatch) -> None:
    library = chain.home / "clock.so"
    build = ["cc", "-shared", "-fPIC", "-o", str(library), "-xc", "-"]
    subprocess.run(build, input=UNSET_CLOCK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    assert chain.outcomes(0, [{"noop": {}}]) == ["ok"]


def test_a_client_that_may_only_read_is_told_so_when_it_settles(chain: Harbour) -> None:
    chain.run("delegate", "clerk.key", "--key", "w0/venue.key")

    async def settle() -> None:
        genesis, clerk = Genesis.load(chain.home / "genesis.toml"), Key.load(chain.home / "clerk.key")
        async with Client(genesis, key=clerk) as client:
            with Venue(client, Key.load(chain.home / "w0/venue.key"), chain.home / "journal") as venue:
                await venue.settle(1, [Noop()])

    with pytest.raises(NotAdmittedError):
        asyncio.run(settle())
