from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest
from tidewater import Client

from desk import Desk
from workspace import Workspace


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


@pytest.fixture
def workspace(tmp_path: Path) -> Iterator[Workspace]:
    """An empty folder in which to run commands. Whatever is started in it stops with the test."""
    with Workspace(tmp_path) as workspace:
        yield workspace


@pytest.fixture
def net(workspace: Workspace) -> Workspace:
    """The same, with four validators running on the default ledger."""
    workspace.start_network()
    return workspace


@pytest.fixture
async def desks(net: Workspace) -> AsyncIterator[list[Desk]]:
    """Venue 0, which uses the command, and venue 1, which uses the package."""
    async with Client(net.genesis()) as client:
        yield [Desk(net, client, 0), Desk(net, client, 1)]
