"""One validator of four makes the HTTP library raise what it does not call an HTTP error.

At 34ef07c that was not taken for the validator's fault. It ended the caller's `settle` or read, and the liar
kept its place in the ranking.
"""

import asyncio
import os
import socket
import ssl
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest
import trustme
from network import Network

from tidewater import Genesis, link
from tidewater.validators import Validators

pytestmark = pytest.mark.anyio
AUTHORITY = trustme.CA()
AUTHORITY.issue_cert("127.0.0.1").configure_cert(SERVING := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
FALSE_RECORD = b"\x17\x03\x03\x00\x20" + bytes(32)


class Server(ThreadingHTTPServer):
    def get_request(self) -> tuple[socket.socket, object]:
        connection, address = super().get_request()
        return SERVING.wrap_socket(connection, server_side=True, do_handshake_on_connect=False), address

    def handle_error(self, *_: object) -> None:
        """The client first tries the authority of the genesis, and hangs up."""


@contextmanager
def liar(head: bytes, has_head: threading.Event) -> Iterator[str]:
    """The API of a validator that sends so much of a response, and then a false TLS record."""

    class Liar(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with suppress(OSError):
                if head:
                    self.wfile.write(head)
                    has_head.wait(60)
                os.write(self.connection.fileno(), FALSE_RECORD)

    with Server(("127.0.0.1", 0), Liar) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"https://127.0.0.1:{server.server_port}"
        finally:
            has_head.set()
            server.shutdown()


async def read_despite(network: Network, api: str, has_head: threading.Event) -> None:
    """A read goes first to a validator at `api`, and must then be answered by another."""
    genesis = Genesis.load(network.genesis_file)
    genesis.apis = (api, *genesis.apis[1:])
    validators, first = Validators(genesis, patience_s=60), [0]

    async def ask(validator: int, _: float) -> bytes:
        async with validators.request(first.pop() if first else validator, "/health", {}, 30) as body:
            has_head.set()
            return await body.take(4096)

    try:
        assert await validators.first_answer("a read", ask)
    finally:
        await validators.close()


@pytest.mark.parametrize("head", [b"", b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"], ids=["head", "body"])
async def test_a_false_tls_record_is_the_validators_fault(
    network: Network, monkeypatch: pytest.MonkeyPatch, head: bytes
) -> None:
    AUTHORITY.configure_trust(trusting := ssl.create_default_context())
    monkeypatch.setattr(link, "_ordinary_authorities", lambda: trusting)
    with liar(head, has_head := threading.Event()) as api:
        await read_despite(network, api, has_head)


@pytest.mark.parametrize("host", ["a:b", "a..b", "1.2.3.999", "[a]", "xn--a"])
async def test_a_validator_whose_host_cannot_be_dialled_is_only_down(network: Network, host: str) -> None:
    await read_despite(network, f"https://{host}:7401", threading.Event())


@pytest.mark.parametrize(
    ("head", "junk"),
    [
        (b"", b"HTTP/1.1 100 Continue\r\n\r\n"),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", b"1\r\nx\r\n"),
    ],
    ids=["interim responses", "tiny chunks"],
)
async def test_a_response_that_is_mostly_not_its_body_is_given_up_early(
    network: Network, head: bytes, junk: bytes
) -> None:
    async def flood(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(head + junk * ((64 << 10) // len(junk)))
            await reader.read()

    async with await asyncio.start_server(flood, "127.0.0.1", 0) as server:
        genesis = Genesis.load(network.genesis_file)
        genesis.apis = (f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", *genesis.apis[1:])
        validators = Validators(genesis, patience_s=60)

        async def read() -> None:
            async with validators.request(0, "/v1/headers/latest", {}, 20) as body:
                await body.take(1 << 20)

        try:
            with pytest.raises(httpx.ProtocolError, match="not its body"):
                await read()
        finally:
            await validators.close()
