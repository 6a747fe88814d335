#!/usr/bin/env python3
"""Shows that the tests notice each broken safety rule of crates/lab/mutants.toml.

    scripts/mutants.py [--build-only] [NAME...]

All the bugs are planted at once, in a copy of the sources in target/mutants, each behind a test of
the variable MUTANT. So they cost one build. A mutant's tests must pass without it, and fail with it.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "target/mutants"
TIME_LIMIT_S = 600


class Mutant(NamedTuple):
    name: str
    bug: str
    within: str
    right: str
    wrong: str
    tests: str

    @property
    def program(self) -> str:
        return self.tests.split()[0]

    def plant(self, sources: dict[str, bytes]) -> str | None:
        """Changes one of `sources`, or says why it cannot."""
        crate, _, module = self.within.partition("/")
        # Formatting and moves within the crate do not outdate a mutant.
        pattern = re.compile(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", self.right))).encode())
        found = [
            (path, match)
            for path, text in sources.items()
            if path.startswith(f"crates/{crate}/src/{module}") and "tests" not in path
            for match in pattern.finditer(text)
        ]
        if len(found) != 1:
            return f"`{self.right}` is in {self.within} {len(found)} times, so update mutants.toml"
        [(path, match)] = found
        is_on = f'std::env::var_os("MUTANT").is_some_and(|it| it == "{self.name}")'
        switch = f"{{ static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {is_on}); *ON }}"
        either = f"(if {switch} {{ {self.wrong} }} else {{ {self.right} }})"
        sources[path] = match.string[: match.start()] + either.encode() + match.string[match.end() :]
        return None


def read_sources() -> dict[str, bytes]:
    paths = subprocess.check_output(["git", "ls-files", ":!journal"], cwd=ROOT, text=True).splitlines()
    return {path: (ROOT / path).read_bytes() for path in paths if (ROOT / path).is_file()}


def write_copy(sources: dict[str, bytes]) -> None:
    """Leaves unchanged files alone, so that cargo builds only what has changed."""
    for old in COPY.glob("crates/**/*.*"):
        if old.is_file() and str(old.relative_to(COPY)) not in sources:
            old.unlink()
    for name, text in sources.items():
        path = COPY / name
        if not path.exists() or path.read_bytes() != text:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(text)


def build(programs: set[str]) -> dict[str, str]:
    """The path of each test program."""
    command = ["cargo", "test", "--locked", "--workspace", "--no-run", "--target-dir=target"]
    command += ["--message-format=json-render-diagnostics", *(f"--test={name}" for name in programs)]
    env = {**os.environ, "RUSTFLAGS": "--cap-lints=allow"}
    built = subprocess.run(command, cwd=COPY, env=env, stdout=subprocess.PIPE, text=True)
    if built.returncode:
        sys.exit("FAILED: the mutants do not compile, so update mutants.toml")
    artifacts = (line for line in map(json.loads, built.stdout.splitlines()) if line.get("executable"))
    return {it["target"]["name"]: it["executable"] for it in artifacts if it["target"]["kind"] == ["test"]}


def failures(tests: str, mutant: str, programs: dict[str, str]) -> list[str]:
    program, *filters = tests.split()
    ran = subprocess.run(
        [programs[program], "--test-threads=2", "--include-ignored", *filters],
        env={**os.environ, "MUTANT": mutant, "RUST_BACKTRACE": "0"},
        cwd=COPY,
        capture_output=True,
        text=True,
        timeout=TIME_LIMIT_S,
    )
    return re.findall(r"^test (\S+) .*\.\.\. FAILED$", ran.stdout, re.M)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help="try only these")
    parser.add_argument("--build-only", action="store_true")
    options = parser.parse_args()
    table = tomllib.loads((ROOT / "crates/lab/mutants.toml").read_text())
    if unknown := set(options.names) - set(table):
        parser.error(f"there is no mutant {', '.join(unknown)}")

    sources, mutants = read_sources(), [Mutant(name, **fields) for name, fields in table.items()]
    problems = {it.name: problem for it in mutants if (problem := it.plant(sources))}
    chosen = [it for it in mutants if it.name not in problems and it.name in (options.names or table)]
    write_copy(sources)
    programs = build({it.program for it in chosen}) if chosen else {}
    if options.build_only:
        return

    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 8)) as pool:
        unmutated = {tests: pool.submit(failures, tests, "", programs) for tests in {it.tests for it in chosen}}
        mutated = {it: pool.submit(failures, it.tests, it.name, programs) for it in chosen}
        for mutant, run in mutated.items():
            try:
                if broken := unmutated[mutant.tests].result():
                    problems[mutant.name] = f"{broken[0]} fails without it"
                elif caught := run.result():
                    print(f"{mutant.name}: caught by {len(caught)}, such as {caught[0]}", flush=True)
                else:
                    problems[mutant.name] = f"no test in `{mutant.tests}` notices this: {mutant.bug}"
            except subprocess.TimeoutExpired:
                problems[mutant.name] = f"`{mutant.tests}` took over {TIME_LIMIT_S} s"
    sys.exit("\n".join(f"FAILED {name}: {problem}" for name, problem in problems.items()) or None)


if __name__ == "__main__":
    main()
