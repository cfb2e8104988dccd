"""Several replica sets of slow one-core servers, of which one may be slower still.

    sudo .venv/bin/python benchmarks/crowd/sets.py target/release/embedps slow --shards 48

scenarios
    equal   nothing happens, and no shard may be copied
    dip     one set runs at half speed for --lasts seconds, and no shard may be copied
    slow    one set runs at half speed from then on, and the last third of the run must save 80% of the sum

The sum is that of the sets' speeds, times the --capacity of one set alone. A --load of 1 is what equal
sets could save. A run needs what rig.py does, and three real cores.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from figures import Run, Sample
from rig import MAX_REAL_LOAD, ROWS_PER_SERVER_AND_STEP, ids_to_draw, real_idle_s
from servers import UNCAPPED, Server, host_of, prepare_machine, shell

MEMBERS = 3
SLOW_SPEED = 0.5
MIN_SHARE_OF_SUM = 0.8
WARMUP_S = 4
SCRAPE_PERIOD_S = 5


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("program", type=os.path.abspath, help="the embedps command")
    add("scenario", choices=["equal", "dip", "slow"])
    add("--sets", type=int, default=4)
    add("--shards", type=int, default=12)
    add("--load", type=float, default=1.0, help="offered, as a share of what equal sets could save")
    add("--capacity", type=float, default=60_000, help="rows a second for each server")
    add("--workers", type=int, default=40)
    add("--seconds", type=int, default=120)
    add("--after", type=int, default=5, help="when the set slows down")
    add("--lasts", type=int, default=20)
    add("--rows", type=int, default=600_000)
    add("--out", type=Path, help="a folder for the report, the samples and the servers' logs")
    return parser.parse_args()


class Sets:
    def __init__(self, options: argparse.Namespace, folder: Path, cleanup: contextlib.ExitStack) -> None:
        self.options, self.folder, self.cleanup = options, folder, cleanup
        self.steps_per_s: float = options.capacity / ROWS_PER_SERVER_AND_STEP
        self.seeds = ",".join(f"{host_of(number)}:7400" for number in range(MEMBERS))
        self.env = os.environ | {"EMBEDPS_TOKEN": os.urandom(24).hex()}
        self.servers: list[Server] = []
        self.slowed: list[Server] = []
        self.real_load = 0.0

    def command(self, line: str) -> list[str]:
        return [self.options.program, *line.split(), "--address", self.seeds]

    def ask(self, line: str) -> str:
        done = subprocess.run(self.command(line), env=self.env, capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"VOID: {line} has failed: {done.stderr[-2000:]}")
        return done.stdout

    def form(self) -> None:
        options = self.options
        prepare_machine(self.folder, None)
        for number in range(options.sets * MEMBERS):
            serve = f"serve --join {self.seeds} --threads 1 --memory-limit 3200MiB --log-limit 300MiB"
            line = [options.program, *serve.split(), f"--zone=z{number % MEMBERS}"]
            self.servers.append(Server(number, self.folder, line, self.env))
            self.cleanup.callback(self.servers[-1].close)
        self.ask(f"init --nodes {len(self.servers)} --shards {options.shards}")
        self.ask(f"bench preload --rows {options.rows}")
        shards = json.loads(self.ask("status --json"))["shards"]
        members = {member["node"] for member in shards[-1]["members"]}
        self.slowed = [it for it in self.servers if f"{it.host}:7400" in members]

    def start_workers(self) -> "subprocess.Popen[str]":
        options = self.options
        ids = ids_to_draw(options.rows, len(self.servers) * ROWS_PER_SERVER_AND_STEP)
        period_ms = 1e3 * options.workers / self.steps_per_s / options.load
        line = (
            f"bench --rows {options.rows} --workers {options.workers} --json --drop-overdue "
            f"--ids-per-step {ids} --period {period_ms:.0f}ms "
            f"--warmup {WARMUP_S}s --seconds {options.seconds}"
        )
        with (self.folder / "report.json").open("w") as report:
            workers = subprocess.Popen(
                self.command(line), env=self.env, stdout=report, stderr=subprocess.PIPE, text=True
            )
        self.cleanup.callback(workers.kill)
        assert workers.stderr
        said = ""
        while not (text := workers.stderr.readline()).startswith("running"):
            said += text or sys.exit(f"VOID: the workers did not start: {said[-2000:]}")
        threading.Thread(target=workers.stderr.read, daemon=True).start()
        return workers

    def speed_of(self, server: Server, second: int) -> float:
        options = self.options
        lasts = {"equal": 0, "dip": options.lasts, "slow": options.seconds}[options.scenario]
        return SLOW_SPEED if server in self.slowed and 0 <= second - options.after < lasts else 1

    def run(self) -> Run:
        self.form()
        workers, samples = self.start_workers(), list[Sample]()
        opens, idle_before_s = time.monotonic() + WARMUP_S, real_idle_s()
        for server in self.servers:
            server.scrape()
            server.set_speed(1)
        for second in range(self.options.seconds + 1):
            for server in self.servers if second % SCRAPE_PERIOD_S == 0 else []:
                threading.Thread(target=server.scrape, daemon=True).start()
            time.sleep(max(0, opens + second - time.monotonic()))
            samples.append([server.sample() for server in self.servers])
            for server in self.servers:
                server.set_speed(self.speed_of(server, second))
        self.real_load = 1 - (real_idle_s() - idle_before_s) / (time.monotonic() - opens + WARMUP_S)
        for server in self.servers:
            server.set_speed(UNCAPPED)
        (self.folder / "samples.json").write_text(json.dumps(samples))
        workers.wait(600)
        report = json.loads((self.folder / "report.json").read_text() or "{}")
        if not report.get("speed"):
            sys.exit(f"FAIL: a promise is broken, or unchecked: {str(report)[:2000]}")
        return Run(report, samples, self.steps_per_s, self.options.shards)


def judge(sets: Sets, run: Run) -> list[str]:
    """Prints the figures, and returns the misses."""
    options, whole, late = sets.options, range(run.seconds), range(2 * run.seconds // 3, run.seconds)
    speeds = [sets.speed_of(server, late[0]) for server in sets.servers]
    share = run.goodput(late) * len(speeds) / sum(speeds)
    copies = [sum(it.get("copies_total", 0) for it in sample) for sample in run.samples]
    copied, failed = copies[-1] - copies[0], run.steps("failed", whole)
    print(f"{options.scenario}, {options.shards} shards, load {options.load:.0%}\n{run.timeline()}")
    print(run.describe("late", late))
    for name in ("backlog_seconds", "replica_share_ratio"):
        print(f"{name}: {'/'.join(format(it.get(name, 0), '.2g') for it in run.samples[-1])}")
    if copied:
        first_s = next(second for second in whole if copies[second + 1] > copies[0]) + 1 - options.after
        last_s = copies.index(copies[-1]) - options.after
        print(f"{copied:.0f} replicas were copied, from {first_s} to {last_s} s after the set slowed down")
    print(f"the last third saved {share:.0%} of the sum")
    checks = [
        (not run.report["correct"], "a promise is broken, or unchecked"),
        (failed > 0, f"{failed} steps failed"),
        (options.scenario == "slow" and share < MIN_SHARE_OF_SUM, f"{share:.0%} of the sum"),
        (options.scenario != "slow" and copied > 0, f"{copied:.0f} replicas were copied"),
    ]
    return [miss for is_missed, miss in checks if is_missed]


def main() -> None:
    options = parse_options()
    if "RIG_INSIDE" not in os.environ:
        line = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", line, os.environ | {"RIG_INSIDE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("VOID: stopped"))
    shell("mount -t tmpfs rig /dev/shm")
    folder = Path(tempfile.mkdtemp(dir="/dev/shm"))
    with contextlib.ExitStack() as cleanup:
        if options.out:
            skipped = shutil.ignore_patterns("node*", "core*")
            cleanup.callback(shutil.copytree, folder, options.out, ignore=skipped, dirs_exist_ok=True)
        sets = Sets(options, folder, cleanup)
        run = sets.run()
    misses = judge(sets, run)
    verdict = "VOID" if sets.real_load > MAX_REAL_LOAD else "FAIL" if misses else "PASS"
    print(f"{verdict}: {'; '.join(misses) or 'it holds'} (real cores {sets.real_load:.0%} busy)")
    sys.exit(verdict != "PASS")


if __name__ == "__main__":
    main()
