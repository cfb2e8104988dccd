"""The scenarios of rig.py on four separate machines: three servers of one core, and one for the workers.

Run the same line on all four, as root, with the same EMBEDPS_TOKEN. Only --host differs.

    PYTHONPATH=benchmarks/machines python3 benchmarks/crowd/apart.py embedps dip --capacity 140000 \\
        --servers s0,s1,s2 --workers-host w --host "$(hostname)" --data /data

The workers' machine needs about eight cores and 16 GB. It tells the servers when the window opens, and prints
the result. Each server causes its own faults: a busy loop halves its speed, and nft cuts it off.
The ports 7400 to 7403 must be open among the four, and the network must be private.
"""

import argparse
import contextlib
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import meeting
import usage
from figures import Run
from rig import SCRAPE_PERIOD_S, SERVE, SERVERS, Rig, options_parser, tell
from servers import PAGE_BYTES, metrics_of, shell, socket_queues, tcp_counters


def kernel_counters(interface: str) -> dict[str, float]:
    """Of this whole machine."""
    socket_pages = Path("/proc/net/sockstat").read_text().split(" mem ")[1].split()[0]
    used = usage.counters(interface)
    return tcp_counters(os.getpid()) | {
        "busy_s": used["busy"] / 100,
        "stolen_s": used["stolen"] / 100,
        "packets": used["packets"],
        "machine_socket_bytes": int(socket_pages) * PAGE_BYTES,
    }


class OwnServer:
    """The node of this machine."""

    def __init__(self, options: argparse.Namespace, seeds: str, cleanup: contextlib.ExitStack) -> None:
        self.options, self.cleanup = options, cleanup
        self.number: int = options.servers.index(options.host)
        self.metrics: dict[str, float] = {}
        self.queues: dict[str, float] = {}
        self.fault = cleanup.enter_context(contextlib.ExitStack())
        data = cleanup.enter_context(tempfile.TemporaryDirectory(dir=options.data))
        serve = SERVE.format(seeds=seeds, log_limit=options.log_limit)
        own = f"--zone z{self.number} --listen {options.host}:7400 --http {options.host}:7401 --data {data}"
        self.command = [options.servers_program or options.program, *serve.split(), *own.split()]
        self.start()
        cleanup.callback(self.kill)

    def start(self) -> None:
        with (self.options.out / f"log{self.number}").open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def scrape(self) -> None:
        self.queues = socket_queues(os.getpid())
        with contextlib.suppress(OSError):
            self.metrics = metrics_of(self.options.host)

    def begin_fault(self) -> None:
        """Closing `fault` ends it."""
        scenario = self.options.scenario
        match scenario if self.number == SERVERS - 1 or scenario == "dip" else None:
            case "dip" | "slow":
                self.fault.callback(subprocess.Popen(["sh", "-c", "while :; do :; done"]).kill)
            case "cut":
                chain = "add chain ip cut in { type filter hook input priority 0; }"
                drops = "; ".join(f"add rule ip cut in tcp {end} 7400 drop" for end in ("sport", "dport"))
                outgoing = f"{chain}; {drops}".replace("cut in", "cut out").replace("input", "output")
                shell(f"nft 'add table ip cut; {chain}; {drops}; {outgoing}'")
                self.fault.callback(shell, "nft delete table ip cut")
            case "pause":
                self.process.send_signal(signal.SIGSTOP)
                self.fault.callback(self.process.send_signal, signal.SIGCONT)
            case "kill":
                self.kill()
                self.fault.callback(self.start)

    def run(self) -> None:
        options, samples = self.options, []
        opens_ms, ahead_ms = meeting.attend(options.workers_host, {}, port=meeting.OF_ALL)
        self.scrape()
        for second in range(options.seconds + 1):
            if second % SCRAPE_PERIOD_S == 0:
                threading.Thread(target=self.scrape, daemon=True).start()
            time.sleep(max(0, (opens_ms + ahead_ms) / 1e3 + second - time.time()))
            samples.append(self.metrics | self.queues | kernel_counters(options.interface))
            if second == options.after:
                self.begin_fault()
            elif second == options.after + options.lasts:
                self.fault.close()
        # The answer comes when the workers have compared the replicas.
        meeting.attend(options.workers_host, {"number": self.number, "samples": samples})


def run_workers(rig: Rig) -> Run:
    started: list[subprocess.Popen[str]] = []

    def start() -> int:
        rig.form()
        workers, opens = rig.start_workers()
        started.append(workers)
        return round(1e3 * (opens - time.monotonic() + time.time()))

    meeting.host(SERVERS, start, meeting.OF_ALL)
    reports = sorted((it for it, _ in meeting.host(SERVERS, started[0].wait)[1]), key=lambda it: it["number"])
    return rig.finish(started[0], [list(it) for it in zip(*(it["samples"] for it in reports), strict=True)])


def main() -> None:
    parser = options_parser(__doc__)
    parser.add_argument("--servers", required=True, type=lambda it: it.split(","), metavar="HOST,HOST,HOST")
    parser.add_argument("--workers-host", required=True, metavar="HOST")
    parser.add_argument("--host", required=True, help="which of those this machine is")
    parser.add_argument("--data", required=True, type=Path, help="a folder for the servers' files")
    parser.add_argument("--interface", default="eth0", help="on which to count packets")
    options = parser.parse_args()
    if len(options.servers) != SERVERS or options.link_mbit_s or not options.out:
        parser.error(f"give {SERVERS} servers and --out, and no --link-mbit-s")
    options.out.mkdir(parents=True, exist_ok=True)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("VOID: stopped"))
    seeds = ",".join(f"{host}:7400" for host in options.servers)
    with contextlib.ExitStack() as cleanup:
        if options.host in options.servers:
            return OwnServer(options, seeds, cleanup).run()
        rig = Rig(options, options.out, cleanup)
        rig.seeds, rig.env["EMBEDPS_TOKEN"] = seeds, os.environ["EMBEDPS_TOKEN"]
        run = run_workers(rig)
    misses = run.misses(options.load, tell(run, options), may_elect=options.scenario != "steady")
    sockets_mb = max(it["machine_socket_bytes"] for sample in run.samples for it in sample) / 1e6
    print(f"a machine's most socket memory: {sockets_mb:.0f} MB")
    print(f"FAIL: {'; '.join(misses)}" if misses else "PASS: it holds")
    sys.exit(bool(misses))


if __name__ == "__main__":
    main()
