"""Lets any event loop await a call that runs on the library's own threads.

Those threads never touch the interpreter. They ring a socket, which the loop watches while it has a call.
"""

import asyncio
import os
from itertools import count
from typing import TypeVar

from ._native import Bell, Call

T = TypeVar("T")


class _Listener:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.bell, self.tokens, self.process = Bell(), count(), os.getpid()
        self.waiting: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.bell.fileno(), self._wake)

    def _wake(self) -> None:
        for token in self.bell.rung():
            if (ended := self.waiting.get(token)) and not ended.done():
                ended.set_result(None)


# Each entry is used only by its own loop's thread.
_listeners: dict[asyncio.AbstractEventLoop, _Listener] = {}


async def wait(call: Call[T]) -> T:
    """Cancelling this cancels the call."""
    loop = asyncio.get_running_loop()
    if not (listener := _listeners.get(loop)):
        listener = _listeners[loop] = _Listener(loop)
    token = next(listener.tokens)
    try:
        ended = listener.waiting[token] = loop.create_future()
        call.notify(listener.bell, token)
        await ended
    finally:
        call.cancel()
        listener.waiting.pop(token, None)
        # A forked child shares the loop's selector with its parent, and must leave it alone.
        if not listener.waiting and listener.process == os.getpid():
            loop.remove_reader(_listeners.pop(loop).bell.fileno())
    return call.result()
