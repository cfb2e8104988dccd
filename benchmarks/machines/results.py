"""Reads the results of runs. As a program, it sums one up, and what followed each fault in it.

results.py RUN.json [FAULT=UNIXTIME...]
"""

import collections
import json
import math
import statistics
import sys
from pathlib import Path
from typing import Any

import usage

Run = dict[str, Any]
# Unix times, each with the headline of `embedps status`.
Health = list[tuple[int, str]]
MAX_WAIT_MS = 50
AFTERMATH_S = 10
LEAST_SAVED_SHARE = 0.97


def floor_waits(table: str) -> dict[int, float]:
    """The floor's p99 wait in ms, by the number of workers."""
    lines = [line.split() for line in table.splitlines() if line.startswith("w")]
    return {int(line[0][1:]): float(line[5]) for line in lines}


def floor_capacity(table: str) -> int:
    """The most workers whose p99 wait is within the target, or twice that of the fewest."""
    waits = floor_waits(table)
    limit = max(MAX_WAIT_MS, 2 * waits[min(waits)])
    return max((workers for workers, wait in waits.items() if wait <= limit < math.inf), default=0)


def floor_busy(tables: str) -> dict[float, float]:
    """The median server's busy share, at each rate in rows a second that most groups kept up with."""
    busy, tried = collections.defaultdict(list), collections.Counter[float]()
    for line in (it.split() for it in tables.splitlines() if it[:1] == "r" and it[1].isdigit()):
        tried[offered := 1e3 * float(line[1])] += 1
        if float(line[4]) <= MAX_WAIT_MS:
            busy[offered].append(float(line[8]) / 100)
    return {rate: statistics.median(it) for rate, it in busy.items() if 2 * len(it) > tried[rate]}


def floor_limit(tables: str) -> float:
    """The rows a second that would fill a server's core, on the line through the floor's runs."""
    busy = floor_busy(tables)
    if len(busy) < 2:
        return math.nan
    slope, idle = statistics.linear_regression(list(busy), list(busy.values()))
    return (1 - idle) / slope if slope > 0 else math.nan


def saved_share(run: Run) -> float:
    """The steps saved in the window, over those due in it. A full backlog no longer grows."""
    job = run["job"]
    return float(run["speed"]["ids_per_s"] * job["period_ms"] / 1e3 / (job["workers"] * job["ids_per_step"]))


def rate(run: Run) -> float:
    """Thousands of rows a second for each server. A run that was not shown to be right has none."""
    return float(run["speed"]["rows_per_s"] / run["cluster"]["nodes"] / 1e3) if run.get("correct") else 0.0


def holds(run: Run) -> bool:
    if not run.get("correct") or run["errors"] or run["skipped_steps"]:
        return False
    return saved_share(run) >= LEAST_SAVED_SHARE and not run["speed"]["backlog_grows"]


def summary(run: Run) -> str:
    if not run.get("correct"):
        return f"WAS NOT SHOWN TO BE RIGHT: {run.get('replicas')}, {run.get('promises')}"
    speed = run["speed"]
    wait, ack = (
        " / ".join(_ms(speed[it][at]) for at in ("p50", "p99", "max")) for it in ("step_wait_ms", "ack_ms")
    )
    lines = [
        f"right; {rate(run):.1f} thousand rows/s a server, "
        f"{(speed['rows_per_step'] or 0) / run['cluster']['shards']:.0f} in a part; "
        f"{run['errors']} steps failed, {run['skipped_steps']} skipped; "
        f"{'it keeps up' if holds(run) else 'it is at or past its limit'}",
        f"p50 / p99 / longest in ms: wait {wait}, acknowledgement {ack}",
    ]
    for side in "server", "worker":
        if used := run[f"{side}_machines"]:
            lines.append(
                f"the median {side}'s machine: {used['busy_share'][1]:.0%} busy "
                f"(the busiest {used['busy_share'][2]:.0%}), "
                f"{used['packets_per_s'][1]:.0f} packets/s, {used['bytes_per_s'][1] / 1e6:.1f} MB/s; "
                f"the least free memory {used['free_mib'][0]} MiB"
            )
    if "pulls" in (used := run["server_machines"]):
        counts = (f"{used[it][3]} {it}" for it in (*usage.COUNTED, "zero_window_probes", "connections"))
        peaks = (f"{used[f'most_{it}'][2]} {it}" for it in usage.PEAKS)
        lines.append(f"all servers: {', '.join(counts)}; on one at most {', '.join(peaks)}")
    return "\n  ".join(lines)


def aftermath(run: Run, fault_at: float) -> str:
    """With prefetch, a pull that meets the fault belongs to a step that is due up to a period later."""
    job = run["job"]
    at_s = fault_at - job["start_at"] - job["warmup_s"]
    slots = slice(
        max(0, int(10 * (at_s - 1))), max(0, int(10 * (at_s + AFTERMATH_S) + job["period_ms"] / 100))
    )
    lines = (run["speed"][f"worst_{it}_ms_per_100_ms"][slots] for it in ("wait", "ack"))
    wait, ack = (_ms(None if None in it else max(it, default=math.nan)) for it in lines)
    return f"at {at_s:.0f} s; the longest wait {wait} ms, and acknowledgement {ack} ms"


def _ms(time: float | None) -> str:
    return "endless" if time is None else f"{time:.0f}"


if __name__ == "__main__":
    result = json.loads(Path(sys.argv[1]).read_text())
    print(summary(result))
    for fault, when in (it.split("=") for it in sys.argv[2:]):
        print(fault, aftermath(result, float(when)))
