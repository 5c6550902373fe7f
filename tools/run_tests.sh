#!/usr/bin/env bash
# Runs the Rust tests, then the tests of the Python client, the HTTP API and the console against a real cluster.
# Tests that need third-party data or tools are reported as ignored or skipped; .ci/run runs them.
set -euo pipefail
cd "$(dirname "$0")/.."

# Unlike `cargo test`, nextest runs the tests of all crates in parallel.
export PATH=$PATH:$PWD/target/tools/bin
command -v cargo-nextest >/dev/null || cargo install --locked --root target/tools cargo-nextest
cargo nextest run --locked --workspace --status-level slow
cargo test --locked --workspace --doc --quiet
tools/set_up_python.sh
# Each worker starts its own clusters and browsers. Below 3 cores, the tests run in one process.
target/python/bin/pytest -q --numprocesses $(($(nproc) / 3)) --dist loadgroup --durations 10 python/tests
