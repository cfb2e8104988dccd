"""The phases of a run on many machines. Each machine does its own part of every one."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from typing import Any

import meeting
import usage

import results

SERVER_PORT = 7400
ROWS_PER_SERVER = 1_000_000
ZONES = 3
HEALTH_PERIOD_S = 2


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.servers, self.workers = options.servers.split(","), options.workers.split(",")
        self.observer, self.embedps = options.observer, options.embedps
        self.index = [*self.servers, *self.workers, self.observer].index(options.host)
        self.data, self.out = options.data, options.out
        self.fanout, self.interface = options.fanout, options.interface
        self.part = self.index - len(self.servers)
        self.is_server, self.is_observer = self.part < 0, self.part == len(self.workers)
        # One in each zone.
        seeds = self.servers[0], self.servers[len(self.servers) // 2], self.servers[-1]
        self.seeds = ",".join(f"{server}:{SERVER_PORT}" for server in seeds)
        self.table = ["--address", self.seeds, "--rows", str(ROWS_PER_SERVER * len(self.servers))]
        self.share = ["--part", f"{self.part}/{len(self.workers)}"]
        self.all_were_right = True

    def start_time(self) -> int:
        """Leaves the workers time to connect."""
        return int(time.time()) + 6 + len(self.servers) // 15

    def announce(self, figure: int) -> int:
        """Returns the observer's figure on the workers' machines too. The servers need none."""
        if self.is_observer:
            meeting.host(len(self.workers), lambda: int(figure))
        return figure if self.is_observer or self.is_server else meeting.attend(self.observer, {})[0]

    def floor(self, name: str, *runs: str) -> str:
        """Returns the floor's table, on the observer."""
        hosts = self.servers + self.workers
        if self.is_observer:
            meeting.host(len(hosts), self.start_time, meeting.OF_ALL)
            lines = b"".join(file for _, file in meeting.host(len(hosts), port=meeting.OF_ALL)[1])
            table = subprocess.check_output([self.fanout, "merge"], input=lines).decode()
            (self.out / f"{name}.txt").write_text(table)
            print(table)
            return table
        start, _ = meeting.attend(self.observer, {}, port=meeting.OF_ALL)
        place = [str(self.index), str(len(self.servers)), ",".join(hosts), str(start), self.data]
        connect = (
            f"connect,copies=1,workers={len(self.workers)},period=4000,warm={4 + len(hosts) // 50},secs=1"
        )
        done = subprocess.run([self.fanout, *place, connect, *runs], stdout=subprocess.PIPE, check=False)
        meeting.attend(self.observer, {}, done.stdout, meeting.OF_ALL)
        return ""

    def start(self) -> None:
        if self.is_server:
            name, zone = f"{self.servers[self.index]}:{SERVER_PORT}", self.index * ZONES // len(self.servers)
            serve = [self.embedps, "serve", "--listen", f"0.0.0.0:{SERVER_PORT}", "--advertise", name]
            self.spawn(
                "server", *serve, "--join", self.seeds, f"--zone=z{zone}", f"--data={self.data / 'node'}"
            )
        self.spawn("usage", sys.executable, usage.__file__, self.interface)

    def spawn(self, name: str, *command: str) -> None:
        with (self.out / f"{name}.log").open("a") as log:
            (self.data / f"{name}.pid").write_text(str(subprocess.Popen(command, stdout=log, stderr=log).pid))

    def stop(self) -> None:
        if self.is_observer:
            meeting.host(len(self.servers + self.workers), port=meeting.OF_ALL)
        else:
            meeting.attend(self.observer, {}, port=meeting.OF_ALL)
        for file in self.data / "server.pid", self.data / "usage.pid":
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                os.kill(int(file.read_text()), signal.SIGKILL)
            file.unlink(missing_ok=True)
        time.sleep(1)
        shutil.rmtree(self.data / "node", ignore_errors=True)

    def form(self, *options: str) -> None:
        began = time.time()
        if self.is_observer:
            self.run("init", "--address", self.seeds, "--nodes", str(len(self.servers)), *options)
        formed = time.time()
        self.announce(0)
        if not self.is_server and not self.is_observer:
            self.run("bench", "preload", *self.table, *self.share)
        self.announce(0)
        if self.is_observer:
            print(f"formed in {formed - began:.0f} s, and filled in {time.time() - formed:.0f} s")

    def load(self, name: str, warmup_s: int | str, seconds: int | str, *options: str) -> results.Run:
        """Returns the result, on the observer."""
        if self.is_observer:
            opens = meeting.host(len(self.workers), self.start_time)[0] + int(warmup_s)
            print(f"{name} is timed from {opens} to {opens + int(seconds)}")
            used = usage.measure(self.servers + self.workers, opens, opens + int(seconds))
            return self.judge(name, meeting.host(len(self.workers))[1], used)
        if not self.is_server:
            (start, ahead_ms), file = meeting.attend(self.observer, {}), self.data / "part.bench"
            file.write_bytes(b"")
            timing = [f"--start-at={start}", f"--warmup={warmup_s}s", f"--seconds={seconds}"]
            clock = [f"--clock-ahead={ahead_ms}", "--clock-error=25ms"]
            self.run(
                "bench",
                *self.table,
                *self.share,
                *timing,
                *clock,
                f"--seed={start}",
                f"--out={file}",
                *options,
            )
            meeting.attend(self.observer, {"part": self.part, "ahead_ms": ahead_ms}, file.read_bytes())
        return {}

    def judge(
        self, name: str, parts: list[tuple[meeting.Report, bytes]], used: dict[str, usage.Figures]
    ) -> results.Run:
        files = [self.data / f"{name}-{report['part']}.bench" for report, _ in parts]
        for file, (_, record) in zip(files, parts, strict=True):
            file.write_bytes(record)
        run = self.ask("bench", "merge", *files)
        if run:
            run["worst_clock_drift_ms"] = round(
                max(abs(it["clock_offset_ms"] - it["ahead_ms"]) for it, _ in parts), 2
            )
            run["server_machines"] = usage.spread(used, self.servers)
            run["worker_machines"] = usage.spread(used, self.workers)
            run["machines"] = used
            (self.out / f"{name}.json").write_text(json.dumps(run, separators=(",", ":")) + "\n")
        (self.out / f"{name}.status").write_text(json.dumps(self.ask("status", "--address", self.seeds)))
        self.all_were_right &= bool(run.get("correct"))
        print(f"{name}: {results.summary(run)}")
        return run

    def watch_health(self, name: str) -> None:
        """On the observer, records the cluster's health from now until this program ends."""

        def watch() -> None:
            with (self.out / f"{name}-health.txt").open("w", buffering=1) as log:
                while True:
                    status = [self.embedps, "status", "--address", self.seeds]
                    lines = subprocess.run(status, capture_output=True, text=True, check=False).stdout
                    print(round(time.time()), *lines.splitlines()[:2], file=log)
                    time.sleep(HEALTH_PERIOD_S)

        if self.is_observer:
            threading.Thread(target=watch, daemon=True).start()

    def ask(self, *arguments: str) -> dict[str, Any]:
        done = subprocess.run([self.embedps, *arguments, "--json"], stdout=subprocess.PIPE, check=False)
        return dict(json.loads(done.stdout or "{}"))

    def run(self, *arguments: str) -> None:
        """Goes on after a failure, so that the others are not left waiting. The merge will tell."""
        with (self.out / "commands.log").open("a") as log:
            print(round(time.time()), *arguments, file=log, flush=True)
            if subprocess.run([self.embedps, *arguments], stdout=log, stderr=log).returncode:
                print(f"embedps {arguments[0]} failed; see {log.name}", file=sys.stderr)
