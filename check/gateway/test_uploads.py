"""Bodies that come in tiny frames, or that never end."""

import os
import re
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from venues import Chain, Gateway, pay


@pytest.fixture(scope="module")
def chain(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Chain]:
    started = Chain(Path(os.environ["PROGRAMS"]) / "tidewater", tmp_path_factory.mktemp("uploads"))
    yield started
    started.stop()


def frame(kind: int, flags: int, stream: int, body: bytes = b"") -> bytes:
    return len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + body


def test_a_cycle_may_come_over_http2_a_byte_at_a_time(chain: Chain) -> None:
    data, headers, settings, go_away = 0, 1, 4, 7
    gateway = Gateway(chain, 0, "frames")
    head = {":method": "PUT", ":scheme": "http", ":authority": "gateway", ":path": "/cycles/1"}
    head["authorization"] = f"Bearer {gateway.token}"
    fields = b"".join(bytes([0, len(k), *k.encode(), len(v), *v.encode()]) for k, v in head.items())
    # It fits the first windows, so it needs no leave to go on.
    pieces = b"".join(frame(data, 0, 1, bytes([byte])) for byte in pay(0, 1, 1) * 1400)
    with socket.create_connection(("127.0.0.1", gateway.port), 200) as link, link.makefile("rb") as answer:
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(settings, 0, 0))
        link.sendall(frame(headers, 4, 1, fields) + pieces + frame(data, 1, 1))
        kind = settings
        while kind not in (data, go_away):
            start = answer.read(9)
            kind, body = start[3], answer.read(int.from_bytes(start[:3], "big"))
    assert kind == data, body
    assert gateway.ok("GET", "/cycles/1")["state"] == "committed"


def test_the_memory_of_broken_uploads_comes_back(chain: Chain) -> None:
    gateway = Gateway(chain, 0, "broken")

    def resident_mib() -> int:
        status = Path(f"/proc/{gateway.process.pid}/status").read_text()
        return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) >> 10

    before = resident_mib()
    body, longer = b" " * 25_000_000, {"Content-Length": "30000000"}
    uploads = [gateway.send("PUT", "/cycles/2", body, **longer) for _ in range(10)]
    assert resident_mib() > before + 150
    for upload in uploads:
        upload.close()
    deadline = time.monotonic() + 200
    while resident_mib() > before + 80:
        assert time.monotonic() < deadline, f"it began with {before} MiB, and keeps {resident_mib()}"
        time.sleep(0.2)
