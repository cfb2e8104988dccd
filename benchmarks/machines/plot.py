"""Draws the runs under RESULTS, and prints them as a table. An endless wait is drawn off the top.

plot.py RESULTS
"""

import json
import sys
from itertools import groupby
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Run = dict[str, Any]
ENDLESS_MS = 1e6


def load(run: Run) -> float:
    """Thousands of rows a second for each server."""
    return float(run["speed"]["rows_per_s"] / run["cluster"]["nodes"] / 1e3)


def frame(axes: Axes, **settings: Any) -> None:
    axes.set(**settings)
    axes.grid(axis="y", color="#e6e6e6")
    axes.spines[["top", "right"]].set_visible(False)


def scaling(runs: list[tuple[str, Run]], path: Path) -> None:
    figure = Figure(figsize=(11, 3.8), dpi=110, layout="constrained")
    wait, busy, cost = figure.subplots(1, 3)
    for folder, group in groupby(runs, lambda named: named[0]):
        same = sorted((run for _, run in group), key=lambda run: run["job"]["workers"])
        loads = [load(run) for run in same]
        waits = [run["speed"]["step_wait_ms"]["p99"] or ENDLESS_MS for run in same]
        wait.plot(loads, waits, "o-", label=folder)
        busy.plot(loads, [100 * run["server_machines"]["busy_share"][1] for run in same], "o-")
        cost.plot(loads, [run["speed"]["per_row"]["server_cpu_ns"] / 1e3 for run in same], "o-")
    across = {"xlabel": "thousand rows a second for each server", "xlim": (0, None)}
    wait.axhline(50, color="#777777", linestyle=":", label="the target")
    frame(wait, title="p99 step wait, ms", yscale="log", ylim=(10, 1000), **across)
    frame(busy, title="The median server's machine, % busy", ylim=(0, 100), **across)
    frame(cost, title="Server CPU, µs a row", ylim=(0, 1.1 * cost.get_ylim()[1]), **across)
    figure.legend(loc="outside lower center", ncols=6, frameon=False)
    figure.savefig(path)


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
    runs = {file: run for file, run in files.items() if "job" in run}
    for file, run in runs.items():
        print(row(f"{file.parent.name}/{file.stem}", run))
    # The standard job's runs are named after their number of workers.
    standard = [(it.parent.name, run) for it, run in runs.items() if it.stem.removeprefix("w").isdigit()]
    scaling(standard, results / "scaling.png")
    faults([file for file in runs if file.stem == "faults"], results / "faults.png")


if __name__ == "__main__":
    main()
