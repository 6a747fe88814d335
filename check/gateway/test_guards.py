"""What the gateway does with callers and files that it should not believe."""

import os
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from venues import Chain, Gateway, pay


@pytest.fixture(scope="module")
def chain(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Chain]:
    started = Chain(Path(os.environ["PROGRAMS"], "tidewater"), tmp_path_factory.mktemp("guards"))
    yield started
    started.stop()


def test_every_route_refuses_a_parameter_that_it_lacks_and_signs_nothing(chain: Chain) -> None:
    gateway = Gateway(chain, 0, "parameters")
    for route, methods in gateway.description["paths"].items():
        for method in methods:
            answer = gateway.call(method.upper(), route.format(id=5, number=5) + "?dry_run=true")
            if route in ("/health", "/metrics"):  # Probes add parameters of their own.
                assert answer.status == 200
                continue
            assert answer.status == 400, (method, route)
            assert "dry_run" in answer.body["error"]["message"]
    gateway.ok("PUT", "/cycles/5", pay(0, 1, 1))


@pytest.mark.parametrize(("text", "mode"), [("long enough", 0o644), ("long enough", 0o620), ("a", 0o600)])
def test_a_token_that_others_can_know_stops_the_start(chain: Chain, text: str, mode: int) -> None:
    token = chain.folder / f"open-{mode}.token"
    token.write_text(text.replace(" ", "-"))
    token.chmod(mode)
    gateway = chain.start_gateway(0, token.stem)
    assert gateway.stdout
    assert gateway.stdout.readline() == ""
    assert gateway.wait() == 1


def test_idle_connections_keep_nobody_out(chain: Chain, monkeypatch: pytest.MonkeyPatch) -> None:
    limited = chain.folder / "limited"
    limited.write_text(f'#!/bin/sh\nulimit -n 128\nexec "{chain.program}" "$@"\n')
    limited.chmod(0o700)
    monkeypatch.setattr(chain, "program", limited)
    gateway = Gateway(chain, 0, "idle")
    gateway.ok("PUT", "/cycles/7", pay(2, 3, 1, "r" * 64) * 200_000)
    unread = gateway.send("GET", "/cycles/7/receipts")
    answer = unread.getresponse()
    with ExitStack() as idle:
        for _ in range(200):
            idle.enter_context(socket.create_connection(("127.0.0.1", gateway.port)))
        gateway.ok("PUT", "/cycles/6", pay(0, 1, 1))
    assert len(answer.read()) > 1 << 20


def test_the_gateway_speaks_http2(chain: Chain) -> None:
    settings = b"\0\0\0\4\0\0\0\0\0"
    with socket.create_connection(("127.0.0.1", Gateway(chain, 0, "http2").port)) as link:
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + settings)
        assert link.recv(9, socket.MSG_WAITALL)[3:] == settings[3:]


def test_the_timeout_begins_once_the_body_has_arrived(chain: Chain) -> None:
    gateway, body = Gateway(chain, 0, "slow", "--timeout 8"), pay(4, 5, 1)
    head = f"PUT /cycles/8 HTTP/1.1\r\nAuthorization: Bearer {gateway.token}\r\nContent-Length: {len(body)}"
    with socket.create_connection(("127.0.0.1", gateway.port)) as link:
        link.sendall(f"{head}\r\n\r\n".encode() + body[:-9])
        for byte in body[-9:]:
            time.sleep(1)
            link.sendall(bytes([byte]))
        assert link.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
