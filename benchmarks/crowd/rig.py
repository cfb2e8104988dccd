"""One replica set of slow one-core servers under thousands of workers, with real processes on one machine.

    sudo .venv/bin/python benchmarks/crowd/rig.py target/release/embedps dip --load 0.8 --seconds 110

scenarios
    steady    nothing happens
    dip       all servers run at half speed for --lasts seconds, which stands for a surge
    slow      one server does
    cut       one server loses all packets for --lasts seconds, as in a zone's outage
    pause     one server is frozen for that long, while its kernel still confirms packets
    kill      one server is killed, and started again after that long
    burst     all workers start at once: they connect, open their tables, pull, open their sessions and push
    lockstep  all workers' steps are due at once

The servers sleep for what their packets would cost (virtual_core.c), so a run needs about one real core and
3 to 10 GB. It also needs cc, ip, tc, nft, unshare and nsenter. A --load of 1 is the --capacity, which is what
30 workers get. Measure that with `steady --workers 30 --load 2` after a change of the machine or the build.

The last line is PASS, FAIL with the reasons, or VOID if the real cores were too busy to tell.
"""

import argparse
import contextlib
import ctypes
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

from figures import Run, Sample
from servers import BYTE_S, PACKET_S, UNCAPPED, Server, host_of, prepare_machine, resident_bytes, shell

SERVERS = 3
# As on the fleet of 513 servers.
ROWS_PER_SERVER_AND_STEP = 926
# The workers' threads have all started by then.
SETTLING_S = 4
SCRAPE_PERIOD_S = 5
MAX_REAL_LOAD = 0.9
PR_SET_THP_DISABLE = 41
STEADY_SCENARIOS = ("steady", "burst", "lockstep")
SCENARIOS = (*STEADY_SCENARIOS, "dip", "slow", "cut", "pause", "kill")
SERVE = "serve --join {seeds} --threads 1 --memory-limit 3200MiB --log-limit {log_limit}"


def options_parser(description: str, scenarios: Sequence[str] = SCENARIOS) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("program", type=os.path.abspath, help="the embedps command of the workers")
    add("scenario", choices=scenarios)
    add("--servers-program", type=os.path.abspath, help="that of the servers, if it is another")
    add("--load", type=float, default=0.8, help="offered, as a share of the capacity")
    add("--capacity", type=float, default=60_000, help="rows a second for each server")
    add("--workers", type=int, default=3000)
    add("--seconds", type=int, default=90)
    add("--after", type=int, default=5, help="when the fault begins")
    add("--lasts", type=int, default=20)
    add("--prefetch", action="store_true", help="each step's rows are pulled during the step before")
    add("--shards", type=int, default=3)
    add("--grace", type=int, default=60, help="a server that is silent for longer is rebuilt elsewhere")
    add("--rows", type=int, default=150_000)
    add("--log-limit", default="300MiB", help="a member that misses more than this needs a copy")
    add("--packet-us", type=float, default=PACKET_S * 1e6, help="what a packet costs a server")
    add("--byte-ns", type=float, default=BYTE_S * 1e9, help="dearer bytes make a replay dearer")
    add("--link-mbit-s", type=float, help="of one link that all workers share, each way")
    add("--max-gb", type=float, default=10, help="the run is given up at this much memory")
    add("--out", type=Path, help="a folder for the report, the samples and the servers' logs")
    return parser


def bisect(low: float, high: float, is_too_low: Callable[[float], bool]) -> float:
    for _ in range(40):
        middle = (low + high) / 2
        low, high = (middle, high) if is_too_low(middle) else (low, middle)
    return low


def ids_to_draw(rows: int, distinct: int) -> int:
    """How many IDs the standard workload, whose top 0.01% of rows take 40%, needs for so many distinct."""
    edges = sorted({int(1.02**power) for power in range(2000) if 1.02**power < rows} | {rows + 1})
    bins = [((first + end - 1) / 2, end - first) for first, end in itertools.pairwise(edges)]

    def mass(exponent: float, top: float) -> float:
        return float(sum(count * rank**-exponent for rank, count in bins if rank <= top))

    exponent = bisect(0.1, 3, lambda it: mass(it, rows / 1e4 + 0.5) / mass(it, rows) < 0.4)
    chances = [(rank**-exponent / mass(exponent, rows), count) for rank, count in bins]
    return round(bisect(1, 1e7, lambda ids: sum(n * (1 - (1 - it) ** ids) for it, n in chances) < distinct))


def real_idle_s() -> float:
    """Of the mean core that the rig may use."""
    lines = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
    cores = [lines[f"cpu{core}"] for core in os.sched_getaffinity(0)]
    return sum(int(it[2]) + int(it[4]) + int(it[5]) for it in cores) / 100 / len(cores)


class Rig:
    def __init__(self, options: argparse.Namespace, folder: Path, cleanup: contextlib.ExitStack) -> None:
        self.options, self.folder, self.cleanup = options, folder, cleanup
        self.steps_per_s: float = options.capacity / ROWS_PER_SERVER_AND_STEP
        self.size = SERVERS
        self.servers: list[Server] = []
        self.seeds = ",".join(f"{host_of(number)}:7400" for number in range(SERVERS))
        self.peak_gb = self.real_load = 0.0
        # By default glibc keeps an arena for each of hundreds of threads, and maps each part anew.
        tuning = {"ARENA_MAX": "4", "MMAP_THRESHOLD_": "4000000", "TRIM_THRESHOLD_": "200000000"}
        self.env = os.environ | {f"MALLOC_{name}": value for name, value in tuning.items()}
        self.env["EMBEDPS_TOKEN"] = os.urandom(24).hex()

    def start_servers(self) -> None:
        options, program = self.options, self.options.servers_program or self.options.program
        prepare_machine(self.folder, options.link_mbit_s)
        serve = SERVE.format(seeds=self.seeds, log_limit=options.log_limit)
        for number in range(self.size):
            line = [program, *serve.split(), f"--zone=z{number % SERVERS}"]
            server = Server(number, self.folder, line, self.env)
            self.cleanup.callback(server.close)
            server.set_costs(options.packet_us / 1e6, options.byte_ns / 1e9)
            self.servers.append(server)

    def form(self) -> None:
        options, program = self.options, self.options.servers_program or self.options.program
        for line in (
            f"init --nodes {self.size} --shards {options.shards} --grace {options.grace}s",
            f"bench preload --rows {options.rows}",
        ):
            done = subprocess.run(
                [program, *line.split(), "--address", self.seeds], env=self.env, capture_output=True
            )
            if done.returncode:
                sys.exit(f"VOID: {line} has failed: {done.stderr.decode()[-2000:]}")

    def start_workers(self) -> tuple["subprocess.Popen[str]", float]:
        """Returns once they run, with the time at which the window opens."""
        options = self.options
        period_s = options.workers / self.steps_per_s / options.load
        # At this pace a shard grants as much as it does when it is calm.
        primed = f"--prime {options.workers * 10}ms"
        start, settling_s, skipped_s = {
            "burst": ("--cold", SETTLING_S, 0.0),
            "lockstep": (f"{primed} --workload lockstep", 0, 0.0),
        }.get(options.scenario, (f"{primed} --underway", SETTLING_S, period_s / 2 + 1e-3))
        warmup_ms = 1e3 * (settling_s + skipped_s)
        ids = ids_to_draw(options.rows, self.size * ROWS_PER_SERVER_AND_STEP)
        line = (
            f"bench --address {self.seeds} --rows {options.rows} --workers {options.workers} --json "
            f"--drop-overdue --ids-per-step {ids} "
            f"--period {1e3 * period_s:.0f}ms --warmup {warmup_ms:.0f}ms --seconds {options.seconds} "
            f"{start} {'--prefetch' * options.prefetch}"
        )
        # Each worker's thread would take a huge page. The child inherits this.
        ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
        with (self.folder / "report.json").open("w") as report:
            command = [options.program, *line.split()]
            workers = subprocess.Popen(
                command, env=self.env, stdout=report, stderr=subprocess.PIPE, text=True
            )
        self.cleanup.callback(workers.kill)
        assert workers.stderr
        said = ""
        while not (text := workers.stderr.readline()).startswith("running"):
            said += text or sys.exit(f"VOID: the workers did not start: {said[-2000:]}")
        threading.Thread(target=workers.stderr.read, daemon=True).start()
        return workers, time.monotonic() + settling_s

    def act(self, second: int) -> None:
        if second in (self.options.after, self.options.after + self.options.lasts):
            self.set_fault(second == self.options.after)

    def set_fault(self, is_on: bool) -> None:
        victim = self.servers[-1]
        match self.options.scenario:
            case "dip" | "slow" as scenario:
                for server in self.servers if scenario == "dip" else [victim]:
                    server.set_speed(0.5 if is_on else 1)
            case "cut":
                victim.cut_off(is_on)
            case "pause":
                victim.process.send_signal(signal.SIGSTOP if is_on else signal.SIGCONT)
            case "kill" if is_on:
                victim.process.kill()
            case "kill":
                victim.start()

    def watch(self, workers: "subprocess.Popen[str]", opens: float) -> list[Sample]:
        options, samples = self.options, []
        for server in self.servers:
            server.scrape()
        time.sleep(max(0, opens - 1.5 - time.monotonic()))
        for server in self.servers:
            server.set_speed(1)
            if options.link_mbit_s:
                server.share_workers_link()
        began, idle_before_s = time.monotonic(), real_idle_s()
        for second in range(options.seconds + 1):
            for server in self.servers if second % SCRAPE_PERIOD_S == 0 else []:
                threading.Thread(target=server.scrape, daemon=True).start()
            time.sleep(max(0, opens + second - time.monotonic()))
            samples.append([server.sample() for server in self.servers])
            self.act(second)
            pids = [it.process.pid for it in self.servers if it.process.poll() is None] + [workers.pid]
            held_bytes = sum(map(resident_bytes, pids)) + shutil.disk_usage(self.folder).used
            self.peak_gb = max(self.peak_gb, held_bytes / 1e9)
            if self.peak_gb > options.max_gb:
                sys.exit(f"FAIL: the run had taken {options.max_gb} GB after {second} s")
        self.real_load = 1 - (real_idle_s() - idle_before_s) / (time.monotonic() - began)
        return samples

    def run(self) -> Run:
        self.start_servers()
        self.form()
        workers, opens = self.start_workers()
        samples = self.watch(workers, opens)
        for server in self.servers:
            server.set_speed(UNCAPPED)
        return self.finish(workers, samples)

    def finish(self, workers: "subprocess.Popen[str]", samples: list[Sample]) -> Run:
        (self.folder / "samples.json").write_text(json.dumps(samples))
        workers.wait(600)
        report = json.loads((self.folder / "report.json").read_text() or "{}")
        if not report.get("speed"):
            sys.exit(f"FAIL: a promise is broken, or unchecked: {str(report)[:2000]}")
        return Run(report, samples, self.steps_per_s, self.options.shards)


AnyRig = TypeVar("AnyRig", bound=Rig)


def tell(run: Run, options: argparse.Namespace) -> range:
    """Prints the figures, and returns the time whose goodput is judged."""
    print(f"{options.scenario}, load {options.load:.0%}, {options.workers} workers\n{run.timeline()}")
    if options.scenario == "burst":
        # All first steps are work for so long. Its first half also has the connections.
        work_s = min(run.seconds, round(options.workers / run.steps_per_s))
        phases = {"start": range(work_s // 2), "rest": range(work_s // 2, work_s)}
        print(f"seconds until as many steps as workers are saved: {run.saved_after_s(options.workers)}")
        print(f"until half and all of the first steps are: {run.first_steps_s()}; ", end="")
        print(f"at the capacity they take {options.workers / run.steps_per_s:.0f}")
    elif options.scenario in STEADY_SCENARIOS:
        phases = {"early": range(run.seconds // 3), "late": range(run.seconds // 3, run.seconds)}
    else:
        over = options.after + options.lasts
        phases = {"during": range(options.after, over), "after": range(over, run.seconds)}
        print(f"seconds until the backlog has gone: {run.calm_after_s(over)}; ", end="")
        print(f"until all replicas serve: {run.serving_after_s(over)}")
    for name, span in phases.items():
        print(run.describe(name, span))
    servers_mb = max(it.get("resident_bytes", 0) for sample in run.samples for it in sample) / 1e6
    print(run.describe_sockets())
    print(f"a server's most memory: {servers_mb:.0f} MB; errors: {str(run.report['error_messages'])[:300]}")
    if options.scenario == "lockstep":
        # One period, from the first step that is saved.
        first = run.saved_after_s(1) or 0
        return range(first, min(run.seconds, first + round(options.workers / run.steps_per_s / options.load)))
    return list(phases.values())[-1]


def run_alone(kind: type[AnyRig], options: argparse.Namespace) -> tuple[AnyRig, Run]:
    """Starts this program again in namespaces of its own, and runs the rig there."""
    if "RIG_INSIDE" not in os.environ:
        line = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", line, os.environ | {"RIG_INSIDE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("VOID: stopped"))
    # It is private, so the servers' files and marks end with the rig.
    shell("mount -t tmpfs rig /dev/shm")
    folder = Path(tempfile.mkdtemp(dir="/dev/shm"))
    with contextlib.ExitStack() as cleanup:
        if options.out:
            skipped = shutil.ignore_patterns("node*", "core*")
            cleanup.callback(shutil.copytree, folder, options.out, ignore=skipped, dirs_exist_ok=True)
        rig = kind(options, folder, cleanup)
        return rig, rig.run()


def conclude(rig: Rig, misses: list[str]) -> None:
    verdict = "VOID" if rig.real_load > MAX_REAL_LOAD else "FAIL" if misses else "PASS"
    machine = f"real cores {rig.real_load:.0%} busy, {rig.peak_gb:.1f} GB"
    print(f"{verdict}: {'; '.join(misses) or 'it holds'} ({machine})")
    sys.exit(verdict != "PASS")


def main() -> None:
    options = options_parser(__doc__).parse_args()
    if options.scenario not in STEADY_SCENARIOS and options.after + options.lasts >= options.seconds:
        sys.exit("the fault would outlast the run; raise --seconds")
    rig, run = run_alone(Rig, options)
    conclude(rig, run.misses(options.load, tell(run, options), may_elect=options.scenario != "steady"))


if __name__ == "__main__":
    main()
