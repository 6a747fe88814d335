"""A real chain: mutual TLS and read keys, for the package and for the commands alike."""

import asyncio
import os
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import httpx
import pytest
import trustme
from codec import delegation, mutual_tls, signing_key
from network import PROGRAM

from tidewater import Client, Genesis, Key, NotAdmittedError, Settle, Venue

LEDGER = 'venues = 1\nassets = ["USD"]\naccounts = [{ count = 2, asset = 0, venue = 0, balance = 100 }]\n'
AUTHORITY = trustme.CA()


def tidewater(folder: Path, line: str) -> str:
    return subprocess.check_output([PROGRAM, *line.split()], cwd=folder, text=True)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


@pytest.fixture(scope="module")
def chain(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """One validator of a real chain, which has an ordinary certificate too."""
    folder, port = tmp_path_factory.mktemp("real"), free_port()
    (folder / "ledger.toml").write_text(LEDGER)
    tidewater(folder, f"keygen validator alder --address 127.0.0.1:{free_port()} --api 127.0.0.1:{port}")
    tidewater(folder, "keygen venue north")
    tidewater(
        folder,
        "genesis assemble --open --name real --ledger ledger.toml alder/validator.toml north/venue.toml",
    )
    chain_id = Genesis.load(folder / "genesis.toml").chain.hex()
    tidewater(folder, f"setup alder --genesis genesis.toml --chain-id {chain_id}")
    tidewater(folder, "delegate reader.key --key north/venue.key")
    AUTHORITY.cert_pem.write_to_path(folder / "authority.pem")
    AUTHORITY.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(folder / "alder/tls.pem")
    with (folder / "alder/config.toml").open("a") as config:
        config.write('tls_certificate = "tls.pem"\ntls_key = "tls.pem"\n')

    with subprocess.Popen([PROGRAM, "node", "--config", folder / "alder/config.toml"]) as node:
        try:
            while not is_healthy(f"http://127.0.0.1:{port}"):
                assert node.poll() is None, "the validator did not start"
                time.sleep(0.05)
            yield folder
        finally:
            node.terminate()


def is_healthy(api: str) -> bool:
    with suppress(httpx.ConnectError):
        return httpx.get(f"{api}/health", trust_env=False, verify=False).is_success
    return False


async def balance(genesis: Genesis, key: Key | None, patience_s: float = 60) -> int:
    async with Client(genesis, key=key, patience_s=patience_s) as client:
        account = (await client.account(1)).account
        assert account is not None
        return account.balance


def test_a_venue_settles_and_its_read_key_reads_and_a_stranger_is_told_what_it_lacks(chain: Path) -> None:
    genesis = Genesis.load(chain / "genesis.toml")
    assert genesis.apis[0].startswith("https://")

    async def settle() -> None:
        async with Client(genesis) as client:
            with Venue(client, Key.load(chain / "north/venue.key"), chain / "venue.journal") as venue:
                await venue.settle(1, [Settle({0: -5, 1: 5})])

    asyncio.run(settle())
    assert asyncio.run(balance(genesis, Key.load(chain / "reader.key"))) == 105
    with pytest.raises(NotAdmittedError) as refusal:
        asyncio.run(balance(genesis, None))
    assert refusal.value.code == "credential_required"


@pytest.mark.parametrize("ahead_s", [-3600, 3600])
def test_a_wrong_clock_is_no_bar(chain: Path, set_clock: Callable[[int], None], ahead_s: int) -> None:
    async def read() -> None:
        async with Client(Genesis.load(chain / "genesis.toml"), key=Key.load(chain / "reader.key")) as client:
            assert (await client.account(1, at_least=0)).account

    set_clock(ahead_s)
    asyncio.run(read())


def test_any_program_can_use_the_ordinary_certificate_and_a_client_certificate(chain: Path) -> None:
    url = f"{Genesis.load(chain / 'genesis.toml').apis[0]}/v1/accounts/1"
    tls = ssl.create_default_context(cafile=chain / "authority.pem")
    assert httpx.get(url, verify=tls, trust_env=False).json()["code"] == "credential_required"
    tidewater(chain, "client-certificate reader.pem --key reader.key")
    assert (chain / "reader.pem").stat().st_mode & 0o077 == 0
    tls.load_cert_chain(chain / "reader.pem")
    assert httpx.get(url, verify=tls, trust_env=False).is_success


def test_a_certificate_that_openssl_makes_from_the_documents_is_taken(chain: Path) -> None:
    genesis, reader = Genesis.load(chain / "genesis.toml"), signing_key(chain / "reader.key")
    for until_ms, status in ((1 << 50, 200), (1, 401)):
        delegated = delegation(genesis.chain, 0, signing_key(chain / "north/venue.key"), reader, until_ms)
        url, tls = f"{genesis.apis[0]}/v1/accounts/1", mutual_tls(reader, delegated)
        assert httpx.get(url, verify=tls, trust_env=False).status_code == status


def test_a_client_certificate_overwrites_no_file(chain: Path) -> None:
    key = (chain / "reader.key").read_text()
    with pytest.raises(subprocess.CalledProcessError):
        tidewater(chain, "client-certificate reader.key --key reader.key")
    assert (chain / "reader.key").read_text() == key


def test_the_local_proxy_serves_only_one_who_has_its_whole_url(chain: Path) -> None:
    command = [PROGRAM, "proxy", "0", "--key", "reader.key"]
    with (
        subprocess.Popen(command, cwd=chain, stdout=subprocess.PIPE, text=True) as proxy,
        httpx.Client(trust_env=False, timeout=60) as http,
    ):
        try:
            assert proxy.stdout
            url = proxy.stdout.readline().strip()
            header = http.get(f"{url}v1/headers/latest?min_height=1").raise_for_status().json()
            assert http.post(f"{url}v1/witness", json=header).json()["standing"] == "held"
            part = {"Content-Range": "bytes 0-9/99"}
            assert http.post(f"{url}v1/witness", json=header, headers=part).status_code == 400
            assert http.get(f"{url}nothing").json()["code"] == "unknown_path"
            root = url.rsplit("/", 2)[0]
            for guess in (root, f"{root}/", f"{root}/{'0' * 32}", url[:-2]):
                assert http.get(f"{guess}/v1/accounts/1").json()["code"] == "not_permitted"
        finally:
            proxy.terminate()


def test_a_proxy_that_passes_tcp_is_used_and_a_host_with_a_web_certificate_gets_no_request(
    chain: Path,
) -> None:
    """The second may be whoever now owns an address that the validator has left."""
    relayed: list[bytes] = []
    api = Genesis.load(chain / "genesis.toml").apis[0]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain / "alder/tls.pem")
    context.set_alpn_protocols(["h2", "http/1.1"])
    script = (
        "import asyncio, test_access as t\n"
        "asyncio.run(t.balance(t.Genesis.load('proxied.toml'), t.Key.load('reader.key')))"
    )
    settings = {"SSL_CERT_FILE": "authority.pem", "PYTHONPATH": os.pathsep.join(sys.path)}

    def move_behind(proxy: str) -> None:
        (chain / "proxied.toml").write_text((chain / "genesis.toml").read_text())
        (chain / "moved.toml").unlink(missing_ok=True)
        tidewater(
            chain, f"genesis move --key alder/validator.key --address a:1 --api {proxy} --out moved.toml"
        )
        tidewater(chain, "genesis update proxied.toml moved.toml")

    async def pour(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 16):
                relayed.append(data)
                sink.write(data)
        sink.close()

    async def relay(from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        from_validator, to_validator = await asyncio.open_connection("127.0.0.1", httpx.URL(api).port)
        await asyncio.gather(pour(from_client, to_validator), pour(from_validator, to_client))

    async def run(tls: ssl.SSLContext | None, *command: str) -> str | None:
        """What the command says, if it fails."""
        async with await asyncio.start_server(relay, "127.0.0.1", ssl=tls) as proxy:
            proxied = f"https://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
            await asyncio.to_thread(move_behind, proxied)
            process = await asyncio.create_subprocess_exec(
                *command, cwd=chain, env=os.environ | settings, stderr=subprocess.PIPE
            )
            _, said = await process.communicate()
            return said.decode() if process.returncode else None

    (chain / "noop.jsonl").write_text('{"noop": {}}')
    submit = "submit noop.jsonl --genesis proxied.toml --key north/venue.key --journal proxied --id 77"
    assert "must pass TCP through" in str(
        asyncio.run(run(context, PROGRAM, *submit.split(), "--timeout", "2"))
    )
    assert not relayed
    assert asyncio.run(run(None, PROGRAM, *submit.split())) is None
    assert asyncio.run(run(None, sys.executable, "-c", script)) is None
