#!/usr/bin/env bash
# Builds the quickest simulator for this processor, as target/simulator. Its results are those of any build.
# It is optimised with a profile of some seeds. That is recorded once, and still serves after the code
# has changed: delete target/simulator.profdata to record another.
# It needs the llvm-profdata of rustc's LLVM, from `rustup component add llvm-tools` or Debian's llvm-22.
set -euo pipefail
cd "$(dirname "$0")/.."
host=$(rustc --print host-tuple)
profile=$PWD/target/simulator.profdata

# Naming the target keeps the flags from build scripts, and these files apart from other builds'.
build() {
  RUSTFLAGS="-Ctarget-cpu=native $1" cargo build --locked --profile sweep --target "$host" \
    --package tidewater-lab --features remember-verdicts "${@:2}"
}

if [[ ! -e $profile ]]; then
  llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
  profdata=$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata
  [[ -x $profdata ]] || profdata=$(command -v "llvm-profdata-$llvm") || {
    echo "there is no llvm-profdata for LLVM $llvm: run \`rustup component add llvm-tools\`" >&2
    exit 1
  }
  build -Cprofile-generate --target-dir target/counting
  # A process for each run, since threads would contend for the counters. A seed that fails serves as well.
  {
    echo measure all-liars --validators 49 --scaled --rate 200 --seconds 2
    for seed in 3 9 15 21; do echo sim --validators 4..=31 --seeds "$seed" --rigour cargo; done
    for seed in {0..27..2}; do echo sim --validators 4..=31 --seeds "$seed"; done
  } | LLVM_PROFILE_FILE=target/counting/counts/%m.profraw \
    xargs -L 1 -P "${CARGO_BUILD_JOBS:-$(nproc)}" "target/counting/$host/sweep/tidewater-lab" > /dev/null || true
  "$profdata" merge --output "$profile" target/counting/counts
  rm -r target/counting
fi
build "-Cprofile-use=$profile"
cp --remove-destination "target/$host/sweep/tidewater-lab" target/simulator
