"""What one caller can make a validator hold or write."""

import http.client
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from consortium import until
from harbour import ASSETS, Harbour


def frame(kind: int, flags: int, stream: int, body: bytes) -> bytes:
    return len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body


def test_a_stranger_that_resets_its_requests_writes_nothing_in_the_log(chain: Harbour) -> None:
    get, cancel = b"\x82\x86\x84\x01\x01a", (8).to_bytes(4)
    resets = b"".join(frame(1, 5, n, get) + frame(3, 0, n, cancel) for n in range(1, 61, 2))
    for _ in range(20):
        with socket.create_connection(("127.0.0.1", chain.first_port + 1)) as link, suppress(OSError):
            link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + resets)
            link.shutdown(socket.SHUT_WR)
            while link.recv(4096):
                pass
    chain.await_rounds(10)
    assert "h2::" not in (chain.home / "v0.log").read_text()


def peak_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def test_reads_that_wait_for_one_height_stay_within_their_pool(empty: Harbour) -> None:
    readers = 120
    # Neighbours differ, so a page's copy is as large as it can be: 3.5 MB for 64.
    each = (f"{{ count = 1, asset = 0, venue = {n % 3}, balance = 1 }}" for n in range(1024))
    empty.found_from(f"{ASSETS}accounts = [{', '.join(each)}]")
    empty.start()
    links = [http.client.HTTPConnection(empty.operator(0), timeout=60) for _ in range(readers)]
    floors: list[int] = []

    def latest() -> int:
        read = until("it has a header", lambda: empty.get(0, "/v1/headers/latest"))
        return int(read["header"]["height"])

    together = threading.Barrier(readers, lambda: floors.append(latest() + 15))

    def read(link: http.client.HTTPConnection) -> int:
        together.wait()
        with suppress(OSError, http.client.HTTPException):
            path = f"/v1/pages/{','.join(['0'] * 64)}?min_height={floors[0]}"
            link.request("GET", path, headers={"Accept": "application/octet-stream"})
            return len(link.getresponse().read())
        return 0

    before = peak_mb(empty.nodes[0].pid)
    with ThreadPoolExecutor(readers) as pool:
        assert any(list(pool.map(read, links)))
    assert peak_mb(empty.nodes[0].pid) - before < 120
