#!/usr/bin/env python3
"""Holds the journal's pages, the known issues and the tests against each other.

    scripts/check_journal.py [--index]

A bug that is not wholly mended must be among the README's known issues, and have a test that is expected to
fail. One that no program can mend is a limit, and needs the same among the limits. One that no test can
show yet is unconfirmed, and needs only its place among the known issues. No other bug may
have either. `--index` first writes INDEX.md in the folders of the bugs and the
decisions. Git ignores those two, since every branch would change them.
"""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
BUGS = ROOT / "journal/bugs"
DECISIONS = ROOT / "journal/decisions"
BUG_HEAD = re.compile(
    r"# (?:(?P<number>[A-Z]\d+): )?(?P<title>.+)\n+"
    r"\*\*State:\*\* (?P<state>mended|partly mended|open|unconfirmed|no bug|gone|limit)\b.*\n+"
    r"\*\*Cost:\*\* (?P<cost>(?:.+\n)+)"
)
DECISION_HEAD = re.compile(
    r"# (?P<title>.+)\n+"
    r"\*\*State:\*\* (?P<state>(?:in force|on test chains|(?:partly )?superseded by).*)\n"
    r"\*\*Area:\*\* (?P<area>[a-z-]+)\n"
    r"\*\*Decision:\*\* (?P<decision>(?:.+\n)+?)"
    r"\*\*Cost:\*\* .+\n"
)
EXPECTED_FAILURE = r'(should_panic\(expected = |reason=)"known (issue|limit) [A-Za-z0-9-]+|known\.Issue\(t, "[A-Za-z0-9-]+'
BUGS_PREFACE = """# Bugs

Every bug that has been found since `34ef07c`, with its state and what its fix cost. `scripts/check_journal.py --index` makes this page from theirs.

The numbers come from a review of that commit. **A** is a wrong answer or lost data, **B** a halt or a crash, **C** a long wait, **D** one party exhausting a validator,
and **E** the rest. Other letters, and no number at all, mark what was found elsewhere.
"""
DECISIONS_PREFACE = """# Decisions

They are numbered in order of time. `scripts/check_journal.py --index` makes this page from theirs.
"""


class Bug(NamedTuple):
    area: str
    page: str
    number: str
    title: str
    state: str
    cost: str

    @property
    def name(self) -> str:
        """What a test that is expected to fail calls it."""
        return self.number or Path(self.page).stem

    @property
    def is_open(self) -> bool:
        return self.state in ("open", "partly mended", "unconfirmed")

    @property
    def kind(self) -> str | None:
        """Which list has it: the README's, or that of docs/known-issues.md."""
        return "issue" if self.is_open else "limit" if self.state == "limit" else None

    @property
    def needs_test(self) -> bool:
        return self.kind is not None and self.state != "unconfirmed"


class Decision(NamedTuple):
    page: str
    area: str
    title: str
    state: str
    decision: str


def head_of(page: Path, form: re.Pattern[str], fields: str) -> dict[str, str]:
    head = form.match(page.read_text())
    if not head:
        sys.exit(f"{page}: it must begin with a title and then {fields}, as the others do")
    return {field: " ".join(text.split()) for field, text in head.groupdict("").items()}


def read_bugs() -> Iterator[Bug]:
    for page in BUGS.glob("*/*.md"):
        head = head_of(page, BUG_HEAD, "**State:** and **Cost:**")
        yield Bug(page.parent.name, str(page.relative_to(BUGS)), **head)


def read_decisions() -> Iterator[Decision]:
    for page in sorted(DECISIONS.glob("[0-9][0-9][0-9]-*.md")):
        yield Decision(page.name, **head_of(page, DECISION_HEAD, "**State:**, **Area:**, **Decision:** and **Cost:**"))


def unlinked(text: str) -> str:
    """`text` without its links, whose paths start from another folder."""
    return re.sub(r"\[([^]]*)\]\([^)]*\)", r"\1", text)


def table(heading: str, columns: list[str], rows: list[list[str]]) -> str:
    lines = [columns, ["---"] * len(columns), *rows]
    return f"\n## {heading}\n\n" + "".join(f"| {' | '.join(line)} |\n" for line in lines)


def index_of_bugs(bugs: list[Bug]) -> str:
    bugs = sorted(bugs, key=lambda bug: (not bug.number, bug.number[:1], int(bug.number[1:] or 0), bug.page))
    groups = {"Open": [bug for bug in bugs if bug.is_open]}
    for area in sorted({bug.area for bug in bugs}):
        groups[f"Closed: {area}"] = [bug for bug in bugs if bug.area == area and not bug.is_open]
    return BUGS_PREFACE + "".join(
        table(
            heading,
            ["", "What happened", "State", "What the fix cost"],
            [[bug.number, f"[{bug.title}]({bug.page})", bug.state, unlinked(bug.cost)] for bug in group],
        )
        for heading, group in groups.items()
    )


def index_of_decisions(decisions: list[Decision]) -> str:
    decisions = sorted(decisions, key=lambda one: one.state.startswith("superseded"))
    return DECISIONS_PREFACE + "".join(
        table(
            area.capitalize(),
            ["", "Page", "Decision", "State"],
            [[one.page[:3], f"[{one.title}]({one.page})", unlinked(one.decision), one.state] for one in decisions if one.area == area],
        )
        for area in sorted({one.area for one in decisions})
    )


def problems(bugs: list[Bug], decisions: list[Decision]) -> Iterator[str]:
    indexed = {BUGS / "INDEX.md", DECISIONS / "INDEX.md", ROOT / "journal/README.md", *(DECISIONS / one.page for one in decisions)}
    for page in {*BUGS.glob("*.md"), *DECISIONS.glob("*.md"), *ROOT.glob("journal/*.md")} - indexed:
        yield f"{page.relative_to(ROOT)} is in no index: see CONTRIBUTING.md for where a page goes"
    for number, count in Counter(one.page[:3] for one in decisions).items():
        if count > 1:
            yield f"{count} decisions have the number {number}"
    search = ["git", "grep", "-ohE", EXPECTED_FAILURE, "--", "crates", "check", "sdk", ":!*.md"]
    marks = subprocess.run(search, cwd=ROOT, text=True, stdout=subprocess.PIPE).stdout.splitlines()
    tested = {("limit" if "known limit" in mark else "issue", re.split('[ "]', mark)[-1]) for mark in marks}
    issues = (ROOT / "README.md").read_text().partition("\n## Known issues")[2]
    limits = (ROOT / "docs/known-issues.md").read_text().partition("\n## Limits")[2]
    for bug in bugs:
        for kind, listed in [("issue", issues), ("limit", limits)]:
            if (bug.kind == kind) != (f"journal/bugs/{bug.page})" in listed):
                yield f"{bug.page} says {bug.state!r}, and the known {kind}s disagree"
        if bug.needs_test and (bug.kind, bug.name) not in tested:
            yield f"{bug.page} says {bug.state!r}, and no test is expected to fail as 'known {bug.kind} {bug.name}'"
    for kind, name in tested - {(bug.kind, bug.name) for bug in bugs if bug.needs_test}:
        yield f"a test is expected to fail as 'known {kind} {name}', and the journal has no such {kind}"


def main() -> None:
    bugs, decisions = list(read_bugs()), list(read_decisions())
    if sys.argv[1:] == ["--index"]:
        (BUGS / "INDEX.md").write_text(index_of_bugs(bugs))
        (DECISIONS / "INDEX.md").write_text(index_of_decisions(decisions))
    elif sys.argv[1:]:
        sys.exit(__doc__)
    sys.exit("\n".join(problems(bugs, decisions)) or None)


if __name__ == "__main__":
    main()
