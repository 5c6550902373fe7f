#!/usr/bin/env python3
"""Prove that the tests can fail: apply each patch in mutants/ to a copy of HEAD and expect its check to fail.

A patch starts with a line `Check: COMMAND`. The command must pass without the patch, and with it must compile and
report a failed test. The exit status is 1 if any mutant survives or no longer applies.

Each job keeps a checkout and its build under target/mutants, so a later run compiles only what has changed.
"""

import argparse
import itertools
import os
import queue
import shlex
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
CHECK_PREFIX = "Check: "
MAX_BATCH_SIZE = 30
TIMEOUT_STATUS = 124


@dataclass(frozen=True)
class Mutant:
    patch: Path
    check: tuple[str, ...]
    patched_path: str

    def get_build_key(self) -> tuple[str, ...]:
        """Return the words of the check that select what Cargo builds, such as `cargo test -p orbital-root`."""
        return self.check[:4]


def read_mutant(patch: Path) -> Mutant:
    first_line, *lines = patch.read_text().splitlines()
    if not first_line.startswith(CHECK_PREFIX):
        sys.exit(f"the first line of {patch} does not start with {CHECK_PREFIX!r}")
    check = tuple(shlex.split(first_line.removeprefix(CHECK_PREFIX)))
    return Mutant(patch.resolve(), check, next((line for line in lines if line.startswith("+++ ")), ""))


def split_into_batches(mutants: list[Mutant]) -> Iterator[list[Mutant]]:
    """Group the mutants that share a build. Patches of one crate are adjacent, so that few crates are rebuilt."""
    ordered = sorted(mutants, key=lambda mutant: (mutant.get_build_key(), mutant.patched_path))
    for _, members in itertools.groupby(ordered, key=Mutant.get_build_key):
        while batch := list(itertools.islice(members, MAX_BATCH_SIZE)):
            yield batch


def create_checkout(checkout: Path, commit: str) -> None:
    if not checkout.exists():
        subprocess.run(["git", "clone", "--quiet", "--shared", "--no-checkout", REPOSITORY, checkout], check=True)
    subprocess.run(["git", "checkout", "--quiet", "--force", "--detach", commit], cwd=checkout, check=True)


def run_check(check: tuple[str, ...], checkout: Path, timeout_s: int) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"CARGO_TARGET_DIR": str(checkout / "target")}
    command = ["timeout", str(timeout_s), "env", *check]
    return subprocess.run(command, cwd=checkout, env=environment, text=True, capture_output=True, check=False)


def evaluate_mutant(mutant: Mutant, checkout: Path, timeout_s: int) -> str:
    """Return "caught", or the reason why the mutant was not."""
    if subprocess.run(["git", "apply", mutant.patch], cwd=checkout, capture_output=True, check=False).returncode != 0:
        return "patch does not apply"
    result = run_check(mutant.check, checkout, timeout_s)
    subprocess.run(["git", "apply", "--reverse", mutant.patch], cwd=checkout, check=True)
    if result.returncode == 0:
        return "survived"
    if result.returncode == TIMEOUT_STATUS:
        return f"no result within {timeout_s} s"
    return "does not compile" if "could not compile" in result.stderr else "caught"


def evaluate_batch(batch: list[Mutant], checkouts: queue.Queue[Path], timeout_s: int) -> int:
    """Print each verdict, and return the number of mutants that were not caught."""
    checkout = checkouts.get()
    try:
        checks = {mutant.check for mutant in batch}
        passing_checks = {check for check in checks if run_check(check, checkout, timeout_s).returncode == 0}
        failure_count = 0
        for mutant in batch:
            is_usable = mutant.check in passing_checks
            verdict = evaluate_mutant(mutant, checkout, timeout_s) if is_usable else "check fails without the patch"
            print(f"{mutant.patch.stem}: {verdict}\n", end="", flush=True)
            failure_count += verdict != "caught"
        return failure_count
    finally:
        checkouts.put(checkout)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patches", type=Path, nargs="*", default=sorted((REPOSITORY / "mutants").glob("*.patch")))
    parser.add_argument("--job-count", type=int, default=1, help="checkouts that run at once, of several GB each")
    parser.add_argument("--timeout-s", type=int, default=3600, help="for one check, with its build")
    arguments = parser.parse_args()
    mutants = [read_mutant(patch) for patch in arguments.patches]
    commit = subprocess.check_output(["git", "rev-parse", "HEAD"], cwd=REPOSITORY, text=True).strip()
    checkouts: queue.Queue[Path] = queue.Queue()
    for index in range(arguments.job_count):
        checkout = REPOSITORY / "target" / "mutants" / str(index)
        create_checkout(checkout, commit)
        checkouts.put(checkout)
    with ThreadPoolExecutor(arguments.job_count) as pool:
        batches = split_into_batches(mutants)
        failure_count = sum(pool.map(lambda batch: evaluate_batch(batch, checkouts, arguments.timeout_s), batches))
    print(f"{len(mutants) - failure_count} passed, {failure_count} failed")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
