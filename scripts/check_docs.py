#!/usr/bin/env python3
"""Checks the documents' links, and runs their marked shell blocks.

    scripts/check_docs.py [--programs DIR | --links-only] [DOCUMENT...]

The blocks of one document that follow `<!-- run -->` are one bash script. It starts in an empty
folder, with the built programs on its PATH and the repository's root in $CLONE. Whatever it leaves
running is ended. The documents name fixed ports, so runs on one machine take turns.
"""

import argparse
import contextlib
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MARKED = re.compile(r"^<!-- run -->\n```(?:sh|bash)\n(.*?)^```", re.M | re.S)
FENCED = re.compile(r"^```.*?^```", re.M | re.S)
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]+))?\)")
TIME_LIMIT_S = 300
# The ports that the documents name, and the one by which a run claims them all.
PORTS, CLAIM = range(7400, 7460), 7399


def prose(document):
    return FENCED.sub("", document.read_text())


def anchors(document):
    headings = re.findall(r"^#+ (.*)", prose(document), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(document):
    for path, anchor in LINK.findall(prose(document)):
        target = document.parent / path if path else document
        if not target.exists():
            yield f"there is no {path}"
        elif anchor and target.suffix == ".md" and anchor not in anchors(target):
            yield f"there is no {path}#{anchor}"


def claim_ports():
    """Waits for any other run, and for the last document's programs, which may be slow to die."""
    deadline = time.monotonic() + 2 * TIME_LIMIT_S
    while True:
        try:
            with contextlib.ExitStack() as claim:
                claim.enter_context(socket.create_server(("127.0.0.1", CLAIM)))
                for port in PORTS:
                    socket.create_server(("127.0.0.1", port)).close()
                return claim.pop_all()
        except OSError as error:
            if time.monotonic() > deadline:
                sys.exit(f"error: another program keeps a port that the documents need: {error}")
            time.sleep(0.2)


def failed_commands(document, programs):
    blocks = MARKED.findall(document.read_text())
    if len(blocks) != document.read_text().count("\n<!-- run -->\n"):
        yield "a mark is not followed by a shell block"
    if not blocks:
        return
    print(f"== {document}", flush=True)
    script = "set -Eeuo pipefail; trap 'echo \"failed: $BASH_COMMAND\" >&2' ERR\n" + "".join(blocks)
    env = {**os.environ, "PATH": f"{programs}:{os.environ['PATH']}", "CLONE": str(ROOT)}
    with claim_ports(), tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        shell = subprocess.Popen(
            ["bash", "-c", script], cwd=folder, env=env, stdin=subprocess.DEVNULL, start_new_session=True
        )
        try:
            problem = shell.wait(TIME_LIMIT_S) and "a command failed"
        except subprocess.TimeoutExpired:
            problem = f"its commands took over {TIME_LIMIT_S} s"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
        if problem:
            for log in sorted(Path(folder).glob("*.log")):
                print(f"-- {log.name}\n{log.read_text()[-2000:]}")
            yield problem


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("documents", nargs="*", type=Path)
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release")
    parser.add_argument("--links-only", action="store_true")
    options = parser.parse_args()
    tracked = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).splitlines()
    problems = [
        f"{document}: {problem}"
        for document in options.documents or [ROOT / name for name in tracked]
        for problem in [
            *broken_links(document),
            *([] if options.links_only else failed_commands(document, options.programs.resolve())),
        ]
    ]
    sys.exit("\n".join(problems) or None)


if __name__ == "__main__":
    main()
