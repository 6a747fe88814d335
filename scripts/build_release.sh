#!/usr/bin/env bash
# Builds the program and the Python package's abi3 wheel into dist/, with their checksums.
# It needs Rust, a C compiler and Python 3 with venv. Both run on Linux with this glibc or a later.
set -euo pipefail
cd "$(dirname "$0")/.."

rm -rf dist
cargo build --locked --release --package tidewater-cli
install -D --strip target/release/tidewater dist/tidewater
python3 -m venv target/wheel-builder
target/wheel-builder/bin/pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir dist sdk/python
(cd dist && sha256sum tidewater ./*.whl | tee SHA256SUMS)
