#!/usr/bin/env bash
# Builds the `orbital` binary of an earlier commit for the compatibility tests, and prints its path.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$PWD/target/releases/${1:?usage: $0 COMMIT}
mkdir -p "$directory"
git archive "$1" | tar --extract --directory "$directory"
cargo build --quiet --locked --manifest-path "$directory/Cargo.toml" --target-dir "$directory/target"
echo "$directory/target/debug/orbital"
