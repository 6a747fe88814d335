#!/usr/bin/env bash
# Fails if the graph shows outside ordering, a lower crate depends on the validator, or the modules of
# `api`, `books` or `cli` import each other in a circle.
# "Inside a validator" in docs/design/architecture.md says why.
cd "$(dirname "$0")/.." || exit
status=0
# Takes what is wrong, and the search that finds it.
none() {
  local what=$1
  shift
  if found=$(git grep -l "$@" ':!*tests*' ':!*fixture*'); then
    echo "$what:" $found
    status=1
  fi
}
none "These name the state of ordering" -wE 'Orderer|Graph|HORIZON_ROUNDS' -- \
  crates/validator/src/{data,finality} crates/{store,workload}/src
none "These name the records of ordering" -wE 'Hinted|Words|EquivocationCharge' -- crates/store/src
none "These depend on the validator" tidewater-validator -- crates/{transport,store,settings}/Cargo.toml
scripts/check_imports.py api books cli || status=1
exit $status
