"""Draws step wait against load, and step wait through a pause. An endless wait is drawn off the top."""

from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator

from peers.job import PAUSE_AFTER_S, PAUSE_S, PERIOD_S
from records import Record, select
from systems import SYSTEMS

TICKS_MS = {1: "1 ms", 10: "10 ms", 100: "100 ms", 1000: "1 s", 10_000: "10 s"}
ENDLESS_MS = 1e6
TARGET_MS = 50


def frame(title: str, across: str, up: str) -> tuple[Figure, Axes]:
    figure = Figure(figsize=(8, 4.6), dpi=130, layout="constrained")
    axes = figure.subplots()
    axes.set(xlabel=across, ylabel=up, yscale="log", ylim=(1, 10_000))
    axes.set_title(title, loc="left", fontweight="bold")
    axes.set_yticks(list(TICKS_MS), list(TICKS_MS.values()))
    axes.yaxis.set_minor_locator(NullLocator())
    axes.grid(axis="y", color="#e6e6e6")
    axes.spines[["top", "right"]].set_visible(False)
    return figure, axes


def finish(figure: Figure, path: Path) -> None:
    figure.legend(loc="outside lower center", ncols=2, frameon=False, fontsize=9)
    figure.savefig(path)


def drawn(wait_ms: float | None) -> float:
    return ENDLESS_MS if wait_ms is None else wait_ms


def wait_against_load(systems: dict[str, list[Record]], path: Path) -> None:
    figure, axes = frame(
        "Step wait against load, on four server cores", "million rows a second", "p99 step wait"
    )
    for name, runs in systems.items():
        runs = sorted(runs, key=lambda run: run["workers"])
        rates, waits = [run["rows_per_s"] / 1e6 for run in runs], [drawn(run["p99_ms"]) for run in runs]
        axes.plot(rates, waits, "o-", markersize=4, color=SYSTEMS[name].color, label=SYSTEMS[name].label)
    axes.set_xlim(left=0)
    axes.axhline(TARGET_MS, color="#777777", linestyle=":", linewidth=1, label=f"the target, {TARGET_MS} ms")
    finish(figure, path)


def wait_through_pause(systems: dict[str, list[Record]], path: Path) -> None:
    title = f"One server is paused for {PAUSE_S} s"
    figure, axes = frame(
        title, "when the step was due, in seconds after the pause began", "longest step wait"
    )
    axes.axvspan(0, PAUSE_S, color="#f0f0f0", zorder=0)
    axes.text(PAUSE_S / 2, 7000, "paused", color="#666666", ha="center", va="center")
    for name, runs in systems.items():
        worst = max(runs, key=lambda run: max(map(drawn, run["timeline_ms"])))
        waits = [drawn(wait) for wait in worst["timeline_ms"]]
        times = [(slot + 0.5) * PERIOD_S - PAUSE_AFTER_S for slot in range(len(waits))]
        offered = worst["workers"] * worst["rows_per_step"] / PERIOD_S
        label = f"{SYSTEMS[name].label}, at {offered / 1e6:.1f} M rows/s"
        axes.plot(times, waits, linewidth=1.6, color=SYSTEMS[name].color, label=label)
    axes.margins(x=0)
    finish(figure, path)


def draw(records: list[Record], folder: Path) -> None:
    if loads := select(records, "load"):
        wait_against_load(loads, folder / "load.png")
    if pauses := select(records, "pause"):
        wait_through_pause(pauses, folder / "pause.png")
