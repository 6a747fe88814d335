#!/usr/bin/env bash
# Shows that the simulator can fail: plants each bug of crates/lab/planted-bugs in turn, in a copy of
# the last commit, and sweeps some seeds. It succeeds if every bug is caught.
#
# Usage: [SEEDS=0..500] [THREADS=16] scripts/plant-bugs.sh [NAME...]
set -euo pipefail
cd "$(dirname "$0")/.."

patches=$PWD/crates/lab/planted-bugs
copy=$PWD/target/planted-bugs
[ $# -gt 0 ] || set -- $(basename -s .patch "$patches"/*.patch)
[ -d "$copy" ] || git init --quiet "$copy"
git -C "$copy" fetch --quiet "$PWD" HEAD
cd "$copy"

missed=0
for name in "$@"; do
    git checkout --quiet --force FETCH_HEAD
    git apply "$patches/$name.patch"
    cargo build --quiet --profile sim --package tidewater-lab --features remember-verdicts
    # A bug that stalls the chain makes every seed long, hence the limit.
    summary=$(target/sim/tidewater-lab sim --seeds "${SEEDS:-0..500}" --threads "${THREADS:-0}" \
        --stop-after-s 20 2>/dev/null) || true
    python3 - "$name" 3<<<"$summary" <<'PYTHON' || missed=1
import collections, json, sys

summary = json.load(open(3))
found = summary["violations"]
promises = dict(collections.Counter(violation["promise"] for violation in found))
print(f"{sys.argv[1]}: caught by {len(found)} of {summary['seeds']} seeds {promises}")
if not found:
    sys.exit(1)
print(f"    sim {found[0]['replay']}: {found[0]['evidence']}")
PYTHON
done
exit $missed
