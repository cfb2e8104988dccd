"""The results of runs: as one line each while they run, as JSON to keep, and as a table to read.

A line holds all that the JSON does, so a log of the runs is enough to make the JSON and the plots again:

    result system=redis-memory part=top rows=16000000 workers=12 seconds=10 rows_per_s=431022 p50_ms=210 ...

Times are step waits. `server_ns` and `client_ns` are CPU a row. `timeline_ms` is the longest wait of the
steps due in each 100 ms. An endless wait is `inf` in a line, and `null` in JSON.
"""

import json
import math
import re
import statistics
from pathlib import Path
from typing import Any

from systems import SYSTEMS

Record = dict[str, Any]


def line(record: Record) -> str:
    def text(value: Any) -> str:
        if isinstance(value, list):
            return ",".join(map(text, value))
        if isinstance(value, float):
            return f"{value:.1f}" if value < 100 else f"{value:.0f}"
        return str(value)

    return " ".join(
        ["result", *(f"{key}={text(value)}" for key, value in record.items() if value is not None)]
    )


def parse(log: str) -> list[Record]:
    """Finds the results in any text."""

    def value(text: str) -> Any:
        if "," in text:
            return [value(each) for each in text.split(",")]
        if text == "inf":
            return None
        return json.loads(text) if text[0].isdigit() else text

    return [
        {key: value(text) for key, text in re.findall(r"(\w+)=(\S+)", found)}
        for found in re.findall(r"result((?: \w+=[\w.,-]+)+)", log)
    ]


def load(path: Path) -> list[Record]:
    return json.loads(path.read_text()) if path.exists() else []


def save(records: list[Record], path: Path) -> None:
    path.write_text("[\n" + ",\n".join(map(json.dumps, records)) + "\n]\n")


def select(records: list[Record], part: str) -> dict[str, list[Record]]:
    """The runs of one part that have a speed, by system."""
    runs = [each for each in records if each["part"] == part and "failed" not in each]
    return {name: own for name in SYSTEMS if (own := [each for each in runs if each["system"] == name])}


def table(records: list[Record]) -> str:
    """In Markdown, with every run."""
    rows = [
        "| system | million rows/s | server ns a row | server cores busy | workers' cores busy "
        "| longest wait around a pause, ms |",
        "|---|---|---|---|---|---|",
    ]
    pauses = select(records, "pause")
    for name, runs in select(records, "top").items():
        server, client = (
            statistics.median(run[side] * run["rows_per_s"] / 1e9 for run in runs)
            for side in ("server_ns", "client_ns")
        )
        longest = [
            max(math.inf if ms is None else ms for ms in run["timeline_ms"]) for run in pauses.get(name, [])
        ]
        cells = [
            SYSTEMS[name].label,
            " / ".join(f"{rate / 1e6:.2f}" for rate in sorted(run["rows_per_s"] for run in runs)),
            f"{statistics.median(run['server_ns'] for run in runs):,.0f}",
            f"{server:.1f}",
            f"{client:.1f}",
            " / ".join(f"{ms:,.0f}" for ms in sorted(longest)),
        ]
        rows.append(f"| {' | '.join(cells)} |")
    return "\n".join(
        rows + [f"\nFailed: {each['system']}, {each['part']}" for each in records if "failed" in each]
    )
