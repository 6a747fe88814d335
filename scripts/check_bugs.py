#!/usr/bin/env python3
"""Holds the journal's pages of bugs, the README's known issues and the tests against each other.

    scripts/check_bugs.py [--write]

A bug that is not wholly mended must be among the known issues, and have a test that is expected to
fail. No other bug may have either. `--write` first makes journal/bugs.md, the index of those pages.
"""

import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
INDEX = ROOT / "journal/bugs.md"
HEAD = re.compile(
    r"# (?:(?P<number>[A-Z]\d+): )?(?P<title>.+)\n+"
    r"\*\*State:\*\* (?P<state>mended|partly mended|open|no bug)\b.*\n+"
    r"\*\*Cost:\*\* (?P<cost>(?:.+\n)+)"
)
EXPECTED_FAILURE = r'(should_panic\(expected = |reason=)"known issue [A-Za-z0-9-]+|known\.Issue\(t, "[A-Za-z0-9-]+'
PREFACE = """# Bugs

Every bug that has been found since `34ef07c`, with its state and what its fix cost. `scripts/check_bugs.py --write` makes this page from theirs.

The numbers come from a review of that commit. **A** is a wrong answer or lost data, **B** a halt or a crash, **C** a long wait, **D** one party exhausting a validator,
and **E** the rest. Other letters, and no number at all, mark what was found elsewhere.

| | What happened | State | What the fix cost |
| --- | --- | --- | --- |
"""


class Bug(NamedTuple):
    page: str
    number: str
    title: str
    state: str
    cost: str

    @property
    def name(self):
        """What a test that is expected to fail calls it."""
        return self.number or self.page.removeprefix("bug-").removesuffix(".md")

    @property
    def is_open(self):
        return self.state in ("open", "partly mended")


def read_bugs():
    for page in (ROOT / "journal").glob("bug-*.md"):
        head = HEAD.match(page.read_text())
        if not head:
            sys.exit(f"{page}: it must begin with a title, **State:** and **Cost:**, as the others do")
        yield Bug(page.name, head["number"] or "", head["title"], head["state"], " ".join(head["cost"].split()))


def index(bugs):
    bugs = sorted(bugs, key=lambda bug: (not bug.number, bug.number[:1], int(bug.number[1:] or 0), bug.page))
    return PREFACE + "".join(
        f"| {bug.number} | [{bug.title}]({bug.page}) | {f'**{bug.state}**' if bug.is_open else bug.state} | {bug.cost} |\n"
        for bug in bugs
    )


def problems(bugs):
    if INDEX.read_text() != index(bugs):
        yield "journal/bugs.md is out of date: run scripts/check_bugs.py --write"
    search = ["git", "grep", "-ohE", EXPECTED_FAILURE, "--", "crates", "check", "sdk", ":!*.md"]
    marks = subprocess.run(search, cwd=ROOT, text=True, stdout=subprocess.PIPE).stdout.splitlines()
    tested = {re.split('[ "]', mark)[-1] for mark in marks}
    known_issues = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    for bug in bugs:
        if bug.is_open != (f"(journal/{bug.page})" in known_issues):
            yield f"{bug.page} says {bug.state!r}, and the README's known issues disagree"
        if bug.is_open and bug.name not in tested:
            yield f"{bug.page} says {bug.state!r}, and no test is expected to fail as 'known issue {bug.name}'"
    for name in tested - {bug.name for bug in bugs if bug.is_open}:
        yield f"a test is expected to fail as 'known issue {name}', and the journal has no such open bug"


if __name__ == "__main__":
    bugs = list(read_bugs())
    if sys.argv[1:] == ["--write"]:
        INDEX.write_text(index(bugs))
    sys.exit("\n".join(problems(bugs)) or None)
