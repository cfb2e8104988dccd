"""Draws the runs under RESULTS, and prints them as a table. An endless wait is drawn off the top.

plot.py RESULTS
"""

import json
import sys
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Run = dict[str, Any]
ENDLESS_MS = 1e6


def load(run: Run) -> float:
    """Thousands of rows a second for each server."""
    return float(run["speed"]["rows_per_s"] / run["cluster"]["nodes"] / 1e3)


def machines(run: Run) -> int:
    return int(run["cluster"]["nodes"] + run["parts"] + 1)


def frame(axes: Axes, **settings: Any) -> None:
    axes.set(**settings)
    axes.grid(axis="y", color="#e6e6e6")
    axes.spines[["top", "right"]].set_visible(False)


def faults(files: list[Path], path: Path) -> None:
    figure = Figure(figsize=(11, 2.5 * len(files)), dpi=110, layout="constrained")
    for file, (axes,) in zip(files, figure.subplots(len(files), squeeze=False), strict=True):
        run, events = (json.loads(it.read_text()) for it in (file, file.with_name("events.json")))
        waits = run["speed"]["worst_wait_ms_per_100_ms"]
        drawn = [(slot / 10, wait or ENDLESS_MS) for slot, wait in enumerate(waits) if wait != 0]
        axes.plot(*zip(*drawn, strict=True), linewidth=0.7)
        axes.axhline(100, color="#777777", linestyle=":")
        for number, (name, time) in enumerate(events.items()):
            at = time - run["job"]["start_at"] - run["job"]["warmup_s"]
            axes.axvline(at, color="#d62728", linewidth=0.8)
            axes.text(at + 0.4, 700 / 1.4 ** (number % 3), name, color="#d62728", fontsize=8)
        title = f"{file.parent.name}: the longest step wait in each 100 ms"
        frame(axes, title=title, xlabel="s", ylabel="ms", yscale="log", ylim=(10, 1000), xlim=(0, None))
    figure.savefig(path)


def floor_runs(folder: Path) -> list[tuple[float, float]]:
    """The floor's thousands of rows a second for each server, and its p99 wait, at each load."""
    lines = [line.split() for line in (folder / "floor.txt").read_text().splitlines()]
    return [(float(line[1]), float(line[5])) for line in lines if line and line[0].startswith("w")]


def against_floor(runs: dict[Path, Run], path: Path) -> None:
    """One panel for each size of cluster. A run's name says how it differs from the standard job."""
    styles = {
        "": {"label": "embedps", "color": "#1f77b4", "marker": "o"},
        "prefetch": {"label": "embedps, with prefetch", "color": "#2ca02c", "marker": "^"},
        "before": {"label": "embedps before its redesign", "color": "#d62728", "marker": "x"},
    }
    sizes = sorted({machines(run) for run in runs.values()})
    figure = Figure(figsize=(11, 4), dpi=110, layout="constrained")
    for size, axes in zip(sizes, figure.subplots(1, len(sizes), squeeze=False)[0], strict=True):
        same = {file: run for file, run in runs.items() if machines(run) == size}
        for folder, servers in sorted({(it.parent, run["cluster"]["nodes"]) for it, run in same.items()}):
            loads, waits = zip(*floor_runs(folder), strict=True)
            axes.plot([it * servers / 1e3 for it in loads], waits, color="#999999", label="the floor")
        for file, run in same.items():
            variant = file.stem.partition("-")[2]
            style = styles.get("" if variant.isdigit() else variant)
            if style:
                wait = run["speed"]["step_wait_ms"]["p99"] or ENDLESS_MS
                axes.plot(run["speed"]["rows_per_s"] / 1e6, min(wait, 9000), linestyle="", **style)
        axes.axhline(50, color="#777777", linestyle=":", label="the target")
        title = f"{size} one-core machines: p99 step wait, ms"
        frame(axes, title=title, xlabel="million rows a second", xlim=(0, None), yscale="log", ylim=(3, 1e4))
    lines = {line.get_label(): line for axes in figure.axes for line in axes.lines}
    figure.legend(handles=lines.values(), loc="outside lower center", ncols=5, frameon=False)
    figure.savefig(path)


def row(name: str, run: Run) -> str:
    speed, job = run["speed"], run["job"]
    times = [speed["step_wait_ms"]["p50"], speed["step_wait_ms"]["p99"], speed["ack_ms"]["p99"]]
    used = run["server_machines"], run["worker_machines"]
    cells = [
        name,
        job["workers"],
        job["seconds"],
        f"{load(run):.0f}",
        *("endless" if time is None else f"{time:,.0f}" for time in times),
        run["errors"] + run["skipped_steps"],
        *(f"{it['busy_share'][1]:.0%}" if it else "" for it in used),
    ]
    return "| " + " | ".join(map(str, cells)) + " |"


def main() -> None:
    results = Path(sys.argv[1])
    files = {file: json.loads(file.read_text()) for file in sorted(results.glob("*/*.json"))}
    runs = {file: run for file, run in files.items() if run.get("speed")}
    for file, run in runs.items():
        print(row(f"{file.parent.name}/{file.stem}", run))
    against_floor({it: run for it, run in runs.items() if it.stem.startswith("w")}, results / "floor.png")
    faults([file for file in runs if file.stem == "faults"], results / "faults.png")


if __name__ == "__main__":
    main()
