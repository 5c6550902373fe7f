"""The fixed schedule. At any time a center has at most two faulty validators, unless a step declares otherwise."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Concatenate, ParamSpec

import faults
import fleet
import procedures
from machine import CENTERS, Machine, get_number, list_validators

Parameters = ParamSpec("Parameters")

HOUR_MS = 3_600_000
# The load continues for this long after the start of the last fault.
LAST_FAULT_DURATION_S = 60
POWER_LOSS_S = 200
POWER_LOSS_DURATION_S = 12


@dataclass(frozen=True)
class Step:
    # See `Machine.get_time_s`.
    time_s: int
    name: str
    run: Callable[[Machine], None]
    # The names of earlier steps that the schedule assumes to have ended. A machine that runs every node waits for them,
    # and delays all later steps. Several machines cannot, since their drivers do not communicate.
    prerequisites: tuple[str, ...] = ()


def create_step(
    time_s: int,
    name: str,
    function: Callable[Concatenate[Machine, Parameters], None],
    /,
    *arguments: Parameters.args,
    **keywords: Parameters.kwargs,
) -> Step:
    return Step(time_s, name, lambda machine: function(machine, *arguments, **keywords))


def select_satellites(satellites: list[str], group_index: int) -> list[str]:
    """Returns one of 15 disjoint groups. The root tolerates five faulty groups."""
    size = len(satellites) // 15
    return satellites[group_index * size : (group_index + 1) * size]


def list_faults(satellites: list[str]) -> list[Step]:
    """Times count from the start of the load."""
    restored, wiped, byzantine, paused, skewed, damaged, stopped, rekeyed = (
        select_satellites(satellites, index) for index in range(8)
    )
    slow_validators = [f"validator-{center}-{center - 1000}" for center in [1001, 1002, 1005, 1006]]
    # One more than the root tolerates, also while the added satellite is a member.
    readmitted = satellites[: len(satellites) // 3 + 1]
    return [
        create_step(2, "retention", faults.enable_archives, list_validators(1004, [3, 5, 6, 7])),
        create_step(5, "governance", procedures.change_tables),
        create_step(15, "pause", faults.pause_quorum, 1002, 7),
        create_step(20, "byzantine-satellites", faults.run_byzantine_satellites, byzantine, 170),
        create_step(25, "slow", faults.throttle_nodes, slow_validators, 25),
        create_step(25, "old-disk", faults.roll_back_disks, restored, 35),
        create_step(30, "byzantine-validators", faults.run_byzantine_validators, 1003, [1, 2], 90),
        create_step(35, "old-disk", faults.roll_back_disks, ["validator-1004-1", "gateway-1005"], 35),
        create_step(40, "planner", faults.restart_in_turn, ["planner-1", "planner-2"], 60),
        create_step(45, "pause", faults.pause_nodes, ["gateway-1002", *paused], 10),
        create_step(55, "restart", faults.restart_in_turn, list_validators(1001), 28),
        create_step(65, "clock", faults.offset_clocks, ["validator-1002-1"], 10 * HOUR_MS, 25),
        create_step(65, "clock", faults.offset_clocks, ["validator-1002-2", "gateway-1004"], -HOUR_MS // 3, 25),
        create_step(65, "clock", faults.offset_clocks, skewed, 2 * HOUR_MS, 25),
        create_step(75, "bit-flip", faults.flip_bits, ["validator-1005-5"], 20),
        create_step(75, "bit-flip", faults.flip_bits, damaged, 2),
        create_step(80, "restart", faults.restart_nodes, stopped, 15),
        create_step(85, "empty-disk", faults.wipe_nodes, ["validator-1004-2", "gateway-1003", *wiped]),
        create_step(90, "byzantine-gateway", faults.run_subcommand, ["gateway-1002"], 25, "byzantine", "gateway"),
        create_step(95, "backup", faults.restore_from_backup, "validator-1001-3", 5),
        create_step(100, "restart", faults.restart_in_turn, satellites[3 * len(restored) :], 40),
        create_step(105, "planner", faults.pause_nodes, ["planner-1"], 15),
        create_step(110, "restart", faults.restart_center, 1002, 5),
        create_step(115, "restart", procedures.restart_services, 1003),
        create_step(120, "hacked-center", procedures.run_hacked_center, 1004, 24),
        create_step(125, "destroyed-center", procedures.destroy_center, 1006),
        create_step(130, "planner", faults.pause_nodes, ["planner-2"], 15),
        create_step(135, "restart", procedures.restart_services, 1006),
        create_step(170, "overload", procedures.overload_center, 1002, 8),
        create_step(POWER_LOSS_S + 3, "power-loss", procedures.stop_all_nodes),
        create_step(
            POWER_LOSS_S + POWER_LOSS_DURATION_S, "power-loss", procedures.start_all_nodes, POWER_LOSS_DURATION_S, 20
        ),
        create_step(215, "growth", procedures.add_and_retire_nodes),
        create_step(235, "rotation", procedures.rotate_keys, 1003, rekeyed[0]),
        # Otherwise the hacked center has no mirror left.
        replace(create_step(240, "fork", procedures.fork_center, 1005, 20), prerequisites=("destroyed-center",)),
        # It needs the report of every gateway, and the root cannot register a gateway's new key without its quorum.
        replace(
            create_step(310, "readmission", procedures.readmit_satellites, readmitted, 35),
            prerequisites=("hacked-center", "destroyed-center", "fork"),
        ),
    ]


def start_clients(machine: Machine) -> None:
    restored = [get_number(name) for name in select_satellites(fleet.list_satellites(machine), 0)]
    for center in filter(machine.has_clients, CENTERS):
        fleet.start_services(machine, center)
        fleet.start_recorders(machine, center, restored)


def create_schedule(machine: Machine) -> list[Step]:
    """The last step ends the load."""
    options = machine.options
    fault_steps = list_faults(fleet.list_satellites(machine))
    if unknown_names := set(options.only) - {step.name for step in fault_steps}:
        raise SystemExit(f"--only has {sorted(unknown_names)}; expected {sorted({step.name for step in fault_steps})}")
    steps = [create_step(0, "nodes", fleet.start_fleet)]
    load_start_s = fault_offset_s = 5
    if options.upgrade_from:
        load_start_s = 65
        fault_offset_s = 170
        steps += [
            *(create_step(3, "upgrade", fleet.write_released_data, center, 45) for center in CENTERS),
            create_step(55, "upgrade", fleet.upgrade_ground),
            create_step(100, "upgrade", fleet.upgrade_satellites),
            create_step(115, "upgrade", fleet.enable_format),
        ]
    if options.only:
        fault_steps = [step for step in fault_steps if step.name in options.only]
        fault_offset_s -= max(0, fault_steps[0].time_s - 30)
    steps += [replace(step, time_s=step.time_s + fault_offset_s) for step in fault_steps]
    load_end_s = steps[-1].time_s + LAST_FAULT_DURATION_S
    steps.append(create_step(load_start_s, "load", start_clients))
    steps.append(Step(load_end_s, "load-end", fleet.stop_load, tuple(step.name for step in steps)))
    return sorted(steps, key=lambda step: step.time_s)
