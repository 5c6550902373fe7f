#!/usr/bin/env python3
"""Measure in simulation what an optimized schedule, rebooking and extra passes each gain.

A problem is a directory with opportunities.ionrc and baseline.ionrc for 96 hours, or `generated[:OPTION...]` for
`orbital plan generate`, as in `generated:--inclination-deg=98:--planes=4`. Each run has 300 burns in the first 80 hours.
With faults, 5% of the passes are missed, a station hears nothing for 12 hours, a center restarts each day, and two
satellites fail after 6 hours. The exit status is 1 if a run has a violation.
"""

import argparse
import json
import math
import os
import random
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from contact_floor import FIRST_CENTER, evaluate_scenario, get_percentile, read_contacts

HOUR_S = 3600
DURATION_S = 96 * HOUR_S
LAST_SUBMIT_S = 80 * HOUR_S
COMMAND_COUNT = 300
MISS_PROBABILITY = 0.05
EPOCH = "2030-01-01T00:00:00Z"

Command = tuple[int, int, int]  # submit_s, center, satellite
Pass = tuple[float, float, int, int]  # start_s, end_s, satellite, peer
Waits = list[tuple[float, float]]  # Per command, the hours until the root proof and until it is on board.


@dataclass(frozen=True)
class Stage:
    name: str
    plan: Path
    has_planner: bool = False


def run_orbital(binary: Path, *arguments: object) -> str:
    return subprocess.run([binary, *map(str, arguments)], check=True, text=True, stdout=subprocess.PIPE).stdout


def locate_problem(binary: Path, name: str, directory: Path) -> Path:
    kind, *options = name.split(":")
    if kind != "generated":
        return Path(name)
    inputs = [f"--elements={directory}/fleet.tle", f"--stations={directory}/stations.csv"]
    opportunities = f"--opportunities={directory}/opportunities.ionrc"
    run_orbital(binary, "plan", "generate", f"--output-directory={directory}", f"--epoch={EPOCH}", *options)
    run_orbital(binary, "plan", "predict", *inputs, f"--start={EPOCH}", f"--duration={DURATION_S}s", opportunities)
    run_orbital(binary, "plan", "baseline", opportunities, f"--output={directory}/baseline.ionrc")
    return directory


def count_nodes(plan: Path) -> tuple[int, int]:
    """Return the numbers of satellites and of centers."""
    nodes = {contact[2] for contact in read_contacts(plan)}
    return max(node for node in nodes if node < FIRST_CENTER), max(nodes) - FIRST_CENTER + 1


def draw_commands(plan: Path, rng: random.Random) -> list[Command]:
    satellite_count, center_count = count_nodes(plan)
    return sorted(
        (rng.randrange(LAST_SUBMIT_S), FIRST_CENTER + rng.randrange(center_count), rng.randint(1, satellite_count))
        for _ in range(COMMAND_COUNT)
    )


def write_scenario(
    directory: Path, plan: Path, actual: Path, commands: list[Command], duration_s: int, seed: int
) -> Path:
    satellite_count, center_count = count_nodes(plan)
    rows = "".join(f"{submit_s},{center},{satellite},burn\n" for submit_s, center, satellite in commands)
    (directory / "commands.csv").write_text(f"submit_s,center,satellite,kind\n{rows}")
    (path := directory / "scenario.toml").write_text(
        f"satellite_count = {satellite_count}\ncenter_count = {center_count}\n"
        f"duration_s = {duration_s}\nseed = {seed}\n"
        f'plan = "{plan.resolve()}"\nactual = "{actual.resolve()}"\ncommands = "commands.csv"\n'
        "[link]\ndelay_ms = 20\nloss = 0.02\nbit_error_rate = 1e-6\n[ground]\nwan = true\nwan_delay_ms = 60\n"
    )
    return path


def simulate_scenario(binary: Path, scenario: Path, commands: list[Command], options: list[str]) -> Waits:
    report = scenario.with_name("report.json")
    run_orbital(binary, "scenario", "run", scenario, f"--report={report}", *options)

    def convert_time(time_s: float | None, command: Command) -> float:
        return math.inf if time_s is None else (time_s - command[0]) / HOUR_S

    rows = zip(json.loads(report.read_text())["commands"], commands, strict=True)
    return [(convert_time(row["root_final_s"], item), convert_time(row["accepted_s"], item)) for row, item in rows]


def write_passes(path: Path, passes: set[Pass]) -> Path:
    path.write_text(
        "".join(
            f"a contact +{start_s} +{end_s} {sender} {receiver} 2000\n"
            for start_s, end_s, satellite, peer in sorted(passes)
            for sender, receiver in ((satellite, peer), (peer, satellite))
        )
    )
    return path


def read_passes(path: Path) -> set[Pass]:
    return {(start_s, end_s, min(nodes), max(nodes)) for start_s, end_s, *nodes in read_contacts(path)}


def format_fault(kind: str, nodes: list[int], start_s: int, end_s: int) -> str:
    return f'[[fault]]\nkind = "{kind}"\nnodes = {nodes}\nstart_s = {start_s}\nend_s = {end_s}\n'


def draw_faults(opportunities: Path, rng: random.Random) -> tuple[set[Pass], list[int], str]:
    """Return the opportunities that fail if booked, the satellites that fail, and the scenario's fault tables."""
    satellite_count, center_count = count_nodes(opportunities)
    centers = range(FIRST_CENTER, FIRST_CENTER + center_count)
    silent_center = rng.choice(centers)
    silence_start_s = rng.randrange(12 * HOUR_S, 48 * HOUR_S)
    failing = {
        item
        for item in sorted(read_passes(opportunities))
        if rng.random() < MISS_PROBABILITY
        or (item[3] == silent_center and 0 <= item[0] - silence_start_s < 12 * HOUR_S)
    }
    down_satellites = rng.sample(range(1, satellite_count + 1), 2)
    tables = format_fault("satellite-down", down_satellites, 6 * HOUR_S, DURATION_S)
    for start_s in range(10 * HOUR_S, LAST_SUBMIT_S, 24 * HOUR_S):
        tables += format_fault("center-down", [rng.choice(centers)], start_s, start_s + 120)
    return failing, down_satellites, tables


def simulate_stage(
    binary: Path, finality: str, stage: Stage, opportunities: Path, has_faults: bool, seed: int
) -> tuple[Waits, float]:
    """Return the simulated waits, and the p99 hours of the two-phase floor."""
    rng = random.Random(seed)
    commands = draw_commands(stage.plan, rng)
    failing, down_satellites, tables = draw_faults(opportunities, rng) if has_faults else (set(), [], "")
    commands = [command for command in commands if command[2] not in down_satellites]
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        actual = write_passes(directory / "actual.ionrc", read_passes(stage.plan) - failing)
        if stage.has_planner:
            available = write_passes(directory / "available.ionrc", read_passes(opportunities) - failing)
            tables += f'[planner]\nopportunities = "{opportunities.resolve()}"\nactual = "{available}"\n'
        scenario = write_scenario(directory, stage.plan, actual, commands, DURATION_S, seed)
        scenario.write_text(scenario.read_text() + tables)
        floor_h = evaluate_scenario(scenario)["floor"]["p99_s"] / HOUR_S
        return simulate_scenario(binary, scenario, commands, [f"--set=finality={finality}"]), floor_h


def list_model_options(finality: str) -> list[str]:
    return ["--finality", finality]


def simulate_expediting(
    binary: Path, finality: str, plan: Path, opportunities: Path, command: Command
) -> tuple[Waits, int, float]:
    """Return the simulated waits, the number of extra passes, and the hours by which the prediction was early."""
    submit_s, center, satellite = command
    with tempfile.TemporaryDirectory() as directory:
        extended = Path(directory, "plan.ionrc")
        files = [f"--plan={plan}", f"--opportunities={opportunities}", f"--output={extended}"]
        subject = [f"--submit-s={submit_s}", f"--center={center}", f"--satellite={satellite}"]
        report = json.loads(
            run_orbital(binary, "plan", "expedite", "--json", *files, *subject, *list_model_options(finality))
        )
        predicted_s = report["with_bookings"]["on_board_at_ms"] // 1000
        scenario = write_scenario(Path(directory), extended, extended, [command], predicted_s + 8 * HOUR_S, 1)
        waits = simulate_scenario(binary, scenario, [command], [f"--set=finality={finality}"])
        return waits, len(report["bookings"]), waits[0][1] - (predicted_s - submit_s) / HOUR_S


def format_waits(waits: Waits) -> str:
    columns = [list(column) for column in zip(*waits, strict=True)]
    return " | ".join(f"{get_percentile(column, 0.5):.2f} / {get_percentile(column, 0.99):.2f}" for column in columns)


def measure_schedules(arguments: argparse.Namespace, pool: ThreadPoolExecutor, problem: Path, optimized: Path) -> None:
    stages = [
        Stage("baseline", problem / "baseline.ionrc"),
        Stage("optimized", optimized),
        Stage("rebooked", optimized, has_planner=True),
    ]
    for has_faults in (False, True):
        floors_h: list[float] = []
        for stage in stages:
            simulate_seed = partial(
                simulate_stage, arguments.binary, arguments.finality, stage, problem / "opportunities.ionrc", has_faults
            )
            runs = list(pool.map(simulate_seed, range(1, arguments.seed_count + 1)))
            floors_h = floors_h or [floor_h for _, floor_h in runs]
            p99s_h = [get_percentile([wait_h for wait_h, _ in waits], 0.99) for waits, _ in runs]
            ratios = [p99_h / floor_h for p99_h, floor_h in zip(p99s_h, floors_h, strict=True)]
            all_waits = format_waits([wait for waits, _ in runs for wait in waits])
            note = f"ratio {statistics.median(ratios):.3f}; by seed " + " ".join(f"{ratio:.3f}" for ratio in ratios)
            print(f"| {stage.name}{', with faults' if has_faults else ''} | {all_waits} | {note} |", flush=True)


def measure_expediting(
    arguments: argparse.Namespace, pool: ThreadPoolExecutor, plan: Path, opportunities: Path
) -> None:
    commands = draw_commands(plan, random.Random(1))[:: max(1, COMMAND_COUNT // arguments.expedited_count)]
    runs = list(
        pool.map(partial(simulate_expediting, arguments.binary, arguments.finality, plan, opportunities), commands)
    )
    late_count = sum(error_h > 5 / 60 for _, _, error_h in runs)
    note = f"{statistics.mean(run[1] for run in runs):.1f} passes; {late_count} of {len(runs)} over 5 min late"
    print(f"| {plan.stem}, expedited | {format_waits([waits[0] for waits, _, _ in runs])} | {note} |", flush=True)


def measure_problem(arguments: argparse.Namespace, name: str, directory: Path) -> None:
    problem, optimized = locate_problem(arguments.binary, name, directory), directory / "optimized.ionrc"
    baseline, opportunities = problem / "baseline.ionrc", problem / "opportunities.ionrc"
    options = [f"--opportunities={opportunities}", f"--baseline={baseline}", f"--output={optimized}"]
    options += list_model_options(arguments.finality)
    start_time = time.monotonic()
    report = json.loads(run_orbital(arguments.binary, "plan", "optimize", "--json", *options, *arguments.option))
    p99s_h = [
        report["optimized"][key]["p99_s"] / HOUR_S for key in ("as_planned", "with_misses", "with_dead_satellite")
    ]
    print(
        f"\n{name}: optimized in {time.monotonic() - start_time:.0f} s, to a p99 of {p99s_h[0]:.2f} h (lower bound "
        f"{report['lower_bound_p99_s'] / HOUR_S:.2f}), {p99s_h[1]:.2f} with misses, {p99s_h[2]:.2f} with a dead satellite"
    )
    print(
        "\n| Plan | Root proof p50 / p99 (h) | On board | p99 over the baseline's two-phase floor |\n|---|---|---|---|"
    )
    with ThreadPoolExecutor(arguments.job_count) as pool:
        if arguments.seed_count:
            measure_schedules(arguments, pool, problem, optimized)
        for plan in (baseline, optimized) if arguments.expedited_count else ():
            measure_expediting(arguments, pool, plan, opportunities)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("problems", nargs="*", default=["generated"])
    parser.add_argument(
        "--binary", type=Path, default=Path(__file__).resolve().parent.parent / "target/release/orbital"
    )
    parser.add_argument("--seed-count", type=int, default=9, help="runs per plan, each with other commands and misses")
    parser.add_argument("--expedited-count", type=int, default=100, help="commands to expedite, each in its own run")
    parser.add_argument("--option", action="append", default=[], help="of the optimizer, as in --option=--seed=2")
    parser.add_argument("--finality", choices=("two-phase", "witness"), default="witness")
    parser.add_argument("--job-count", type=int, default=os.cpu_count())
    parsed_arguments = parser.parse_args()
    for problem_name in parsed_arguments.problems:
        with tempfile.TemporaryDirectory() as output_directory:
            measure_problem(parsed_arguments, problem_name, Path(output_directory))
