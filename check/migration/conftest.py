"""`.ci/migration` names the folders of today's program and of the releases in the environment."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from consortium import Consortium, release


@pytest.fixture
def programs(tmp_path: Path) -> Iterator[Consortium]:
    """Both programs in an empty folder."""
    consortium = Consortium(tmp_path, release(9), Path(os.environ["PROGRAMS"], "tidewater"))
    yield consortium
    consortium.close()


@pytest.fixture
def chain(programs: Consortium) -> Consortium:
    """A chain that the first release has founded, and is running."""
    programs.found()
    programs.start()
    return programs
