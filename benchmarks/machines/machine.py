"""One machine's part in a run on many. Give every machine the same command, but for --index.

Machines are numbered from 0: the servers, then the workers' machines, then one observer, which
forms the cluster, merges the results and keeps them. Set EMBEDPS_TOKEN on all. Phases, in order:

    floor NAME RUN...     measure the floor with --fanout, a build of fanout_floor.c, which says what a RUN is
    start                 start the servers, and a record of each machine's CPU; also after a reboot
    form [OPTION...]      form the cluster, with these options of `embedps init`, and fill the table
    load NAME [OPTION...] run `embedps bench` with these options, and judge it
    health SECONDS        on the observer, record the cluster's health for so long
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

import meeting

SERVER_PORT = 7400
# Guests of one meeting must not walk into the last, so meetings take turns at two ports.
BEFORE_PORT = 7402
AFTER_PORT = 7403
ROWS_PER_SERVER = 1_000_000
SAMPLE_PERIOD_S = 2


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.servers, self.workers = options.servers.split(","), options.workers.split(",")
        self.observer, self.index, self.embedps = options.observer, options.index, options.embedps
        self.data, self.out, self.lead_s = options.data, options.out, options.lead
        self.fanout, self.interface = options.fanout, options.interface
        self.part = self.index - len(self.servers)
        self.is_server, self.is_observer = self.part < 0, self.part == len(self.workers)
        self.seeds = ",".join(f"{server}:{SERVER_PORT}" for server in self.servers[:3])
        self.table = ["--address", self.seeds, "--rows", str(ROWS_PER_SERVER * len(self.servers))]
        self.share = ["--part", f"{self.part}/{len(self.workers)}"]

    def floor(self, name: str, *runs: str) -> None:
        hosts = self.servers + self.workers
        if self.is_observer:
            meeting.host(BEFORE_PORT, len(hosts), self.lead_s)
            lines = b"".join(file for _, file in meeting.host(AFTER_PORT, len(hosts))[1])
            table = subprocess.run(
                [self.fanout, "merge"], input=lines, stdout=subprocess.PIPE, check=True
            ).stdout
            (self.out / f"{name}.txt").write_bytes(table)
            print(table.decode())
            return
        start, _ = meeting.attend(self.observer, BEFORE_PORT, {})
        place = [str(self.index), str(len(self.servers)), ",".join(hosts), str(start), self.data]
        done = subprocess.run([self.fanout, *place, *runs], stdout=subprocess.PIPE, check=False)
        meeting.attend(self.observer, AFTER_PORT, {}, done.stdout)

    def start(self) -> None:
        if self.is_server:
            name = f"{self.servers[self.index]}:{SERVER_PORT}"
            serve = [self.embedps, "serve", "--listen", f"0.0.0.0:{SERVER_PORT}", "--advertise", name]
            serve += ["--join", self.seeds, "--data", self.data / "node"]
            with (self.out / "server.log").open("a") as log:
                server = subprocess.Popen(serve, stdout=log, stderr=log)
            (self.data / "server.pid").write_text(str(server.pid))
        with (self.out / "usage.txt").open("a", buffering=1) as usage:
            if os.fork() == 0:
                os.dup2(usage.fileno(), 1)
                os.dup2(usage.fileno(), 2)
                while True:
                    print(*sample(self.interface), file=usage)
                    time.sleep(SAMPLE_PERIOD_S)

    def form(self, *options: str) -> None:
        if self.is_observer:
            began, nodes = time.time(), str(len(self.servers))
            self.run("init", "--address", self.seeds, "--nodes", nodes, *options)
            formed = time.time()
            meeting.host(BEFORE_PORT, len(self.workers))
            meeting.host(AFTER_PORT, len(self.workers))
            times = {"init_s": formed - began, "preload_s": time.time() - formed}
            (self.out / "form.json").write_text(json.dumps(times))
            print(times)
        elif not self.is_server:
            meeting.attend(self.observer, BEFORE_PORT, {})
            self.run("bench", "preload", *self.table, *self.share)
            meeting.attend(self.observer, AFTER_PORT, {})

    def load(self, name: str, *options: str) -> None:
        if self.is_observer:
            start, _ = meeting.host(BEFORE_PORT, len(self.workers), self.lead_s)
            print(name, "starts at", start, flush=True)
            self.judge(name, meeting.host(AFTER_PORT, len(self.workers))[1])
        elif not self.is_server:
            (start, ahead_ms), file = meeting.attend(self.observer, BEFORE_PORT, {}), self.data / name
            timing = [f"--seed={start}", f"--start-at={start}", f"--clock-ahead={ahead_ms}", f"--out={file}"]
            self.run("bench", *self.table, *self.share, *timing, *options)
            record = file.read_bytes() if file.exists() else b""
            meeting.attend(self.observer, AFTER_PORT, {"part": self.part, "ahead_ms": ahead_ms}, record)

    def judge(self, name: str, parts: list[tuple[meeting.Report, bytes]]) -> None:
        files = [self.data / f"{name}-{report['part']}.bench" for report, _ in parts]
        for file, (_, record) in zip(files, parts, strict=True):
            file.write_bytes(record)
        merge = [self.embedps, "bench", "merge", "--json", *files]
        merged = subprocess.run(merge, stdout=subprocess.PIPE, check=False)
        if merged.stdout:
            result = json.loads(merged.stdout)
            result["worst_clock_offset_ms"] = max(abs(it["clock_offset_ms"]) for it, _ in parts)
            drifts = (abs(it["clock_offset_ms"] - it["ahead_ms"]) for it, _ in parts)
            result["worst_clock_drift_ms"] = round(max(drifts), 2)
            (self.out / f"{name}.json").write_text(json.dumps(result))
        print(name, "was right" if merged.returncode == 0 else "WAS NOT SHOWN TO BE RIGHT")
        sys.exit(merged.returncode)

    def health(self, seconds: str) -> None:
        end = time.time() + float(seconds)
        while self.is_observer and time.time() < end:
            status = [self.embedps, "status", "--address", self.seeds]
            lines = subprocess.run(status, capture_output=True, text=True, check=False).stdout
            with (self.out / "health.txt").open("a") as log:
                print(round(time.time()), *lines.splitlines()[:2], file=log)
            time.sleep(SAMPLE_PERIOD_S)

    def run(self, *arguments: str) -> None:
        """Goes on after a failure, so that the others are not left waiting. The merge will tell."""
        with (self.out / "commands.log").open("a") as log:
            print(round(time.time()), *arguments, file=log, flush=True)
            if subprocess.run([self.embedps, *arguments], stdout=log, stderr=log).returncode:
                print(f"embedps {arguments[0]} failed; see {log.name}", file=sys.stderr)


def sample(interface: str) -> list[int]:
    """The time, busy and all CPU ticks, free MiB, packets received and sent, and TCP segments resent."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    free_kib = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0])
    counts = Path("/sys/class/net", interface, "statistics")
    packets = [int((counts / f"{way}_packets").read_text()) for way in ("rx", "tx")]
    resent = int(Path("/proc/net/snmp").read_text().split("Tcp:")[2].split()[11])
    busy = sum(ticks) - ticks[3] - ticks[4]
    return [round(time.time()), busy, sum(ticks), free_kib >> 10, *packets, resent]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--servers", required=True, metavar="HOST,...")
    parser.add_argument("--workers", required=True, metavar="HOST,...")
    parser.add_argument("--observer", required=True, metavar="HOST")
    parser.add_argument("--index", required=True, type=int)
    parser.add_argument("--data", required=True, type=Path, help="a folder for large files")
    parser.add_argument("--out", required=True, type=Path, help="a folder for results and logs")
    parser.add_argument("--embedps", default="embedps", help="the program")
    parser.add_argument("--fanout", default="fanout", help="the floor's program")
    parser.add_argument("--interface", default="eth0", help="on which to count packets")
    parser.add_argument("--lead", default=10, type=int, help="seconds for workers to connect")
    parser.add_argument("phase", choices=["floor", "start", "form", "load", "health"])
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    getattr(Machine(options), options.phase)(*options.arguments)


if __name__ == "__main__":
    main()
