"""What a venue is told of its own key and clock, on a real chain."""

import asyncio
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from tidewater import Client, Genesis, InvalidError, Key, Noop, NotAdmittedError, UnansweredError, Venue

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
FAST_CLOCK = UNSET_CLOCK.replace(
    "return real(clock == CLOCK_REALTIME ? CLOCK_MONOTONIC : clock, time);",
    "int result = real(clock, time); time->tv_sec += clock == CLOCK_REALTIME ? 3600 : 0; return result;",
)


def test_a_new_key_waits_out_an_outage_and_the_old_one_is_refused(chain: Harbour) -> None:
    chain.run("keygen", "venue", "new")
    orders = chain.write_lines("orders", [{"rekey": 1, "files": ["new/venue.toml"]}])
    chain.drain()
    chain.migrate("--key", "chair/councillor.key", "--orders", orders)
    cycle = chain.write_lines("cycle", [{"noop": {}}])
    submit = ["submit", cycle, "--key", "new/venue.key", "--journal", "journal", "--id", 1]
    waiting = chain.spawn(*submit)
    assert chain.refusal(*submit, "--timeout", 1) == "unanswered"
    genesis, key = Genesis.load(chain.home / "genesis.toml"), Key.load(chain.home / "new/venue.key")
    with pytest.raises(UnansweredError):
        Client(genesis, key=key, patience_s=1)
    with ThreadPoolExecutor() as threads:
        opening = threads.submit(Venue, Client(genesis), key, chain.home / "library.journal")
        chain.start()
        with opening.result() as venue:
            asyncio.run(venue.settle(3, [Noop()]))
    with pytest.raises(InvalidError):
        Client(genesis, key=Key(bytes(32)))
    assert json.loads(waiting.communicate()[0])["run"] == "new"
    assert chain.refusal("submit", cycle, *chain.desk(1, 2)) == "bad_credential"


def give_commands_a_clock(source: str, chain: Harbour, monkeypatch: pytest.MonkeyPatch) -> None:
    library = chain.home / "clock.so"
    build = ["cc", "-shared", "-fPIC", "-o", str(library), "-xc", "-"]
    subprocess.run(build, input=source, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))


def test_a_venue_whose_clock_reads_1970_settles(chain: Harbour, monkeypatch: pytest.MonkeyPatch) -> None:
    give_commands_a_clock(UNSET_CLOCK, chain, monkeypatch)
    assert chain.outcomes(0, [{"noop": {}}]) == ["ok"]


def test_a_fast_clock_pays_by_name_and_finds_what_is_paid(
    chain: Harbour, monkeypatch: pytest.MonkeyPatch
) -> None:
    [payee] = chain.outcomes(0, [{"open": {"asset": 0}}])
    chain.await_rounds(10)
    (chain.home / "names.csv").write_text(f"account,id,asset\n0,A,USD\n{payee['opened']},B,USD\n")
    give_commands_a_clock(FAST_CLOCK, chain, monkeypatch)
    payment = [{"settle": [["A/USD", "-1"], ["B/USD", "1"]]}]
    assert chain.outcomes(0, payment, "--directory", "names.csv") == ["ok"]
    assert chain.run("paid", "--key", "w0/venue.key", "--journal", "new", "--id", 1)["state"] == "committed"


def test_a_client_that_may_only_read_is_told_so_when_it_settles(chain: Harbour) -> None:
    chain.run("delegate", "clerk.key", "--key", "w0/venue.key")

    async def settle() -> None:
        genesis, clerk = Genesis.load(chain.home / "genesis.toml"), Key.load(chain.home / "clerk.key")
        async with Client(genesis, key=clerk) as client:
            with Venue(client, Key.load(chain.home / "w0/venue.key"), chain.home / "journal") as venue:
                await venue.settle(1, [Noop()])

    with pytest.raises(NotAdmittedError):
        asyncio.run(settle())
