import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from network import Network, localnet


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with localnet(tmp_path / "net") as network:
        yield network
    shutil.rmtree(tmp_path / "net")
