"""Runs the promise check of docs/testing/promise-check.md: a fleet, its load and a fixed schedule of faults.

`run` starts the nodes of --host, and applies their share of the schedule. If all nodes are on that host, it also checks
the result. Otherwise run it on every machine with the same options except --host, merge the output directories into
one, and give that to `check`. The exit status is 1 after a violation, a failed step or a process that exited by itself.

A machine without a gateway, planner or emulator may really lose power in the step `power-loss`. Repeat its command before that
step ends, and it continues. Its output directory must survive.
"""

import argparse
import signal
import sys
import threading
import time
from pathlib import Path

import fleet
from machine import CENTERS, Machine, Options
from results import check_results, collect_results
from schedule import Step, create_schedule

TARGET_DIRECTORY = Path(__file__).resolve().parents[2] / "target"
MIN_SATELLITE_COUNT = 16
SETUP_DURATION_S = 10
SINGLE_MACHINE_DEFAULTS = {"satellite_count": MIN_SATELLITE_COUNT, "rate": 50, "sampling_divisor": 20, "time_scale": 2}


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    subparsers = parser.add_subparsers(dest="subcommand", required=True)
    run = subparsers.add_parser("run")
    for subparser in [run, subparsers.add_parser("check")]:
        subparser.add_argument("--output-directory", type=parse_path, required=True, help="records, logs and report")
        subparser.add_argument("--promise-check", type=parse_path, default=TARGET_DIRECTORY / "release/promise-check")
    run.add_argument("--directory", type=parse_path, required=True, help="receives the cluster and its data")
    run.add_argument("--orbital", type=parse_path, default=TARGET_DIRECTORY / "release/orbital")
    run.add_argument("--upgrade-from", type=parse_path, metavar="BINARY", help="start the fleet on release a96668e5")
    run.add_argument(
        "--client-python",
        type=parse_path,
        default=TARGET_DIRECTORY / "python/bin/python",
        help="an interpreter that can import orbital_ledger",
    )
    run.add_argument("--host", default="127.0.0.1", help="this machine's IP address, as INIT_OPTIONS name it")
    run.add_argument("--start-unix-s", type=int, default=int(time.time()) + SETUP_DURATION_S)
    run.add_argument("--first-port", type=int, default=9000, help="the first of --satellite-count + 110 ports")
    run.add_argument("--satellite-count", type=int, default=31)
    run.add_argument("--finality", default="witness", help="as for `orbital cluster init`")
    run.add_argument("--speed", type=int, default=600, help="mission seconds per second of the schedule")
    run.add_argument("--time-scale", type=int, default=1, help="wall seconds per second of the schedule")
    run.add_argument("--rate", type=int, default=20_000, help="entries per second and center")
    run.add_argument("--sampling-divisor", type=int, default=1, help="divides the rates of packets, reads and writes")
    run.add_argument("--single-machine", action="store_true", help=f"use the defaults {SINGLE_MACHINE_DEFAULTS}")
    run.add_argument("--settle-s", type=int, default=300, help="the time from the end of the load to that of the nodes")
    run.add_argument("--only", action="append", default=[], metavar="STEP", help="omit the other faults; repeatable")
    run.add_argument("init_options", nargs="*", metavar="INIT_OPTIONS", help="for `orbital cluster init`, after --")
    arguments = parser.parse_args()
    if arguments.subcommand == "run":
        if arguments.single_machine:
            run.set_defaults(**SINGLE_MACHINE_DEFAULTS)
            arguments = parser.parse_args()
        del arguments.single_machine
    if arguments.subcommand == "run" and arguments.satellite_count < MIN_SATELLITE_COUNT:
        parser.error(f"--satellite-count is {arguments.satellite_count}; the schedule needs {MIN_SATELLITE_COUNT}")
    return arguments


def run_step(machine: Machine, step: Step) -> None:
    machine.print_progress(step.name)
    try:
        step.run(machine)
    except Exception as error:  # noqa: BLE001
        machine.report_error(f"step {step.name} of {step.time_s} s failed: {error!r}")


def wait_for_steps(machine: Machine, threads: list[threading.Thread]) -> None:
    deadline_s = machine.get_time_s() + machine.options.settle_s
    for thread in threads:
        thread.join(max(0, deadline_s - machine.get_time_s()) * machine.options.time_scale)
        if thread.is_alive():
            machine.report_error(f"step {thread.name} has delayed the schedule by {machine.options.settle_s} s")


def run_schedule(machine: Machine) -> None:
    schedule = create_schedule(machine)
    steps = [step for step in schedule if step.time_s > machine.get_time_s()]
    if not machine.cluster.exists() and steps == schedule:
        fleet.create_fleet(machine)
    elif machine.cluster.exists() and steps and steps[0].name == "power-loss":
        machine.read_placement()
    else:
        raise SystemExit(f"a run needs a --start-unix-s in the future, and {machine.cluster} must not exist")
    threads: list[threading.Thread] = []
    delay_s = 0.0
    for step in steps:
        machine.sleep_until(step.time_s + delay_s)
        if step.prerequisites and fleet.has_all_nodes(machine):
            wait_for_steps(machine, [thread for thread in threads if thread.name in step.prerequisites])
            delay_s = machine.get_time_s() - step.time_s
        machine.reap_processes()
        threads.append(threading.Thread(target=run_step, args=(machine, step), name=step.name, daemon=True))
        threads[-1].start()
    has_all_recorders = all(map(machine.has_clients, CENTERS))
    load_end_s = schedule[-1].time_s + delay_s
    # The last reads and history proofs follow the recorders' own timeout, and take minutes on a shared machine.
    end_s = load_end_s + machine.options.settle_s * (2 if fleet.has_all_nodes(machine) else 1)
    while machine.get_time_s() < end_s:
        time.sleep(1)
        machine.reap_processes()
        if has_all_recorders and not machine.list_processes("recorder") and not any(t.is_alive() for t in threads):
            break
    for name in machine.list_processes("recorder") + [thread.name for thread in threads if thread.is_alive()]:
        machine.report_error(f"{name} has not finished")
    # A killed validator would have its newest entries in its write-ahead log only, which the checker does not read.
    machine.stop_processes(machine.list_processes("validator"), signal.SIGTERM)
    machine.stop_processes(machine.list_processes())
    collect_results(machine, int((machine.options.start_unix_s + load_end_s * machine.options.time_scale) * 1000))
    machine.print_progress("finished")


def main() -> int:
    arguments = vars(parse_arguments())
    if arguments.pop("subcommand") == "run":
        machine = Machine(Options(**arguments))
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            run_schedule(machine)
        finally:
            machine.close_machine()
        if not fleet.has_all_nodes(machine):
            return int((machine.output / "errors").exists())
    return int(not check_results(arguments["promise_check"], arguments["output_directory"]))


if __name__ == "__main__":
    sys.exit(main())
