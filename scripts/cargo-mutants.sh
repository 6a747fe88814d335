#!/usr/bin/env bash
# Runs cargo-mutants over the consensus and validator crates, and prints the mutants that no test
# notices. Each pass gives dearer tests the survivors of the pass before.
#
# All of it takes tens of core-hours. To try some, or to share them among machines, give a file with
# some lines of `cargo mutants --list -p tidewater-consensus -p tidewater-validator`.
#
# Usage: [JOBS=8] [PASSES='quick simulator slow'] scripts/cargo-mutants.sh [LIST]
# Needs: cargo install --locked cargo-mutants
set -euo pipefail
list=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."

work=$PWD/target/cargo-mutants
jobs=${JOBS:-$(nproc)}
crates='--package=tidewater-consensus --package=tidewater-validator'
# These take ten seconds or more each. The other tests of the two crates take twenty together.
slow=(no_view_of_a_hostile_graph a_late_starter_among_150 prompt_abstainers the_heaviest_height
    an_honest_validator_is_served_whatever the_wait_does_not_spiral)

export CARGO_PROFILE_DEV_OPT_LEVEL=2 RUST_BACKTRACE=0
# A mutant may allocate without end. And `--fail-fast` is unstable, so the tests are told to allow it.
host=$(rustc --print host-tuple | tr a-z- A-Z_)
export "CARGO_TARGET_${host}_RUNNER=prlimit --data=$((6 << 30)) env RUSTC_BOOTSTRAP=1"

# A mutant that runs out of time counts as caught, so each limit is several times what a busy machine needs.
choose_tests() {
    case $1 in
    quick)
        packages=$crates targets='--lib --test=consensus --test=validator'
        tests=${slow[*]/#/--skip=} timeout_s=300 ;;
    simulator)
        packages=--package=tidewater-sim targets='--test=sim --features=remember-verdicts'
        tests= timeout_s=900 ;;
    slow)
        packages=$crates targets='--test=consensus --test=validator --test=model'
        tests="${slow[*]} order::" timeout_s=1500 ;;
    esac
    tests="-Zunstable-options --fail-fast $tests"
}

# Tries one mutant in this job's copy, and adds it to caught, missed, timeout or unviable.txt.
try() {
    cd "$work/job-$JOB"
    # It is chosen as a shard of one, since `--re` lets through every mutant that deletes a field.
    local file=--file=${1%%:*}
    local shard=$(cargo mutants --list $crates "$file" | it=$1 awk '$0 == ENVIRON["it"] { at = NR } END { print at - 1 "/" NR }')
    RUST_TEST_THREADS=1 cargo mutants --in-place --baseline=skip --timeout="$timeout_s" $crates \
        "$file" --shard="$shard" ${packages//--/--test-} ${targets//--/--cargo-arg=--} -- -- $tests >&2
    for verdict in $(grep -slxF "$1" mutants.out/*.txt); do echo "$1" >> "$work/$pass/${verdict#*/}"; done
}
export -f try
export work crates pass packages targets tests timeout_s

# cargo-mutants' own copies lose the files' times, and so each would build every dependency again.
mkdir -p "$work/job-0"
tar --exclude=./.git --exclude=target -c . | tar -x --touch -C "$work/job-0"
cd "$work/job-0"
if [ "$list" ]; then survivors=$(cat "$list"); else survivors=$(cargo mutants --list $crates); fi
for pass in ${PASSES:-quick simulator slow}; do
    choose_tests "$pass"
    cargo test --quiet $packages $targets -- $tests >&2
    rm -rf "$work/$pass" "$work"/job-[1-9]* && mkdir "$work/$pass" && touch "$work/$pass/missed.txt"
    for ((job = 1; job < jobs; job++)); do cp -a . "$work/job-$job"; done
    grep . <<< "$survivors" | xargs -rd '\n' -n 1 -P "$jobs" --process-slot-var=JOB bash -c 'try "$1"' -
    survivors=$(sort -V "$work/$pass/missed.txt")
    [ "$survivors" ] || break
done
echo "$survivors"
