"""`.ci/guards` names the folder of the programs in the environment."""

import os
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

import harbour
from past import Lenient, Past

# `.ci/past` runs every test on a chain with a past, so this comes before anything names the class.
if "WITH_A_PAST" in os.environ:
    harbour.Harbour = Lenient

from disasters import Disaster
from harbour import Harbour


@pytest.fixture
def past(tmp_path: Path) -> Iterator[Past]:
    """The chain for a new test."""
    with closing(Past(tmp_path, Path(os.environ["PROGRAMS"], "tidewater"))) as chain:
        chain.found_from()
        chain.start()
        yield chain


@pytest.fixture
def empty(tmp_path: Path) -> Iterator[Harbour]:
    with closing(Harbour(tmp_path, Path(os.environ["PROGRAMS"], "tidewater"))) as chain:
        yield chain


@pytest.fixture
def chain(empty: Harbour) -> Harbour:
    empty.found_from()
    empty.start()
    return empty


@pytest.fixture
def version() -> int | None:
    """A test names an earlier protocol by a parameter of this name."""
    return None


@pytest.fixture
def founded(tmp_path: Path, version: int | None) -> Iterator[Disaster]:
    with closing(Disaster(tmp_path, Path(os.environ["PROGRAMS"], "tidewater"), version)) as chain:
        yield chain


@pytest.fixture
def disaster(founded: Disaster) -> Disaster:
    founded.start()
    return founded
