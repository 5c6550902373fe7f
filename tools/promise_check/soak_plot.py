"""Plots a soak's samples and receipt latencies as SVG."""

import csv
import json
import math
from collections import defaultdict
from pathlib import Path

from soak_samples import ARCHIVE_PROCESS

Series = dict[str, list[tuple[float, float]]]

WIDTH, PANEL_HEIGHT = 900, 170
LEFT, RIGHT, TOP, BOTTOM = 60, 170, 30, 22
COLORS = ["#0b62a4", "#d9730d", "#2b8a3e", "#862e9c", "#c92a2a", "#666666"]
LATENCY_PERIOD_S = 60


def read_latencies(records_directory: Path, start_unix_s: int) -> Series:
    """Returns quantiles of the time from the scheduled send to the receipt, in milliseconds, over all centers."""
    periods = defaultdict(list)
    for path in records_directory.glob("*.jsonl"):
        scheduled_times_us = {}
        with path.open() as file:
            for timed in map(json.loads, file):
                match timed["event"]:
                    case {"send": request}:
                        scheduled_times_us[request["content"]] = request["scheduled_us"]
                    case {"acknowledged": {"content": content}}:
                        scheduled_us = scheduled_times_us[content]
                        period = (scheduled_us / 1e6 - start_unix_s) // LATENCY_PERIOD_S
                        periods[(period + 0.5) * LATENCY_PERIOD_S].append((timed["time_us"] - scheduled_us) / 1000)
    return {
        name: [
            (time_s, sorted(values)[math.ceil(share * len(values)) - 1]) for time_s, values in sorted(periods.items())
        ]
        for name, share in [("p50", 0.5), ("p99", 0.99), ("maximum", 1)]
    }


def select_series(rows: list[dict[str, str]], column: str, names: list[str]) -> Series:
    return {
        name: [(float(row["time_s"]), float(row[column])) for row in rows if row["process"] == name] for name in names
    }


def draw_panel(title: str, series: Series, end_s: float, fault_times_s: list[float], is_logarithmic: bool) -> list[str]:
    max_value = max([1.0, *(value for points in series.values() for _, value in points)])
    magnitude = 10 ** math.floor(math.log10(max_value))
    top_value = 10 * magnitude if is_logarithmic else math.ceil(max_value / magnitude) * magnitude
    ticks = [10**power for power in range(len(str(top_value)))] if is_logarithmic else [0, top_value / 2, top_value]

    def get_x(time_s: float) -> int:
        return round(LEFT + time_s / end_s * (WIDTH - LEFT - RIGHT))

    def get_y(value: float) -> int:
        share = math.log(max(value, 1), top_value) if is_logarithmic else value / top_value
        return round(PANEL_HEIGHT - BOTTOM - share * (PANEL_HEIGHT - TOP - BOTTOM))

    elements = [f'<text x="{LEFT}" y="{TOP - 10}" font-weight="bold">{title}</text>']
    for tick in ticks:
        elements.append(f'<path d="M{LEFT} {get_y(tick)}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        elements.append(f'<text x="{LEFT - 6}" y="{get_y(tick) + 4}" text-anchor="end">{tick:g}</text>')
    for minute in range(0, int(end_s / 60) + 1, 10 * math.ceil(end_s / 7200)):
        elements.append(
            f'<text x="{get_x(60 * minute)}" y="{PANEL_HEIGHT - 4}" text-anchor="middle">{minute} min</text>'
        )
    marks = "".join(f"M{get_x(time_s)} {PANEL_HEIGHT - BOTTOM}v4" for time_s in fault_times_s)
    elements.append(f'<path d="{marks}" stroke="#999"/>')
    for index, ((name, points), color) in enumerate(zip(series.items(), COLORS, strict=False)):
        coordinates = " ".join(f"{get_x(time_s)},{get_y(value)}" for time_s, value in points)
        elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}"/>')
        elements.append(f'<text x="{WIDTH - RIGHT + 10}" y="{TOP + 8 + 16 * index}" fill="{color}">{name}</text>')
    return elements


def write_plot(directory: Path, start_unix_s: int, stable_processes: list[str], fault_times_s: list[float]) -> None:
    with (directory / "samples.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    end_s = max((float(row["time_s"]) for row in rows), default=1)
    panels = [
        (
            "Memory of processes that are never restarted, MiB",
            select_series(rows, "memory_mib", stable_processes),
            False,
        ),
        ("Threads", select_series(rows, "thread_count", stable_processes), False),
        ("Disk, MiB", select_series(rows, "disk_mib", stable_processes), False),
        ("Disk of the S3 server, MiB", select_series(rows, "disk_mib", [ARCHIVE_PROCESS]), False),
        ("Time to a receipt, ms. Each mark is a fault", read_latencies(directory / "records", start_unix_s), True),
    ]
    size = f'width="{WIDTH}" height="{len(panels) * PANEL_HEIGHT}"'
    lines = [
        f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">',
        f'<rect {size} fill="white"/>',
    ]
    for index, (title, series, is_logarithmic) in enumerate(panels):
        elements = draw_panel(title, series, end_s, fault_times_s, is_logarithmic)
        lines += [f'<g transform="translate(0 {index * PANEL_HEIGHT})">', *elements, "</g>"]
    (directory / "soak.svg").write_text("\n".join([*lines, "</svg>\n"]))
