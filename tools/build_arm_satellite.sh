#!/usr/bin/env bash
# Builds a static orbital-satellite for 64-bit ARM Linux, and prints its path.
# It needs Rust's aarch64-unknown-linux-gnu target and aarch64-linux-gnu-gcc. Arguments go to `cargo build`.
set -euo pipefail
cd "$(dirname "$0")/.."

target=aarch64-unknown-linux-gnu
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUSTFLAGS="-C target-feature=+crt-static"
cargo build --quiet --locked --profile satellite --package orbital-satellite --target $target --target-dir target/arm "$@"
echo "$PWD/target/arm/$target/satellite/orbital-satellite"
