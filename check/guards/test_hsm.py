"""A key in SoftHSM, in programs that fork or exit while the library's threads use it."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from consortium import until
from gateways import Gateway
from harbour import Harbour

IN_TOKEN = ["--pkcs11", "/usr/lib/softhsm/libsofthsm2.so", "--token", "desk"]
EXITS = """
import asyncio, sys
from tidewater import Client, Genesis, Key, Settle, Venue

number = int(sys.argv[1])
venue = Venue(Client(Genesis.load("genesis.toml")), Key.load("w0/venue.key"), f"{number}.journal")

async def main():
    try:
        cycle = venue.settle(number, [Settle({0: -1, 1: 1})] * 100_000)
        await asyncio.wait_for(cycle, 0.02 + number * 0.002)
    except TimeoutError:
        pass

asyncio.run(main())
"""
FORKS = """
import asyncio, os, signal, sys
from tidewater import Client, Genesis, Key, Settle, Venue

async def pay(number):
    async with Client(Genesis.load("genesis.toml")) as client:
        with Venue(client, Key.load("w0/venue.key"), f"{number}.journal") as venue:
            await venue.settle(number, [Settle({0: -1, 1: 1})])

asyncio.run(pay(2 * int(sys.argv[1])))
if os.fork():
    sys.exit(os.wait()[1] != 0)
signal.alarm(60)
asyncio.run(pay(2 * int(sys.argv[1]) + 1))
"""
# SoftHSM, but that `C_Sign`, the 44th in its list, never returns once the file `hang` exists.
HANGING_MODULE = """
#include <dlfcn.h>
#include <unistd.h>
static long (*sign)(long, void *, long, void *, void *);
static void hang(void) { if (access("hang", F_OK) == 0) for (;;) sleep(1); }
static long sign_later(long a, void *b, long c, void *d, void *e) { hang(); return sign(a, b, c, d, e); }
__attribute__((destructor)) static void unload(void) { hang(); }
long C_GetFunctionList(void ***list) {
    void *module = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    long result = ((long (*)(void ***))dlsym(module, "C_GetFunctionList"))(list);
    if (!sign) sign = (*list)[44];
    (*list)[44] = sign_later;
    return result;
}
"""
HANGS = """
import asyncio, os, sys, time
from tidewater import Batch, Client, Genesis, Key, Noop, TidewaterError, Venue

key = Key.load("w0/venue.key")
with Venue(Client(Genesis.load("genesis.toml")), key, "journal") as venue:
    open("hang", "w").close()
    try:
        asyncio.run(venue.settle(1, [Noop()]))
    except TidewaterError as error:
        print(error.code, flush=True)
    os.remove("hang")
    time.sleep(31)
    Batch.sign(Genesis.load("genesis.toml"), key, [Noop()], first_nonce=0)
    open("hang", "w").close()
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]) + 1 if os.fork() else 7)
"""
SIGNS_AGAIN = """
import os, sys, time
from tidewater import Batch, Genesis, Key, Noop, TidewaterError

def sign(key):
    Batch.sign(Genesis.load("genesis.toml"), key, [Noop()], first_nonce=0)

key = Key.load("w0/venue.key")
open("hang", "w").close()
try:
    sign(key)
except TidewaterError as error:
    print(error.code, flush=True)
os.remove("hang")
if sys.argv[1] == "later":
    time.sleep(31)
    sign(key)
elif os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
else:
    sign(Key.load("w0/venue.key"))
"""
BURST = """
import asyncio
from tidewater import Client, Genesis, Key, Settle, Venue

async def main():
    async with Client(Genesis.load("genesis.toml"), patience_s=15) as client:
        with Venue(client, Key.load("w0/venue.key"), "journal") as venue:
            await venue.settle(300, [Settle({0: -1, 1: 1})])
            await asyncio.gather(*(venue.settle(n, [Settle({0: -1, 1: 1})]) for n in range(300)))

asyncio.run(main())
"""
# While `hang` exists, this one answers CKR_DEVICE_ERROR.
FAILING_MODULE = HANGING_MODULE.replace("{ hang(); return", '{ return access("hang", F_OK) == 0 ? 0x30 :')
# This one passes a health check's trial, and otherwise makes the file `hung` as it begins to hang.
TELLING_MODULE = "#include <fcntl.h>\n#include <string.h>\n" + HANGING_MODULE.replace(
    "{ hang(); return",
    '{ if (!access("hang", F_OK) && strncmp(b, "a trial", 7)) creat("hung", 0600), hang(); return',
)
# Each signature takes two calls.
SLOW_MODULE = HANGING_MODULE.replace("{ hang(); return", "{ usleep(75000); return")
# While `hang` exists, this one has forgotten its sessions, and `C_Login`, the 19th, never returns.
FORGETFUL_MODULE = """
#include <dlfcn.h>
#include <unistd.h>
static long (*sign)(long, void *, long, void *, void *), (*login)(long, long, void *, long);
static long forget(long a, void *b, long c, void *d, void *e) {
    return access("hang", F_OK) ? sign(a, b, c, d, e) : 0xb3;
}
static long hang(long a, long b, void *c, long d) {
    if (access("hang", F_OK) == 0) for (;;) sleep(1);
    return login(a, b, c, d);
}
long C_GetFunctionList(void ***list) {
    void *module = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    long result = ((long (*)(void ***))dlsym(module, "C_GetFunctionList"))(list);
    if (!sign) sign = (*list)[44], login = (*list)[19];
    (*list)[44] = forget, (*list)[19] = hang;
    return result;
}
"""
# A thread that has loaded this one takes its lock again as it ends, as with OpenSSL, but for longer.
LINGERING_MODULE = """
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static void linger(void *unused) { pthread_mutex_lock(&lock); sleep(1); pthread_mutex_unlock(&lock); }
long C_GetFunctionList(void ***list) {
    pthread_key_t key;
    pthread_mutex_lock(&lock);
    pthread_key_create(&key, linger);
    pthread_setspecific(key, &lock);
    pthread_mutex_unlock(&lock);
    dlopen("./hanging.so", RTLD_NOW | RTLD_NODELETE);
    void *module = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    return ((long (*)(void ***))dlsym(module, "C_GetFunctionList"))(list);
}
"""
# While `last-try` exists, `C_GetTokenInfo`, the 7th, has the two flags of a token that is about to lock.
LAST_TRY_MODULE = """
#include <dlfcn.h>
#include <unistd.h>
static long (*describe)(long, long *);
static long warn(long slot, long *info) {
    long result = describe(slot, info);
    if (access("last-try", F_OK) == 0) info[12] |= 0x30000;
    return result;
}
long C_GetFunctionList(void ***list) {
    void *module = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    long result = ((long (*)(void ***))dlsym(module, "C_GetFunctionList"))(list);
    describe = dlsym(module, "C_GetTokenInfo");
    (*list)[7] = warn;
    return result;
}
"""
LOADS_AND_FORKS = """
import os, sys, time
from tidewater import Key

key = Key.load("w0/venue.key")
time.sleep(0.2)
if os.fork():
    sys.exit(os.wait()[1] != 0)
Key.load("w0/venue.key")
"""


@pytest.fixture(autouse=True)
def token(empty: Harbour, monkeypatch: pytest.MonkeyPatch) -> None:
    (empty.home / "tokens").mkdir()
    (empty.home / "hsm.conf").write_text(f"directories.tokendir = {empty.home}/tokens\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(empty.home / "hsm.conf"))
    monkeypatch.setenv("TIDEWATER_PIN", "1234")
    make = "softhsm2-util --init-token --free --label desk --pin 1234 --so-pin 5678"
    subprocess.run(make.split(), check=True, capture_output=True)


def test_keygen_says_that_the_key_is_not_in_the_file(empty: Harbour) -> None:
    advice = empty.words("keygen", "venue", "w0", *IN_TOKEN)
    assert "the token's own backup" in advice
    assert "back it up" not in advice


@pytest.mark.parametrize("program", [EXITS, FORKS], ids=["exits", "forks"])
def test_python_neither_hangs_nor_dies(empty: Harbour, program: str) -> None:
    empty.run("keygen", "venue", "w0", *IN_TOKEN)
    empty.found_from()
    empty.start()
    for number in range(1, 50):
        command = [sys.executable, "-c", program, str(number)]
        assert subprocess.run(command, cwd=empty.home, timeout=120).returncode == 0


def found_with_module(empty: Harbour, source: str) -> None:
    module = empty.home / "hanging.so"
    compiler = ["cc", "-shared", "-fPIC", "-o", str(module), "-x", "c", "-"]
    subprocess.run(compiler, input=source, text=True, check=True)
    empty.run("keygen", "venue", "w0", "--pkcs11", module, "--token", "desk")
    empty.found_from()


def test_a_fork_waits_for_a_thread_that_is_leaving_the_module(empty: Harbour) -> None:
    found_with_module(empty, LINGERING_MODULE)
    assert (
        subprocess.run([sys.executable, "-c", LOADS_AND_FORKS], cwd=empty.home, timeout=120).returncode == 0
    )


def test_a_token_that_hangs_fails_the_call_and_holds_up_no_fork_or_exit(empty: Harbour) -> None:
    found_with_module(empty, HANGING_MODULE)
    ended = subprocess.run([sys.executable, "-c", HANGS], cwd=empty.home, timeout=150, capture_output=True)
    assert (ended.returncode, ended.stdout) == (8, b"signing_failed\n"), ended.stderr


@pytest.mark.parametrize("when", ["later", "in a child"])
def test_a_token_signs_again_after_a_lost_call(empty: Harbour, when: str) -> None:
    found_with_module(empty, FORGETFUL_MODULE if when == "later" else HANGING_MODULE)
    command = [sys.executable, "-c", SIGNS_AGAIN, when]
    ended = subprocess.run(command, cwd=empty.home, timeout=150, capture_output=True)
    assert (ended.returncode, ended.stdout) == (0, b"signing_failed\n"), ended.stderr


def test_a_slow_token_does_not_keep_a_burst_of_cycles_from_being_sent(empty: Harbour) -> None:
    found_with_module(empty, SLOW_MODULE)
    empty.start()
    ended = subprocess.run([sys.executable, "-c", BURST], cwd=empty.home, timeout=250, capture_output=True)
    assert ended.returncode == 0, ended.stderr


@pytest.mark.parametrize("module", [FAILING_MODULE, HANGING_MODULE], ids=["fails", "hangs"])
def test_a_gateway_whose_token_does_not_sign_is_unhealthy(empty: Harbour, module: str) -> None:
    found_with_module(empty, module)
    empty.start()
    gateway = Gateway(empty, "north", "--key", "w0/venue.key", "--journal", "journal")
    gateway.await_health()
    (empty.home / "hang").touch()
    gateway.await_health("signing_failed")
    (empty.home / "hang").unlink()
    if module == FAILING_MODULE:  # The other is given a minute's rest.
        gateway.await_health()


@pytest.mark.parametrize("path", ["/cycles/2", "/trades/2/draft?cosigners=1:1"])
def test_a_token_that_hangs_holds_up_only_the_request_that_needs_it(empty: Harbour, path: str) -> None:
    found_with_module(empty, TELLING_MODULE)
    empty.start()
    flags = ["--key", "w0/venue.key", "--journal", "journal"]
    gateway = Gateway(empty, "north", *flags, env=os.environ | {"TOKIO_WORKER_THREADS": "1"})
    pay = {"settle": [[0, -1], [1, 1]]}
    gateway.ok("PUT", "/cycles/1", pay)
    (empty.home / "hang").touch()
    with ThreadPoolExecutor(1) as pool:
        call = ("PUT", path, pay) if "draft" in path else ("DELETE", path)
        signing = pool.submit(gateway.call, *call)
        until("the token hangs", (empty.home / "hung").exists)
        assert gateway.ok("GET", "/cycles/1")["state"] == "committed"
        gateway.process.terminate()
        assert gateway.process.wait() == 0
        # It was still waiting for the token when the gateway stopped.
        assert isinstance(signing.exception(), ConnectionError)


def test_a_gateway_tries_a_wrong_pin_once_and_stays_up_to_say_so(empty: Harbour) -> None:
    empty.run("keygen", "venue", "w0", *IN_TOKEN)
    empty.found_from()
    flags = ["--key", "w0/venue.key", "--journal", "journal"]
    gateway = Gateway(empty, "north", *flags, env=os.environ | {"TIDEWATER_PIN": "4321"})
    gateway.token_file.write_text("any token at all")
    status, answer = gateway.call("GET", "/health")
    assert (status, answer["error"]["code"]) == (503, "signing_failed")
    assert "refused the PIN" in answer["error"]["message"]
    gateway.process.terminate()
    assert gateway.process.wait() == 0


def test_no_program_uses_a_tokens_last_try(empty: Harbour) -> None:
    found_with_module(empty, LAST_TRY_MODULE)
    (empty.home / "last-try").touch()
    assert "would lock the token" in empty.words("account", 0, "--key", "w0/venue.key")


def test_a_gateway_finds_its_token_again(empty: Harbour) -> None:
    empty.run("keygen", "venue", "w0", *IN_TOKEN)
    empty.found_from()
    empty.start()
    gateway = Gateway(empty, "north", "--key", "w0/venue.key", "--journal", "journal")
    gateway.await_health()
    (empty.home / "tokens").rename(empty.home / "away")
    gateway.await_health("signing_failed")
    (empty.home / "away").rename(empty.home / "tokens")
    gateway.await_health()
    gateway.ok("PUT", "/cycles/1", {"noop": {}})
