"""Keeps a run's results, and adds to each load what the machines used during it.

collect.py RESULTS OUT...    where OUT is each machine's --out folder, in the order of --index
"""

import json
import statistics
import sys
from pathlib import Path


def usage(out: Path, opens: float, closes: float) -> dict[str, float] | None:
    """None for a machine that was lost, or did not run all through the window."""
    file = out / "usage.txt"
    lines = file.read_text().splitlines() if file.exists() else []
    samples = [[int(field) for field in line.split()] for line in lines]
    inside = [sample for sample in samples if opens <= sample[0] <= closes]
    if len(inside) < 2:
        return None
    seconds, busy, ticks, _, received, sent, resent = (
        b - a for a, b in zip(inside[0], inside[-1], strict=True)
    )
    return {
        "busy_share": busy / ticks,
        "least_free_mib": min(sample[3] for sample in inside),
        "packets_per_s": (received + sent) / seconds,
        "resent_per_s": resent / seconds,
    }


def spread(machines: list[dict[str, float] | None]) -> dict[str, list[float]]:
    """The least, the median and the most of each figure. Empty if no machine kept a record."""
    known = [machine for machine in machines if machine]
    columns = {name: [machine[name] for machine in known] for name in known[0]} if known else {}
    return {name: [round(f(it), 3) for f in (min, statistics.median, max)] for name, it in columns.items()}


def main() -> None:
    results, *outs, observer = map(Path, sys.argv[1:])
    results.mkdir(parents=True, exist_ok=True)
    for file in [*observer.glob("*.json"), *observer.glob("*.txt")]:
        if file.name == "usage.txt":
            continue
        text = file.read_text()
        if text.startswith('{"job"'):
            run = json.loads(text)
            opens = run["job"]["start_at"] + run["job"]["warmup_s"]
            used = [usage(out, opens, opens + run["job"]["seconds"]) for out in outs]
            run["server_machines"] = spread(used[: -run["parts"]])
            run["worker_machines"] = spread(used[-run["parts"] :])
            text = json.dumps(run, separators=(",", ":")) + "\n"
        (results / file.name).write_text(text)


if __name__ == "__main__":
    main()
