#!/usr/bin/env bash
# Fuzzes every decoder, or the named ones, with libFuzzer. Needs `cargo install --locked cargo-fuzz`.
# Usage: run_fuzzer.sh SECONDS_PER_TARGET [TARGET...]. A failing input is saved in fuzz/artifacts.
set -euo pipefail
cd "$(dirname "$0")/.."
duration_s=${1:?expected the seconds per target}
shift

all_targets=$(cargo run --quiet --package orbital-fuzz-targets --example write_seeds fuzz/corpus/seeds)
if [ $# -gt 0 ]; then targets=("$@"); else mapfile -t targets <<<"$all_targets"; fi
cargo fuzz build --sanitizer none --debug-assertions
fuzzer=fuzz/target/$(rustc --print host-tuple)/release/decoder
mkdir -p fuzz/artifacts
status=0
for target in "${targets[@]}"; do
  mkdir -p "fuzz/corpus/$target"
  log=fuzz/artifacts/$target.log
  if ORBITAL_FUZZ_TARGET=$target "$fuzzer" "fuzz/corpus/$target" fuzz/corpus/seeds -max_total_time="$duration_s" \
    -timeout=10 -rss_limit_mb=1024 -artifact_prefix="fuzz/artifacts/$target-" 2>"$log"; then
    echo "$target: $(tail -n 1 "$log")"
  else
    echo "$target: FAILED, see $log"
    status=1
  fi
done
exit "$status"
