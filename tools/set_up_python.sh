#!/usr/bin/env bash
# Builds the workspace, and creates the environment target/python, which imports orbital_ledger from this checkout.
# It takes the native module from the build that the Rust tests use; `pip install ./python` would compile it again.
set -euo pipefail
cd "$(dirname "$0")/.."

# A test target selects the same dependency features as `cargo test`.
cargo build --locked --workspace --lib --test integration
ln -sf ../../target/debug/liborbital_python.so python/orbital_ledger/_native.abi3.so

python3 -m venv target/python
target/python/bin/python - <<'PYTHON'
import pathlib, subprocess, sys, sysconfig, tomllib

source = pathlib.Path("python").resolve()
project = tomllib.loads((source / "pyproject.toml").read_text())["project"]
requirements = project["dependencies"] + project["optional-dependencies"]["test"]
subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", *requirements], check=True)
pathlib.Path(sysconfig.get_path("purelib"), "orbital_ledger.pth").write_text(f"{source}\n")
PYTHON
