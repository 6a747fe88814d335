"""Servers on loopback that stand in for a chain's validators, and speak HTTP/2 as the client does."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

import httpx
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import DataReceived, RequestReceived, StreamEnded
from h2.exceptions import H2Error
from tidewater import Genesis

BINARY = {"Accept": "application/octet-stream", "Content-Type": "application/octet-stream"}
FRAME_BYTES = 16_000

# From a validator's number, a path and a body to a status and a body. An `OSError` drops the connection.
Answerer = Callable[[int, str, bytes], Awaitable[tuple[int, bytes]]]


class Slow(bytes):
    """A body that arrives so long after its head, as a large one does over a narrow link."""

    seconds = 14.0


@asynccontextmanager
async def standing_in(genesis: Path, out: Path, answer: Answerer) -> AsyncIterator[Path]:
    """Writes a genesis file of the same test chain, in which every API is answered by `answer`."""
    text, apis = genesis.read_text(), Genesis.load(genesis).apis  # noqa: ASYNC240
    async with serving(len(apis), answer) as urls:
        for api, url in zip(apis, urls, strict=True):
            text = text.replace(f'"{api}"', f'"{url}"')
        out.with_suffix(".new").write_text(text)
        yield out.with_suffix(".new").rename(out)


@asynccontextmanager
async def serving(count: int, answer: Answerer) -> AsyncIterator[list[str]]:
    """The URLs of so many servers. A failure of `answer` is raised when they stop."""
    tasks, failures = set[asyncio.Task[None]](), list[BaseException]()

    def start(job: Callable[[], Awaitable[None]]) -> asyncio.Task[None]:
        async def watched() -> None:
            try:
                await job()
            except Exception as failure:
                failures.append(failure)

        tasks.add(task := asyncio.create_task(watched()))
        task.add_done_callback(tasks.discard)
        return task

    async def serve(number: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        link = H2Connection(H2Configuration(client_side=False, header_encoding="utf-8"))
        paths, bodies = dict[int, str](), dict[int, bytes]()

        def flush() -> None:
            if not writer.is_closing():
                writer.write(link.data_to_send())

        async def respond(stream: int) -> None:
            try:
                status, out = await answer(number, paths.pop(stream), bodies.pop(stream))
            except (OSError, httpx.HTTPError):
                return writer.close()
            with suppress(H2Error):  # The venue may have stopped listening.
                link.send_headers(stream, [(":status", str(status)), ("location", "https:nowhere")])
                if isinstance(out, Slow):
                    flush()
                    await asyncio.sleep(out.seconds)
                for at in range(0, len(out), FRAME_BYTES):
                    while link.local_flow_control_window(stream) < FRAME_BYTES:
                        flush()
                        await asyncio.sleep(0.01)
                    link.send_data(stream, out[at : at + FRAME_BYTES])
                link.end_stream(stream)
            return flush()

        link.initiate_connection()
        try:
            with suppress(OSError, H2Error):
                while data := await reader.read(65536):
                    for event in link.receive_data(data):
                        if isinstance(event, RequestReceived):
                            path = next(value for name, value in event.headers if str(name) == ":path")
                            paths[event.stream_id], bodies[event.stream_id] = str(path), b""
                        elif isinstance(event, DataReceived):
                            bodies[event.stream_id] += event.data
                            link.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                        elif isinstance(event, StreamEnded):
                            start(partial(respond, event.stream_id))
                    flush()
        finally:
            writer.close()

    def accept(number: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        start(partial(serve, number, reader, writer))

    servers = [await asyncio.start_server(partial(accept, n), "127.0.0.1", 0) for n in range(count)]
    try:
        yield [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
    finally:
        for server in servers:
            server.close()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    if failures:
        raise failures[0]
