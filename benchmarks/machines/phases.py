"""The phases of a run on many machines. Each machine does its own part of every one."""

import argparse
import collections
import contextlib
import gzip
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any

import meeting
import usage

import results

SERVER_PORT = 7400
ZONES = 3
HEALTH_PERIOD_S = 5


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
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
        self.table = ["--address", self.seeds, "--rows", str(options.rows * len(self.servers))]
        self.share = ["--part", f"{self.part}/{len(self.workers)}"]
        self.all_were_right = True
        # What results call each machine, so that they can be published.
        self.names = {host: f"s{number}" for number, host in enumerate(self.servers)}
        self.names |= {host: f"w{number}" for number, host in enumerate(self.workers)}

    def start_time(self) -> int:
        """Leaves the workers time to connect."""
        return int(time.time()) + 5 + max(len(self.servers) // 15, (self.options.crowd or 0) // 120)

    def keep(self, file: str, text: str) -> None:
        hosts = re.compile(rf"\b({'|'.join(map(re.escape, self.names))})\b")
        (self.out / file).write_text(hosts.sub(lambda host: self.names[host[0]], text) + "\n")

    def meet(self, report: meeting.Report) -> list[meeting.Report]:
        """Waits for all machines. Returns their reports, on the observer."""
        if self.is_observer:
            return [it for it, _ in meeting.host(len(self.servers + self.workers), port=meeting.OF_ALL)[1]]
        meeting.attend(self.observer, report, port=meeting.OF_ALL)
        return []

    def announce(self, figure: int, to_servers: bool = False) -> int:
        """Returns the observer's figure on the workers' machines too."""
        guests = self.servers + self.workers if to_servers else self.workers
        port = meeting.OF_ALL if to_servers else meeting.OF_WORKERS
        if self.is_observer:
            return meeting.host(len(guests), lambda: int(figure), port)[0]
        return meeting.attend(self.observer, {}, port=port)[0] if to_servers or not self.is_server else figure

    def tell(self, line: str, is_met: bool, figures: str) -> None:
        """Prints a verdict, and adds it to the others."""
        verdict = f"{line}: {'MET' if is_met else 'MISSED'}: {figures}"
        print(verdict)
        with (self.out / "verdicts.txt").open("a") as verdicts:
            print(verdict, file=verdicts)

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
            place = ["--join", self.seeds, f"--zone=z{zone}", f"--data={self.data / 'node'}"]
            self.spawn("server", *serve, *place, "--http", usage.METRICS_ADDRESS)
        self.spawn("usage", sys.executable, usage.__file__, self.interface, self.options.tunnel)

    def spawn(self, name: str, *command: str) -> None:
        with (self.out / f"{name}.log").open("a") as log:
            (self.data / f"{name}.pid").write_text(str(subprocess.Popen(command, stdout=log, stderr=log).pid))

    def stop(self) -> None:
        self.meet({})
        for file in self.data / "server.pid", self.data / "usage.pid":
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                os.kill(int(file.read_text()), signal.SIGKILL)
            file.unlink(missing_ok=True)
        time.sleep(1)
        shutil.rmtree(self.data / "node", ignore_errors=True)
        # A server that started now could otherwise find one of the old cluster.
        self.meet({})

    def form(self, *options: str) -> None:
        """Keeps when each server was ready, and when each workers' machine had loaded its rows."""
        # The command may reach the machines at different times, which is no part of forming.
        self.meet({})
        began = time.time()
        if self.is_observer:
            self.run("init", "--address", self.seeds, "--nodes", str(len(self.servers)), *options)
        elif self.is_server:
            usage.wait_until_ready()
        formed = time.time()
        self.announce(0)
        filling = time.time()
        if not self.is_server and not self.is_observer:
            self.run("bench", "preload", *self.table, *self.share)
        reports = self.meet({"host": self.options.host, "done": time.time()})
        if self.is_observer:
            filled = time.time()
            print(f"formed in {formed - began:.0f} s, and filled in {filled - filling:.0f} s")
            done = {it["host"]: round(it["done"] - it["clock_offset_ms"] / 1e3, 1) for it in reports}
            self.keep(
                "form.json", json.dumps({"began": began, "formed": formed, "filling": filling, "done": done})
            )
            self.gather("form", int(began), (int(filling), int(filled)))
            self.keep("form.status", json.dumps(self.ask("status", "--address", self.seeds)))

    def load(self, name: str, warmup_s: int | str, seconds: int | str, *options: str) -> results.Run:
        """Returns the result, on the observer."""
        if self.is_observer:
            start = meeting.host(len(self.workers), self.start_time)[0]
            window = start + int(warmup_s), start + int(warmup_s) + int(seconds)
            print(f"{name} is timed from {window[0]} to {window[1]}; it is now {time.time():.0f}")
            parts = meeting.host(len(self.workers))[1]
            return self.judge(name, parts, *self.gather(name, start, window))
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

    def gather(
        self, name: str, start: int, window: tuple[int, int]
    ) -> tuple[dict[str, usage.Figures], usage.Figures]:
        """Keeps a run's samples. Returns what each machine used in its window, and all histograms' sum."""
        read = usage.read(self.servers + self.workers, start - usage.SAMPLE_PERIOD_S, *window)
        samples = {self.names[host]: it["samples"] for host, it in read.items()}
        (self.out / f"{name}.samples.gz").write_bytes(
            gzip.compress(json.dumps(samples, separators=(",", ":")).encode(), 3)
        )
        buckets: collections.Counter[str] = collections.Counter()
        for it in read.values():
            buckets.update(it["buckets"])
        return {self.names[host]: it["used"] for host, it in read.items()}, dict(buckets)

    def judge(
        self,
        name: str,
        parts: list[tuple[meeting.Report, bytes]],
        used: dict[str, usage.Figures],
        buckets: usage.Figures,
    ) -> results.Run:
        files = [self.data / f"{name}-{report['part']}.bench" for report, _ in parts]
        for file, (_, record) in zip(files, parts, strict=True):
            file.write_bytes(record)
        # Earlier releases cannot write the steps.
        steps = [f"--steps={self.out / name}.steps"] if self.embedps == self.options.embedps else []
        run = self.ask("bench", "merge", *steps, *files)
        if run:
            run["worst_clock_drift_ms"] = round(
                max(abs(it["clock_offset_ms"] - it["ahead_ms"]) for it, _ in parts), 2
            )
            for side, hosts in ("server", self.servers), ("worker", self.workers):
                run[f"{side}_machines"] = usage.spread(used, [self.names[host] for host in hosts])
            run["machines"], run["server_histograms"] = used, buckets
            self.keep(f"{name}.json", json.dumps(run, separators=(",", ":")))
        self.keep(f"{name}.status", json.dumps(self.ask("status", "--address", self.seeds)))
        self.all_were_right &= bool(run.get("correct"))
        print(f"{name}: {results.summary(run)}")
        return run

    @contextlib.contextmanager
    def watching_health(self, name: str) -> Iterator[results.Health]:
        """On the observer, asks for the cluster's status every few seconds."""
        readings: results.Health = []
        is_over = threading.Event()

        def watch() -> None:
            while not is_over.wait(HEALTH_PERIOD_S):
                asked, status = round(time.time()), [self.embedps, "status", "--address", self.seeds]
                lines = subprocess.run(status, capture_output=True, text=True, check=False).stdout
                readings.append((asked, " ".join(lines.splitlines()[:2]).split(" Shards:")[0]))

        if self.is_observer:
            threading.Thread(target=watch, daemon=True).start()
        yield readings
        is_over.set()
        if self.is_observer:
            self.keep(f"{name}-health.txt", "\n".join(f"{at} {text}" for at, text in readings))

    def ask(self, *arguments: str) -> dict[str, Any]:
        done = subprocess.run([self.embedps, *arguments, "--json"], stdout=subprocess.PIPE, check=False)
        return dict(json.loads(done.stdout or "{}"))

    def run(self, *arguments: str) -> None:
        """Goes on after a failure, so that the others are not left waiting. The merge will tell."""
        with (self.out / "commands.log").open("a") as log:
            print(round(time.time()), *arguments, file=log, flush=True)
            if subprocess.run([self.embedps, *arguments], stdout=log, stderr=log).returncode:
                print(f"embedps {arguments[0]} failed; see {log.name}", file=sys.stderr)
