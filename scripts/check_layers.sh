#!/usr/bin/env bash
# Fails if an ordering core shows through its seam, or a lower crate depends on the validator.
# "The seam" in docs/design/architecture.md says why.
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
none "These name a core's state" -wE 'Orderer|Graph|HORIZON_ROUNDS|tidewater_ordering' -- \
  crates/validator/src/{parcels,mempool,finality} crates/{store,workload}/src
none "These name a core's records" -wE 'Hinted|Words|TwinCharge' -- crates/store/src
none "These name the next data plane's state" -wE 'Plane|StripeId' -- \
  crates/{validator,consensus,store}/src ':!crates/validator/src/coded.rs'
none "These depend on the validator" tidewater-validator -- crates/{transport,store,settings}/Cargo.toml
exit $status
