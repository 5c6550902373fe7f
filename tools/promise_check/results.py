"""Collects what a machine's nodes leave behind, and runs the checker on the output of all machines."""

import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machine import Argument, Machine, Table, get_number, write_toml

# The checker reads this validator's store of each center. It is honest and has no archive.
REFERENCE_VALIDATOR = 4


def write_audit(machine: Machine, name: str, *source: Argument, complete_until_ms: int | None = None) -> None:
    audit = json.loads(
        machine.run_orbital("audit", *source, "--genesis=cluster/genesis.json", "--offline", "--json", has_verdict=True)
    )
    audit["complete_until_ms"] = complete_until_ms
    machine.create_output_path("audits", f"{name}.json").write_text(json.dumps(audit))


def collect_validator(machine: Machine, name: str, load_end_ms: int) -> None:
    data_directory = machine.get_data_directory(name)
    archive = machine.cluster / name / "archive"
    source = [data_directory, f"--archive={archive}"] if archive.exists() else [data_directory]
    if get_number(name) == REFERENCE_VALIDATOR:
        ignore_mirrors = shutil.ignore_patterns("mirror-*", "control")
        shutil.copytree(data_directory, machine.output / "stores" / name, ignore=ignore_mirrors)
    arguments = ["fingerprint", *map(str, source), f"--validator={get_number(name)}"]
    fingerprints = machine.run_orbital(*arguments, binary=machine.options.promise_check)
    machine.create_output_path("fingerprints", f"{name}.jsonl").write_text(fingerprints)
    write_audit(machine, name, *map(str, source))
    if archive.exists():
        write_audit(machine, f"archive-{name}", archive, complete_until_ms=load_end_ms)


def collect_results(machine: Machine, load_end_ms: int) -> None:
    for path in machine.cluster.glob("emulator/data/bookings.jsonl"):
        shutil.copy(path, machine.create_output_path("cluster/emulator/data", path.name))
    names = [name for name in machine.list_local_nodes("validator") if (machine.output / "cluster" / name).exists()]
    with ThreadPoolExecutor(min(os.cpu_count() or 1, 6)) as executor:
        futures = {name: executor.submit(collect_validator, machine, name, load_end_ms) for name in names}
    for name, future in futures.items():
        if error := future.exception():
            machine.report_error(f"cannot collect {name}: {error}")


def read_lines(directory: Path) -> list[str]:
    return [line for path in sorted(directory.glob("*.jsonl")) for line in path.read_text().splitlines()]


def check_results(promise_check: Path, output_directory: Path) -> bool:
    """Writes report.json, prints its violations and the machines' errors, and returns whether there are none."""
    faults: Table = {}
    for key, value in map(json.loads, read_lines(output_directory / "faults")):
        faults.setdefault(key, []).append(value)
    write_toml(output_directory / "faults.toml", faults)
    command = [str(promise_check), "check", "--cluster=cluster", "--faults=faults.toml"]
    for name in ["records", "python-records", "stores", "fingerprints", "audits"]:
        command += [f"--{name}={name}/{path.name}" for path in sorted((output_directory / name).glob("*"))]
    result = subprocess.run(command, cwd=output_directory, stdout=subprocess.PIPE, text=True, check=False)
    (output_directory / "report.json").write_text(result.stdout)
    rules = json.loads(result.stdout or "{}").get("rules", {})
    for name, rule in rules.items():
        if rule["violation_count"] > 0:
            print(f"{name}: {rule['violation_count']} of {rule['evaluation_count']} fail: {rule['examples'][0][:1000]}")
    errors = read_lines(output_directory / "errors")
    for error in errors:
        print(json.loads(error))
    held_count = sum(rule["violation_count"] == 0 for rule in rules.values())
    print(f"{held_count} of {len(rules)} evaluated rules hold; the machines report {len(errors)} errors")
    return result.returncode == 0 and not errors
