"""HTTP/1.1, with a bound on the bytes of a response that are not its body.

The library parses any number of interim responses and tiny chunks, for tens of milliseconds at a time,
in the loop that serves the other validators too.
"""

import ssl
from collections.abc import AsyncIterator
from typing import Any

import httpcore
import httpx

KEPT_CONNECTIONS = 8
KEPT_FOR_S = 30.0  # The health checks come round sooner, and a validator closes an idle connection later.
MAX_HEAD_BYTES = 4 << 10  # What proxies commonly allow.
MAX_CREDIT_BYTES = 64 << 10


class Transport:
    """It acts on no cookie or redirect, as a full client would."""

    def __init__(self, authorities: ssl.SSLContext) -> None:
        self._pool = httpcore.AsyncConnectionPool(
            ssl_context=authorities,
            max_connections=None,
            max_keepalive_connections=KEPT_CONNECTIONS,
            keepalive_expiry=KEPT_FOR_S,
            network_backend=_Backend(),
        )

    async def send(self, request: httpx.Request) -> httpx.Response:
        url = request.url
        to = httpcore.URL(scheme=url.raw_scheme, host=url.raw_host, port=url.port, target=url.raw_path)
        response = await self._pool.handle_async_request(
            httpcore.Request(
                request.method,
                to,
                headers=request.headers.raw,
                content=request.content,
                extensions=request.extensions,
            )
        )
        return httpx.Response(response.status, headers=response.headers, stream=_Body(response))

    async def close(self) -> None:
        await self._pool.aclose()


class _Body(httpx.AsyncByteStream):
    def __init__(self, response: httpcore.Response) -> None:
        self._response = response

    async def __aiter__(self) -> AsyncIterator[bytes]:
        socket: _Socket = self._response.extensions["network_stream"]
        async for chunk in self._response.aiter_stream():
            # A chunk of 160 bytes earns its own framing.
            earned = len(chunk) + max(0, len(chunk) // 16 - 4)
            socket.credit_bytes = min(MAX_CREDIT_BYTES, socket.credit_bytes + earned)
            yield chunk

    async def aclose(self) -> None:
        await self._response.aclose()


class _Backend(httpcore.AsyncNetworkBackend):
    async def connect_tcp(self, *where: Any, **how: Any) -> httpcore.AsyncNetworkStream:
        return _Socket(await httpcore.AnyIOBackend().connect_tcp(*where, **how))


class _Socket(httpcore.AsyncNetworkStream):
    """Reads no more than its credit, which a request sets and a body earns back."""

    def __init__(self, stream: httpcore.AsyncNetworkStream) -> None:
        self._stream = stream
        self.credit_bytes = 0

    async def read(self, max_bytes: int, timeout: float | None = None) -> bytes:  # noqa: ASYNC109
        if not self.credit_bytes:
            raise httpx.ProtocolError("too much of a response is not its body")
        data = await self._stream.read(min(max_bytes, self.credit_bytes), timeout)
        self.credit_bytes -= len(data)
        return data

    async def write(self, buffer: bytes, timeout: float | None = None) -> None:  # noqa: ASYNC109
        self.credit_bytes = MAX_HEAD_BYTES
        await self._stream.write(buffer, timeout)

    async def start_tls(self, *whom: Any, **how: Any) -> httpcore.AsyncNetworkStream:
        return _Socket(await self._stream.start_tls(*whom, **how))

    async def aclose(self) -> None:
        await self._stream.aclose()

    def get_extra_info(self, info: str) -> Any:
        return self._stream.get_extra_info(info)
