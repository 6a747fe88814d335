#!/usr/bin/env python3
"""Writes the workloads on which a hostile venue makes each byte of its batches cost the most.

    journal/measurements/scripts/costly_amendments.py KIND DIR && tidewater-lab exec DIR --threads 1 --block 1024

A change to one profile has its whole page hashed again. So the venue first makes its pages as long as
its quota allows, and then changes one profile in each, in every block. With `-setup` after the kind, the
trace stops before that: the difference between the two is the cost of the attack.
"""

import json
import sys
from pathlib import Path

VENUES, PAGE, QUOTA, BLOCK, BLOCKS = 60, 1024, 1_000_000, 1024, 100


def mandate(account, venue, allow=True):
    return {"mandate": {"account": account, "venue": venue, "allow": allow}}


def mandates():
    """A thousand pages in which no two neighbours are alike."""
    return 1000, [mandate(account, 1) for account in range(0, 1000 * PAGE, 2)]


def meters():
    """As many pages as the quota fills when every other venue is capped on every account."""
    pages = QUOTA // (VENUES - 1) // PAGE
    caps = [(account, venue) for account in range(pages * PAGE) for venue in range(1, VENUES)]
    return pages, [{"cap": {"account": account, "venue": venue}} for account, venue in caps]


kind, folder = sys.argv[1], Path(sys.argv[2])
pages, setup = {"mandates": mandates, "meters": meters}[kind.removesuffix("-setup")]()
touches = [[mandate(page * PAGE, 2, block % 2 == 0) for page in range(pages)] for block in range(BLOCKS)]
lines = [setup, *([] if kind.endswith("-setup") else touches)]

folder.mkdir(exist_ok=True)
accounts = f"accounts = [{{ count = {pages * PAGE}, asset = 0, venue = 0, balance = 0 }}]"
(folder / "ledger.toml").write_text(f"venues = {VENUES}\nassets = ['USD']\n{accounts}\n")
scenario = "validators = 4\nnetwork = 'none'\nledger = 'ledger.toml'\ntrace = 'trace.jsonl'\nwarmup_s = 0\n"
(folder / "scenario.toml").write_text(scenario)
with (folder / "trace.jsonl").open("w") as trace:
    for at_ms, txs in enumerate(lines):
        padding = [{"noop": {}}] * (-len(txs) % BLOCK)
        print(json.dumps({"at_ms": at_ms, "venue": 0, "txs": txs + padding}), file=trace)
