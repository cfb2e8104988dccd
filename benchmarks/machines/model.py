"""Fits the CPU costs in docs/sizing.md to the runs on separate machines, and checks them against others.

A server pays for each replica, row, part and message. A part is one shard's share of one step, and the parts
for one replica set share a message and its packets. A client pays for rows and parts. The fit uses the runs
without faults that saved nearly all that they offered.

    model.py RESULTS FIT,... CHECK,...    which name folders in RESULTS
"""

import json
import sys
from pathlib import Path
from typing import Any

import numpy as np

from results import LEAST_SAVED_SHARE, saved_share

Run = dict[str, Any]
DISTURBED = {"faults", "lost", "zone", "at-once"}


def server(run: Run) -> tuple[list[float], float]:
    """Cores of one server's process, against 1, its replicas, and its rows, parts and messages a second."""
    speed, cluster = run["speed"], run["cluster"]
    rows = speed["rows_per_s"] / cluster["nodes"]
    parts = rows / speed["rows_per_step"] * cluster["shards"]
    replicas = cluster["shards"] * cluster["replicas"] / cluster["nodes"]
    terms = [1, replicas, rows, parts, parts / replicas]
    return terms, rows * speed["per_row"]["server_cpu_ns"] / 1e9


def server_machine(run: Run) -> tuple[list[float], float]:
    """The same for the whole of the median server's machine."""
    return server(run)[0], run["server_machines"]["busy_share"][1]


def client(run: Run) -> tuple[list[float], float]:
    """Seconds of CPU for a step, against its rows and its shards."""
    rows = run["speed"]["rows_per_step"]
    return [rows, run["cluster"]["shards"]], rows * run["speed"]["per_row"]["client_cpu_ns"] / 1e9


def main() -> None:
    results, fit, check = Path(sys.argv[1]), set(sys.argv[2].split(",")), set(sys.argv[3].split(","))
    runs, fitted = {}, []
    for file in sorted(results.glob("*/*.json")):
        run = json.loads(file.read_text())
        if file.parent.name in fit | check and run.get("speed"):
            name = f"{file.parent.name}/{file.stem}"
            runs[name] = run
            steady = saved_share(run) >= LEAST_SAVED_SHARE and file.stem not in DISTURBED
            if steady and file.parent.name in fit:
                fitted.append(name)
    for cost in server, server_machine, client:
        terms, measured = map(np.array, zip(*(cost(runs[name]) for name in fitted), strict=True))
        # Each run is divided by what it measured, so that relative errors are what is least.
        weights = np.linalg.lstsq(terms / measured[:, None], np.ones(len(fitted)), rcond=None)[0]
        print(cost.__name__, *(f"{weight:.3g}" for weight in weights))
        for name, run in runs.items():
            terms, real = cost(run)
            guess, note = weights @ terms, "" if name in fitted else "not fitted"
            print(f"  {name:24} measured {real:.3g}, model {guess:.3g} ({guess / real - 1:+.0%}) {note}")


if __name__ == "__main__":
    main()
