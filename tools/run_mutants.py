#!/usr/bin/env python3
"""Prove that the tests can fail: apply each patch in mutants/ to a copy of HEAD and expect its check to fail.

A patch starts with a line `Check: COMMAND`. The command must pass without the patch, and with it must compile and
report a failed test. The exit status is 1 if any mutant survives or no longer applies.
"""

import argparse
import os
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
CHECK_PREFIX = "Check: "


def run_command(command: list[str], checkout: Path) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"CARGO_TARGET_DIR": str(REPOSITORY / "target" / "mutants")}
    return subprocess.run(command, cwd=checkout, env=environment, text=True, capture_output=True, check=False)


def evaluate_mutant(patch: Path, checkout: Path) -> str:
    """Return "caught", or the reason why the mutant was not."""
    first_line = patch.read_text().partition("\n")[0]
    if not first_line.startswith(CHECK_PREFIX):
        return f"first line does not start with {CHECK_PREFIX!r}"
    check = ["env", *shlex.split(first_line.removeprefix(CHECK_PREFIX))]
    if run_command(check, checkout).returncode != 0:
        return "check fails without the patch"
    if run_command(["git", "apply", str(patch)], checkout).returncode != 0:
        return "patch does not apply"
    result = run_command(check, checkout)
    run_command(["git", "apply", "--reverse", str(patch)], checkout).check_returncode()
    if result.returncode == 0:
        return "survived"
    return "does not compile" if "could not compile" in result.stderr else "caught"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patches", type=Path, nargs="*", default=sorted((REPOSITORY / "mutants").glob("*.patch")))
    patches: list[Path] = parser.parse_args().patches
    failure_count = 0
    with tempfile.TemporaryDirectory() as checkout:
        subprocess.run(["git", "clone", "--quiet", REPOSITORY, checkout], check=True)
        for patch in patches:
            verdict = evaluate_mutant(patch.resolve(), Path(checkout))
            print(f"{patch.stem}: {verdict}", flush=True)
            failure_count += verdict != "caught"
    print(f"{len(patches) - failure_count} passed, {failure_count} failed")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
