#!/usr/bin/env python3
"""Counts the tuning numbers of the consensus code in a commit, tests left out.

A number is a numeric constant of the crates `consensus` and `validator`, a field of `Tuning` or `Waits`, or a
constant of `types/src/protocol.rs` that concerns vertices, parcels or leaders. Unnamed factors, such as halves,
are not counted, and an `Allowance` counts once.

Usage: journal/measurements/scripts/count_numbers.py [COMMIT]
"""

import re
import subprocess
import sys

TUNING = "crates/settings/src/tuning.rs"
PROTOCOL = "crates/types/src/protocol.rs"


def git(*arguments):
    return subprocess.check_output(["git", *arguments], text=True)


def numbers(path, source):
    if path == PROTOCOL:
        source = source.partition("// Which vertices are valid")[2].partition("// The ledger's limits")[0]
        return re.findall(r"^    ([A-Z_]+): \w+ =", source, re.M)
    source = source.split("#[cfg(test)]\nmod tests {")[0]
    structs = re.findall(r"pub struct (?:Tuning|Waits) \{(.*?)\n\}", source, re.S)
    constants = re.findall(r"const ([A-Z_0-9]+): (?:[uif]\d+|usize|Duration)", source)
    return constants + re.findall(r"pub (\w+):", "".join(structs))


commit, total = sys.argv[1] if len(sys.argv) > 1 else "HEAD", 0
listing = ["ls-tree", "-r", "--full-tree", "--name-only", commit]
for path in git(*listing, "crates/consensus/src", "crates/validator/src", TUNING, PROTOCOL).split():
    if "test" not in path and "fixture" not in path and (found := numbers(path, git("show", f"{commit}:{path}"))):
        total += len(found)
        print(path.removeprefix("crates/"), *found)
print(total, "numbers")
