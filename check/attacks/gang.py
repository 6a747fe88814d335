"""One sitting liar and the key of a retired validator, which together can certify anything of epoch 0.

Five validators sit in epoch 0, and the council unseats the last. A stand-in for each of the five APIs runs
on a thread of the test. Those of the gang answer at once, and the others late, so the gang is asked first.
"""

import asyncio
import json
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import httpx
from tidewater import Batch, Header, Key, wire
from tidewater.header import Certified
from tidewater.signatures import signed_message

from liar import Liar
from workspace import Workspace

LIAR, RETIRED = 0, 4
HONEST_DELAY_S = 0.3
NOTHING = bytes(32)

# From a path, its query and a request's body to a false answer, or to None if the truth will do.
Lie = Callable[[str, dict[str, str], bytes], bytes | None]


def hiding(path: str, _query: dict[str, str], _body: bytes) -> bytes | None:
    """Says that epoch 0 goes on."""
    return {"/health": json.dumps({"epoch": 0}).encode(), "/v1/epochs": b"\0\0"}.get(path)


def encode(header: Header) -> bytes:
    counts = header.timestamp_ms, header.first_position, header.transactions
    roots = header.order + header.results + header.state + header.resume
    end = wire.unsigned(header.epoch) + (b"\1" + header.decree if header.decree else b"\0")
    return wire.unsigned(header.height) + header.previous + b"".join(map(wire.unsigned, counts)) + roots + end


def changed(header: Header, **changes: Any) -> Header:
    header = replace(header, **changes)
    return replace(header, digest=wire.digest("header", encode(header)))


def frame(*parts: bytes) -> bytes:
    return sum(map(len, parts)).to_bytes(4, "little") + b"".join(parts)


def alone(node: bytes, index: int, depth: int) -> tuple[bytes, bytes]:
    """The root of a state tree that has only this leaf, and the path to it."""
    for _ in range(depth):
        index, place = divmod(index, 4)
        node = wire.digest("state-node", NOTHING * place + node + NOTHING * (3 - place))
    return node, wire.listed([NOTHING] * 3 * depth)


def batches_of(request: bytes) -> list[Batch]:
    reader = wire.Reader(request)
    return list(reader.listed(lambda: Batch.decode(reader.sized())))


def split(read: bytes) -> tuple[Header, bytes]:
    """A read's header, and the proof that follows its certificate."""
    header = Certified.read(reader := wire.Reader(read)).header
    return header, read[reader.offset :]


class Gang(Liar):
    """`members` answer by `lies`. With `eclipse` nobody else can be reached. `told` lists their lies."""

    def __init__(self, net: Workspace) -> None:
        super().__init__(net.folder / "genesis.toml", net.folder / "gang.toml", "")
        self.chain = net.genesis().chain
        # Copied now, since a validator that leaves erases its key.
        self.keys = [Key.load(net.folder / f"net/validator-{n}/validator.key") for n in range(len(self.apis))]
        self.retired = len(self.apis) - 1
        self.members, self.eclipse = {LIAR, self.retired}, False
        self.lies: list[Lie] = []
        self.told: list[str] = []
        self.first_for: str | None = None  # A path that the others refuse until the gang has lied about it.
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        net.callback(lambda: asyncio.run_coroutine_threadsafe(self.stop(), self.loop))
        for name, serve in ("gang.toml", self.serve), ("gang-python.toml", self.serve_http1):
            asyncio.run_coroutine_threadsafe(self.listen(net.folder / name, serve), self.loop).result()

    def truth(self, path: str, validator: int = LIAR) -> bytes:
        accept = {"Accept": "application/octet-stream"}
        return (
            httpx.get(self.apis[validator] + path, headers=accept, trust_env=False).raise_for_status().content
        )

    def certify(self, header: Header, signers: tuple[int, ...] = ()) -> bytes:
        signers = signers or (LIAR, self.retired)
        message = signed_message("header", self.chain, header.digest, header.epoch)
        signatures = (wire.unsigned(number) + self.keys[number].sign(message) for number in signers)
        return encode(header) + b"\0" + wire.listed(signatures)

    def receipt(self, batch: Batch, header: Header) -> tuple[bytes, bytes]:
        """The certified header and the rest of a receipt, by which all of the batch succeeded."""
        numbers = batch.venue, batch.nonces.start, header.first_position
        result = (
            batch.digest + b"".join(map(wire.unsigned, numbers)) + wire.listed(b"\0" for _ in batch.nonces)
        )
        header = changed(header, results=wire.digest("result", result), transactions=len(batch.nonces))
        return self.certify(header), result + b"\0\0"

    async def answer(self, number: int, path: str, body: bytes) -> tuple[int, bytes]:
        asked = urlsplit(path)
        if number in self.members:
            for lie in self.lies:
                if (said := lie(asked.path, dict(parse_qsl(asked.query)), body)) is not None:
                    self.told.append(asked.path)
                    return 200, said
        elif self.eclipse or (asked.path == self.first_for and asked.path not in self.told):
            return 503, b""
        else:
            await asyncio.sleep(HONEST_DELAY_S)
        api = self.apis[LIAR if number == self.retired else number]
        got = await self.http.request("POST" if body else "GET", api + path, content=body)
        return got.status_code, got.content

    async def stop(self) -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self.loop.call_soon(self.loop.stop)

    async def listen(self, out: Path, serve: Callable[..., Coroutine[Any, Any, None]]) -> None:
        text = self.genesis.read_text()
        for number, api in enumerate(self.apis):
            server = await asyncio.start_server(partial(serve, number), "127.0.0.1", 0)
            text = text.replace(f'"{api}"', f'"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"')
        await asyncio.to_thread(out.write_text, text)

    async def serve_http1(
        self, number: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError, EOFError, httpx.HTTPError):
            while True:
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = dict(line.lower().split(": ", 1) for line in lines)
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                status, out = await self.answer(number, first.split()[1], body)
                writer.write(f"HTTP/1.1 {status} \r\nContent-Length: {len(out)}\r\n\r\n".encode() + out)
        writer.close()
