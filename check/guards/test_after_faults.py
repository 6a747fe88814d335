"""Nets, reads and exports after an interruption, a thin uplink or a theft."""

import asyncio
import io
import json
import shutil
import socket
import subprocess
import threading
import time
import urllib.request
from contextlib import closing, suppress

import pytest
from tidewater import Client, Genesis, Key, Noop, Sender, Settle, Venue

from consortium import until
from harbour import ASSETS, LEDGER, Harbour

BINARY = "application/octet-stream"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def number(stream: io.BytesIO) -> int:
    [byte] = stream.read(1)
    return byte if byte < 128 else byte - 128 + (number(stream) << 7)


def first_signing(journal: bytes) -> list[bytes]:
    entry = io.BytesIO(journal[66 + 8 :])
    _id, _event, count = (number(entry) for _ in range(3))
    return [entry.read(number(entry)) for _ in range(count)]


@pytest.mark.parametrize("journal", ["journal-0", "standby"])
def test_a_net_whose_second_part_was_paid_first_is_finished_without_the_flag(
    empty: Harbour, journal: str
) -> None:
    empty.found_from()
    trades = [{"settle": [[n % 2, -1], [1 - n % 2, 1]], "ref": f"{n:064}"} for n in range(9000)]
    submit = "submit", empty.write_lines("net", trades), "--net", "--unordered", *empty.desk(0)
    # These are the batches that an earlier release signs for `--net --in-parts`.
    parts = empty.write_lines("parts", [{"net": trades[at : at + 3670]} for at in range(0, 9000, 3670)])
    signed = empty.home / "journal-0"
    for timeout in (1, 4, 16):  # On a busy machine the call can time out before it has signed.
        empty.attempt("submit", parts, "--unordered", *empty.desk(0), "--timeout", timeout)
        if signed.exists() and signed.stat().st_size > 64 * len(trades):
            break
    repeat = [journal if word == "journal-0" else word for word in submit]
    if journal == "standby":  # It signs the net whole.
        empty.attempt(*repeat, "--timeout", 1)
    empty.start()
    second = first_signing(signed.read_bytes())[1]
    url = json.loads(empty.spawn("proxy", 0, "--key", "w0/venue.key").stdout.readline())["url"]
    size = len(second)  # It takes three bytes, after the list's own length.
    frame = bytes([1, size & 127 | 128, size >> 7 & 127 | 128, size >> 14]) + second
    post = urllib.request.Request(f"{url}v1/batches?wait_ms=10000", frame, {"Content-Type": BINARY})
    OPENER.open(post).read()
    assert "error" not in empty.attempt(*repeat, "--timeout", 10 if journal == "journal-0" else 30)


def test_a_stray_batch_has_no_part_of_a_whole_net_paid(chain: Harbour) -> None:
    async def stray() -> None:
        async with Client(Genesis.load(chain.home / "genesis.toml")) as client:
            sender = Sender(client, Key.load(chain.home / "w0/venue.key"))
            await sender.settle(sender.sign([Noop()], first_nonce=(3 << 20) + 1))

    asyncio.run(stray())
    trades = [{"settle": [[0, -1], [1, 1]], "ref": f"{n:064}"} for n in range(9000)]
    assert chain.refusal("submit", chain.write_lines("net", trades), "--net", *chain.desk(0, 3)) == "stranded"
    assert chain.run("account", 1, "--key", "w0/venue.key")["account"]["balance"] == "1000"


def page_height(chain: Harbour, v: int) -> int | None:
    url = f"http://{chain.operator(v)}/v1/accounts/1?as=page"
    with suppress(OSError):
        header = io.BytesIO(OPENER.open(urllib.request.Request(url, headers={"Accept": BINARY})).read())
        for numbers, fixed_bytes in (4, 32), (1, 40):
            for _ in range(numbers):
                number(header)
            header.read(fixed_bytes)
        return number(header)
    return None


def test_a_read_of_a_page_never_goes_back(chain: Harbour) -> None:
    data, backup = chain.home / "v3/data", chain.home / "backup"
    chain.await_rounds(20)
    chain.kill([3])
    shutil.copytree(data, backup)
    chain.start([3])
    chain.await_rounds(20)
    before = until("it serves a page", lambda: page_height(chain, 3))
    chain.kill()
    shutil.rmtree(data)
    backup.rename(data)
    chain.children.append(
        subprocess.Popen([chain.program, "node", "--config", "v3/config.toml"], cwd=chain.home)
    )
    chain.status(3)
    assert (page_height(chain, 3) or before) >= before


def test_a_thiefs_scattered_ids_stop_no_export(chain: Harbour) -> None:
    async def steal() -> None:
        async with Client(Genesis.load(chain.home / "genesis.toml")) as client:
            with Venue(client, Key.load(chain.home / "w1/venue.key"), chain.home / "thief") as thief:
                payment = [Settle({100: -1, 101: 1})]
                await asyncio.gather(*(thief.settle(10**9 + 2 * n, payment) for n in range(4095)))

    asyncio.run(steal())
    shutil.rmtree(chain.home / "w1")
    chain.run("keygen", "venue", "w1")
    chain.hand_over("--orders", chain.write_lines("changes", [{"rekey": 1, "files": ["w1/venue.toml"]}]))
    chain.run("export-accounts", "scattered", "--validator", 0, "--key", "w0/venue.key")
    assert (chain.home / "scattered").read_text().count("\n,,1,") >= 4095
    chain.run("withdraw", *chain.desk(1, 10**9), "--through", 10**9 + 8190)
    for own in 10, 20:
        chain.run("submit", chain.write_lines("cycle", [{"noop": {}}]), *chain.desk(1, own))
    assert "error" not in chain.attempt("export-accounts", "out", "--validator", 0, "--key", "w0/venue.key")


def test_a_replaced_key_works_on_no_successor(chain: Harbour) -> None:
    chain.outcomes(0, [{"mandate": {"account": 0, "venue": 1, "allow": True}}])
    chain.decree([{"suspend": {"venue": 1, "pledgees": "block"}}])
    chain.run("keygen", "venue", "new")
    chain.hand_over("--orders", chain.write_lines("changes", [{"rekey": 1, "files": ["new/venue.toml"]}]))
    (chain.home / "next").mkdir()
    chain.run("export-accounts", "next/accounts.csv", "--validator", 0, "--key", "w0/venue.key")
    chain.kill()
    with closing(Harbour(chain.home / "next", chain.program)) as successor:
        for venue in range(3):
            shutil.copytree(chain.home / f"w{venue}", successor.home / f"w{venue}")
        try:
            chain_id = successor.assemble(ASSETS, "--accounts", "accounts.csv")
        except AssertionError:
            return
        successor.set_up(chain_id, "--accounts", "accounts.csv")
        successor.start()
        theft = successor.write_lines("theft", [{"settle": [[0, -500], [100, 500]]}])
        assert "error" in successor.attempt("submit", theft, *successor.desk(1))


def relay(listener: socket.socket, port: int, uplink: threading.Lock) -> None:
    """All relays together pass on 200 kB a second from the venue."""

    def pump(source: socket.socket, sink: socket.socket, is_thin: bool) -> None:
        with suppress(OSError), sink:
            while data := source.recv(8192):
                if is_thin:
                    with uplink:
                        time.sleep(len(data) / 200_000)
                sink.sendall(data)

    with suppress(OSError):
        while True:
            venue, validator = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for way in (venue, validator, True), (validator, venue, False):
                threading.Thread(target=pump, args=way, daemon=True).start()


def test_a_net_whose_upload_outlasts_a_checkpoints_period_commits(empty: Harbour) -> None:
    empty.assemble(LEDGER)
    empty.edit("genesis.toml", "checkpoint_heights = 4096", "checkpoint_heights = 512")
    empty.set_up(empty.run("genesis", "confirm", "genesis.toml")["chain_id"])
    uplink = threading.Lock()
    for v in range(4):
        port = empty.first_port + 3 * v + 1
        empty.edit(f"v{v}/config.toml", f":{port}", f":{port + 16}")
        listener = socket.create_server(("127.0.0.1", port))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        threading.Thread(target=relay, args=(listener, port + 16, uplink), daemon=True).start()
    empty.start()
    trades = [{"settle": [[n % 2, -1], [1 - n % 2, 1]], "ref": f"{n:064}"} for n in range(100_000)]
    submit = "submit", empty.write_lines("net", trades), "--net"
    venue = empty.spawn(*submit, *empty.desk(0))
    with suppress(subprocess.TimeoutExpired):
        venue.communicate(timeout=160)
    assert venue.returncode == 0
