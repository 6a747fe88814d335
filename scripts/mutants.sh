#!/usr/bin/env bash
# Shows that the tests and the simulator can fail: plants each fault of crates/lab/mutants in turn, in
# a copy of the last commit, and runs what its patch names. It succeeds if every fault is caught.
#
# Usage: [SEEDS=0..500] [THREADS=16] scripts/mutants.sh [NAME...]
set -euo pipefail
cd "$(dirname "$0")/.."

# Each of these prints what caught the fault, or nothing. One that does not compile ends the run.
by_tests() {
    cargo test --quiet --no-run "$@" 2> build.log || { cat build.log >&2; return 2; }
    (cargo test "$@" 2>&1 || true) | sed -n 's/^test \(.*\) \.\.\. FAILED$/\1/p' | xargs -r
}

by_simulator() {
    cargo build --quiet --profile checked --package tidewater-lab --features remember-verdicts \
        2> build.log || { cat build.log >&2; return 2; }
    # A fault that stalls the chain makes every seed long, hence the limit.
    (target/checked/tidewater-lab sim --seeds "${SEEDS:-0..500}" --threads "${THREADS:-0}" \
        --stop-after-s 60 2> /dev/null || true) | python3 -c '
import collections, json, sys

summary = json.load(sys.stdin)
if found := summary["violations"]:
    promises = dict(collections.Counter(violation["promise"] for violation in found))
    print(len(found), "of", summary["seeds"], "seeds", promises, "such as: sim", found[0]["replay"])'
}

patches=$PWD/crates/lab/mutants
copy=$PWD/target/mutants
[ $# -gt 0 ] || set -- $(basename -s .patch "$patches"/*.patch)
[ -d "$copy" ] || git init --quiet "$copy"
git -C "$copy" fetch --quiet "$PWD" HEAD
cd "$copy"

missed=0
for name in "$@"; do
    git checkout --quiet --force FETCH_HEAD
    git apply "$patches/$name.patch"
    check=$(sed -n 's/^Caught by: //p' "$patches/$name.patch")
    case $check in
    "the simulator") caught=$(by_simulator) ;;
    *) caught=$(by_tests ${check#cargo test }) ;;
    esac
    if [ "$caught" ]; then echo "$name: caught by $caught"; else echo "$name: MISSED" && missed=1; fi
done
exit $missed
