"""One validator of four lies below HTTP. That is its own fault, and must end no call.

The library's `rude_validators` has those that lie in HTTP/2 itself.
"""

import asyncio
import os
import socket
import ssl
import sys
import threading
import tomllib
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import RequestReceived
from h2.exceptions import H2Error
from keeper import Keeper
from network import Network
from proxy import standing_in

from tidewater import Genesis

FALSE_RECORD = b"\x17\x03\x03\x00\x20" + bytes(32)
SETTLE = """
import asyncio, sys
from tidewater import Client, Genesis, Key, Settle, Venue

async def main():
    async with Client(Genesis.load("lying.toml")) as client:
        with Venue(client, Key.load(sys.argv[1]), "journal") as venue:
            await venue.settle(1, [Settle({0: -1, 1: 1})])
        assert (await client.account(1)).account.balance == 1_000_001

asyncio.run(main())
"""


def certificate_of_validator_0(network: Network) -> bytes:
    """A key and its certificate in PEM, as that validator would issue it."""
    stored = tomllib.loads((network.genesis_file.parent / "validator-0/validator.key").read_text())
    issuer, key = (
        Ed25519PrivateKey.from_private_bytes(bytes.fromhex(stored["secret"])),
        Ed25519PrivateKey.generate(),
    )
    chain = x509.Name.from_rfc4514_string(f"CN={network.genesis.chain.hex()}")
    terms = x509.CertificateBuilder(
        chain,
        x509.Name.from_rfc4514_string("CN=liar"),
        key.public_key(),
        1,
        datetime(2000, 1, 1),
        datetime(2100, 1, 1),
    ).add_extension(
        x509.SubjectAlternativeName([x509.DNSName("validator.tidewater.invalid")]), critical=False
    )
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return secret + terms.sign(issuer, None).public_bytes(Encoding.PEM)


def tls_of_validator_0(network: Network, folder: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    (folder / "tls.pem").write_bytes(certificate_of_validator_0(network))
    context.load_cert_chain(folder / "tls.pem")
    context.set_alpn_protocols(["h2"])
    return context


@pytest.mark.anyio
@pytest.mark.parametrize("head", [b"", bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])], ids=["at once", "after settings"])
async def test_a_false_tls_record_is_the_validators_fault(
    network: Network, tmp_path: Path, head: bytes
) -> None:
    context, has_lied = tls_of_validator_0(network, tmp_path), threading.Event()

    def lie(server: socket.socket) -> None:
        while server.fileno() >= 0:
            with suppress(OSError), context.wrap_socket(server.accept()[0], server_side=True) as link:
                link.sendall(head)
                link.recv(4096)
                os.write(link.fileno(), FALSE_RECORD)
                has_lied.set()

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=lie, args=[server], daemon=True).start()
        api = f"https://127.0.0.1:{server.getsockname()[1]}"
        (tmp_path / "lying.toml").write_text(
            network.genesis_file.read_text().replace(network.genesis.apis[0], api)
        )
        words = sys.executable, "-c", SETTLE, network.key_files[0]
        # A venue needs no answer from the liar, and may have ended before that has had its turn.
        for _ in range(20):
            venue = await asyncio.create_subprocess_exec(*words, cwd=tmp_path)
            assert await venue.wait() == 0
            if has_lied.is_set():
                break
            (tmp_path / "journal").unlink()
    assert has_lied.is_set()


@pytest.mark.anyio
@pytest.mark.parametrize("part", ["head", "body"])
@pytest.mark.parametrize("call", ["/v1/batches", "/v1/accounts"])
async def test_a_call_outlives_a_false_tls_record_in_its_answer(
    network: Network, tmp_path: Path, call: str, part: str
) -> None:
    """The others answer the call only once the liar has, so no luck avoids the lie."""
    context, has_lied = tls_of_validator_0(network, tmp_path), threading.Event()
    keeper = Keeper(network.genesis.apis, lambda: True)

    def lie(plain: socket.socket) -> None:
        http = H2Connection(H2Configuration(client_side=False, header_encoding="utf-8"))
        http.initiate_connection()
        with suppress(OSError, H2Error), context.wrap_socket(plain, server_side=True) as link:
            while data := link.recv(65536):
                for event in http.receive_data(data):
                    if not isinstance(event, RequestReceived):
                        continue
                    path = next(str(value) for name, value in event.headers if str(name) == ":path")
                    if path.startswith(call):
                        if part == "body":
                            http.send_headers(event.stream_id, [(":status", "200")])
                            http.send_data(event.stream_id, b"\1")
                        link.sendall(http.data_to_send())
                        os.write(link.fileno(), FALSE_RECORD)
                        has_lied.set()
                    else:
                        status = "200" if path == "/health" else "503"
                        http.send_headers(event.stream_id, [(":status", status)], end_stream=True)
                link.sendall(http.data_to_send())

    def serve(server: socket.socket) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=lie, args=[server.accept()[0]], daemon=True).start()

    async def answer(number: int, path: str, body: bytes) -> tuple[int, bytes]:
        while path.startswith(call) and not has_lied.is_set():  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        return await keeper.answer(number, path, body)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, args=[server], daemon=True).start()
        async with standing_in(network.genesis_file, tmp_path / "lying.toml", answer) as file:
            api = f"https://127.0.0.1:{server.getsockname()[1]}"
            file.write_text(file.read_text().replace(Genesis.load(file).apis[0], api))
            words = sys.executable, "-c", SETTLE, network.key_files[0]
            venue = await asyncio.create_subprocess_exec(*words, cwd=tmp_path)
            assert await venue.wait() == 0
    assert has_lied.is_set()
