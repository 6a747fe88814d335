"""`.ci/migration` names the folders of both programs in the environment."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from consortium import Consortium


@pytest.fixture
def programs(tmp_path: Path) -> Iterator[Consortium]:
    """Both programs in an empty folder."""
    released, today = (Path(os.environ[name], "tidewater") for name in ("RELEASED", "PROGRAMS"))
    consortium = Consortium(tmp_path, released, today)
    yield consortium
    consortium.close()


@pytest.fixture
def chain(programs: Consortium) -> Consortium:
    """A chain that the first release has founded, and is running."""
    programs.found()
    programs.start()
    return programs
