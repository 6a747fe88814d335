#!/usr/bin/env bash
# Measures the rate limiter on real processes, for journal/decisions/075-one-rate-limiter.md.
#
#   journal/measurements/scripts/measure_limiter.sh pests VALIDATORS [OPTION...]   `standard`, and then `pests`
#   journal/measurements/scripts/measure_limiter.sh bell                           400,000 tx/s, timed from the first cycle on an idle chain
#   journal/measurements/scripts/measure_limiter.sh overload                       seven validators on one processor, at four rates
#   journal/measurements/scripts/measure_limiter.sh wipe VALIDATORS                how soon wiped validators are current again
#
# Run it in a checkout with a release build, on a quiet machine of 16 cores or more. OPTIONs go to `tidewater-lab run`.
set -euo pipefail
bin=$PWD/target/release
work=$(mktemp -d -p .)
trap 'rm -rf "$work"' EXIT

generate() { "$bin/tidewater-lab" generate "$2" "$work/$1" --seed 13 "${@:3}" >/dev/null 2>&1; }

# Runs a workload, and prints one line of its figures.
run() {
    timeout 240 "$bin/tidewater-lab" run "$work/$1" --out "$work/$1.out" "${@:2}" >/dev/null 2>"$work/$1.log" || true
    python3 - "$1" "$work/$1.out/report.json" 2>/dev/null <<'PYTHON' || echo "$1: $(tail -n 1 "$work/$1.log")"
import json, sys
report = json.load(open(sys.argv[2]))
waits = lambda key: "/".join(str(ms and round(ms)) for ms in report[key].values())
returns = sorted(round(seconds or 999) for seconds in report["catch_up_s"])
print(f"{sys.argv[1]}: {report['result']} cycle {waits('cycle_ms')} last {waits('last_15_s_cycle_ms')}",
      f"small {waits('small_venues_cycle_ms')} {report['committed_tps']:.0f} tx/s dup {report['duplicate_share']}",
      f"{report['peak_rss_mb']:.0f} MB {report['cpu_cores']['machines']:.0f} cores",
      *returns[::12], *returns[-3:], *(warning[:150] for warning in report["warnings"]))
PYTHON
    rm -rf "${work:?}/$1"
}

case $1 in
pests)
    for name in standard pests; do
        generate "$name-$2" "$name" --validators "$2" --accounts 1000000 --seconds 46
        run "$name-$2" --patience-s 10 "${@:3}"
    done
    ;;
bell)
    generate bell standard --validators 4 --accounts 1000000 --seconds 24 --rate 400000
    sed -i 's/^warmup_s.*/warmup_s = 0/' "$work/bell/scenario.toml"
    run bell "${@:2}"
    ;;
overload)
    processor=0
    for rate in 200000 400000 800000 1200000; do
        pinned=$PWD/$work/node-$rate
        printf '#!/bin/sh\nexec taskset -c %s %s "$@"\n' "$processor" "$bin/tidewater" >"$pinned"
        chmod +x "$pinned"
        generate "offered-$rate" standard --validators 7 --accounts 1000000 --seconds 18 --rate "$rate"
        processor=$((processor + 2))
    done
    taskset -cp "8-$(($(nproc) - 1))" $$ >/dev/null
    for pinned in "$PWD/$work"/node-*; do
        run "offered-${pinned##*-}" --node-program "$pinned" --node-set execution_threads=1 "${@:2}" &
    done
    wait
    ;;
wipe)
    generate "wipe-$2" wipe --validators "$2" --network internet --seconds 58
    run "wipe-$2" --patience-s 15 "${@:3}"
    ;;
esac
