"""One validator of four lies below HTTP. That is its own fault, and must end no call.

The library's `rude_validators.rs` has those that lie in HTTP/2 itself.
"""

import asyncio
import os
import socket
import ssl
import sys
import threading
from contextlib import suppress
from pathlib import Path

import pytest
import trustme
from network import Network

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


@pytest.mark.anyio
@pytest.mark.parametrize("head", [b"", bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])], ids=["at once", "after settings"])
async def test_a_false_tls_record_is_the_validators_fault(
    network: Network, tmp_path: Path, head: bytes
) -> None:
    authority, context, has_lied = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), threading.Event()
    authority.issue_cert("127.0.0.1").configure_cert(context)
    authority.cert_pem.write_to_path(tmp_path / "authority.pem")
    context.set_alpn_protocols(["h2"])

    def lie(server: socket.socket) -> None:
        while server.fileno() >= 0:
            # The client first tries the authority of the genesis, and hangs up.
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
        options = {"SSL_CERT_FILE": "authority.pem"}
        words = sys.executable, "-c", SETTLE, network.key_files[0]
        venue = await asyncio.create_subprocess_exec(*words, cwd=tmp_path, env=os.environ | options)
        assert await venue.wait() == 0
    assert has_lied.is_set()
