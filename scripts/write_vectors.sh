#!/usr/bin/env bash
# Rewrites the vectors of the unreleased protocol. Review the difference before you commit it.
set -euo pipefail
cd "$(dirname "$0")/.."
WRITE_VECTORS=1 cargo test --workspace --test validator vectors::
WRITE_VECTORS=1 cargo test --workspace --test ledger the_vectors_of_
