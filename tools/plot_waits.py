#!/usr/bin/env python3
"""Plot each command's wait for its root proof against its floor, as SVG on standard output.

Usage: plot_waits.py SCENARIO.toml LABEL=REPORT.json [LABEL=REPORT.json] > waits.svg
"""

import argparse
import json
import math
import tomllib
from html import escape
from pathlib import Path

from contact_floor import build_topology, compute_quorum_time, read_commands

WIDTH, HEIGHT = 720, 460
LEFT, RIGHT, TOP, BOTTOM = 56, 24, 64, 52
COLORS = ["#0b62a4", "#d9730d"]


def compute_floors_h(scenario_path: Path) -> dict[int, float]:
    scenario = tomllib.loads(scenario_path.read_text())
    topology = build_topology(scenario, scenario_path.parent)
    return {
        index: (
            compute_quorum_time(topology, command.certified_s, command.center, command.center, 2) - command.submit_s
        )
        / 3600
        for index, command in read_commands(scenario, scenario_path.parent).items()
    }


def read_points(report_path: Path, floors_h: dict[int, float]) -> list[tuple[float, float]]:
    """Return (floor, wait) in hours for each command that became root-final."""
    return [
        (floors_h[command["index"]], (command["root_final_s"] - command["submit_s"]) / 3600)
        for command in json.loads(report_path.read_text())["commands"]
        if command["index"] in floors_h and command["root_final_s"] is not None
    ]


def format_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {attributes}>{escape(text)}</text>'


def format_plot(title: str, series: dict[str, list[tuple[float, float]]]) -> str:
    floors = [floor for points in series.values() for floor, _ in points]
    waits = [wait for points in series.values() for _, wait in points]
    first_hour, last_floor, last_wait = math.floor(min(floors + waits)), math.ceil(max(floors)), math.ceil(max(waits))

    def scale_x(hours: float) -> float:
        return LEFT + (WIDTH - LEFT - RIGHT) * (hours - first_hour) / (last_floor - first_hour)

    def scale_y(hours: float) -> float:
        return HEIGHT - BOTTOM - (HEIGHT - TOP - BOTTOM) * (hours - first_hour) / (last_wait - first_hour)

    def format_line(start: tuple[float, float], end: tuple[float, float], color: str) -> str:
        return f'<path d="M{scale_x(start[0]):.1f} {scale_y(start[1]):.1f}L{scale_x(end[0]):.1f} {scale_y(end[1]):.1f}" stroke="{color}"/>'

    elements = [
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        format_text(LEFT, 24, title, 'font-size="16" font-weight="bold"'),
    ]
    for hour in range(first_hour, last_wait + 1, math.ceil((last_wait - first_hour) / 12)):
        elements.append(format_line((first_hour, hour), (last_floor, hour), "#e4e4e4"))
        elements.append(format_text(LEFT - 8, scale_y(hour) + 4, str(hour), 'text-anchor="end"'))
    for hour in range(first_hour, last_floor + 1, math.ceil((last_floor - first_hour) / 12)):
        elements.append(format_text(scale_x(hour), HEIGHT - BOTTOM + 18, str(hour), 'text-anchor="middle"'))
    elements.append(format_line((first_hour, first_hour), (last_floor, last_floor), "#333"))
    elements.append(format_text(scale_x(last_floor), scale_y(last_floor) + 32, "wait = floor", 'text-anchor="end"'))
    for index, ((label, points), color) in enumerate(zip(series.items(), COLORS)):
        circles = "".join(
            f'<circle cx="{scale_x(floor):.1f}" cy="{scale_y(wait):.1f}" r="2.5"/>' for floor, wait in points
        )
        elements.append(f'<g fill="{color}" fill-opacity="0.6">{circles}</g>')
        elements.append(format_text(LEFT + 280 * index, 46, f"● {label}", f'fill="{color}"'))
    elements.append(
        format_text(WIDTH / 2, HEIGHT - 12, "Two-phase floor of the contact plan (hours)", 'text-anchor="middle"')
    )
    elements.append(
        format_text(-HEIGHT / 2, 18, "Wait for the root proof (hours)", 'text-anchor="middle" transform="rotate(-90)"')
    )
    header = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13" fill="#222">'
    return "\n".join([header, *elements, "</svg>"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("reports", nargs="+", metavar="LABEL=REPORT.json")
    arguments = parser.parse_args()
    if len(arguments.reports) > len(COLORS) or not all("=" in report for report in arguments.reports):
        parser.error(f"expected 1 to {len(COLORS)} arguments of the form LABEL=REPORT.json")
    floors_h = compute_floors_h(arguments.scenario)
    labeled_paths = (report.rsplit("=", 1) for report in arguments.reports)
    series = {label: read_points(Path(path), floors_h) for label, path in labeled_paths}
    print(format_plot(f"Hazardous commands in the {arguments.scenario.resolve().parent.name} scenario", series))
