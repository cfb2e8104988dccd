"""Measures embedps beside ps-lite, PyTorch RPC and replicated Redis, and draws the plots.

    make benchmarks
    make benchmarks OPTIONS='--rows 500000 --seconds 3 --rounds 1 --out target/trial'     # a quick look

All servers get the same four cores, and the workers the rest; `taskset` chooses among cores. Systems take
turns, and each run starts from a freshly filled table. A run with a wrong answer has no speed. The parts:

    top     12 workers with no pause between steps, --rounds times: the most rows a second
    load    the paced job, at several shares of that system's top rate
    pause   the paced job at 60% of it, with one server stopped for 3 s

It needs redis-server 7 and a C compiler, and for the standard table 20 GB of memory and 50 GB of disk.
ps-lite runs only if $PS_LITE names its source, as peers/ps_lite.py describes.
"""

import argparse
import os
import shutil
import statistics
import sys
import traceback
from pathlib import Path

import plots
import records
from peers.job import PAUSE_AFTER_S, PAUSE_S, PERIOD_S, SERVERS, Trial
from records import Record
from systems import SYSTEMS, Rig

ROOT = Path(__file__).resolve().parent.parent
PARTS = ["top", "load", "pause"]
TOP_WORKERS = 12
PAUSE_LOAD = 0.6
# The backlog that a pause leaves takes longer to work off than the pause took.
PAUSE_RUN_S = PAUSE_AFTER_S + 4 * PAUSE_S


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--parts", nargs="+", choices=PARTS, default=PARTS, help="load and pause need the results of top")
    add("--systems", nargs="+", choices=SYSTEMS, metavar="NAME", help="of:\n" + "\n".join(SYSTEMS))
    add("--embedps", type=Path, default=ROOT / "target/release/embedps", help="the program to measure")
    add("--baseline", type=Path, help="a second one to compare with, such as a build of an earlier commit")
    add("--rows", type=int, default=16_000_000, help="in the table")
    add("--seconds", type=int, default=20, help="of each timed window of top and load")
    add("--rounds", type=int, default=3, help="of top")
    add("--loads", type=float, nargs="+", default=[0.2, 0.4, 0.6, 0.8, 1.0], help="shares of the top rate")
    add("--data", type=Path, help="a folder on the disk to use, instead of the temporary folder")
    add("--out", type=Path, default=ROOT / "benchmarks/results", help="the folder for JSON and plots")
    add("--append", action="store_true", help="keep the results that are already there")
    add("--from-log", type=Path, metavar="FILE", help="run nothing; take the lines that runs printed")
    return parser.parse_args()


def trials_of(part: str, name: str, options: argparse.Namespace, results: list[Record]) -> list[Trial]:
    if part == "top":
        return [Trial(TOP_WORKERS, options.seconds, paced=False)]
    tops = records.select(results, "top").get(name)
    if not tops:
        raise RuntimeError(f"{name} has no top rate to take shares of; run the part `top`, then --append")
    most = statistics.median(run["rows_per_s"] / run["rows_per_step"] for run in tops) * PERIOD_S
    if part == "pause":
        return [Trial(max(1, round(most * PAUSE_LOAD)), PAUSE_RUN_S, pauses_a_server=True)]
    counts = {max(1, round(most * share)) for share in options.loads}
    return [Trial(workers, options.seconds) for workers in sorted(counts)]


def plan(options: argparse.Namespace) -> list[tuple[str, str]]:
    names = options.systems or [name for name in SYSTEMS if options.baseline or "baseline" not in name]
    if "ps-lite" in names and "PS_LITE" not in os.environ:
        if options.systems:
            sys.exit("ps-lite needs $PS_LITE, the folder of its source")
        names.remove("ps-lite")
    if not options.baseline and any("baseline" in name for name in names):
        sys.exit("the baseline systems need --baseline PROGRAM")
    if not shutil.which("redis-server") and any("redis" in name for name in names):
        sys.exit("redis-server is not on the PATH; install it, or leave Redis out with --systems")
    if len(os.sched_getaffinity(0)) < SERVERS + 2:
        sys.exit(f"this needs {SERVERS} cores for the servers and at least 2 for the workers")
    plotted = options.systems or [name for name in names if SYSTEMS[name].plotted]
    turns = {"top": names * options.rounds, "load": plotted, "pause": plotted}
    return [(part, name) for part in PARTS if part in options.parts for name in turns[part]]


def main() -> int:
    options = parse_options()
    options.out.mkdir(parents=True, exist_ok=True)
    path = options.out / "peers.json"
    results = records.load(path) if options.append else []
    rig = Rig({"embedps": options.embedps, "baseline": options.baseline}, options.rows, options.data)
    if options.from_log:
        results += records.parse(options.from_log.read_text())
        records.save(results, path)
    for part, name in [] if options.from_log else plan(options):
        head = {"system": name, "part": part, "rows": options.rows}
        try:
            trials = trials_of(part, name, options, results)
            new = [
                head | {"workers": trial.workers, "seconds": trial.seconds} | figures
                for trial, figures in zip(trials, rig.measure(name, trials), strict=True)
            ]
        except (RuntimeError, OSError, EOFError):
            traceback.print_exc(limit=-1)
            new = [head | {"failed": 1}]
        for record in new:
            if part != "pause":
                record.pop("timeline_ms", None)
            print(line := records.line(record), flush=True)
            results += records.parse(line)
        records.save(results, path)
    plots.draw(results, options.out)
    print(records.table(results), file=sys.stderr)
    return any("failed" in record for record in results)


if __name__ == "__main__":
    sys.exit(main())
