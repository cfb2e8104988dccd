"""The systems that `run.py` compares, and how one is run. To measure another configuration, add a row."""

import contextlib
import json
import math
import os
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from peers import job, ps_lite, redis


@dataclass(frozen=True)
class System:
    label: str
    color: str
    # Options of `embedps bench`.
    options: str = ""
    # Whether the plots show it, so that its waits are measured unless --systems says otherwise.
    plotted: bool = False


MEMORY = "--durability memory"

# A name begins with the program: this build, the one given with --baseline, or a peer.
SYSTEMS = {
    "embedps-disk": System("embedps, 3 copies on disk", "#0b4f9e", "", plotted=True),
    "embedps-memory": System("embedps, 3 copies in memory", "#3fa0e0", MEMORY, plotted=True),
    "embedps-single": System("embedps, 1 copy in memory", "#16867a", f"{MEMORY} --replicas 1"),
    "embedps-disk-bfloat16": System("embedps, disk, bfloat16", "#5b3fb0", "--wire bfloat16"),
    "embedps-disk-int8": System("embedps, disk, int8", "#8c4fb0", "--wire int8"),
    "embedps-memory-bfloat16": System("embedps, memory, bfloat16", "#9a86e0", f"{MEMORY} --wire bfloat16"),
    "embedps-memory-int8": System("embedps, memory, int8", "#c58be0", f"{MEMORY} --wire int8"),
    "baseline-disk": System("baseline, 3 copies on disk", "#555555", ""),
    "baseline-memory": System("baseline, 3 copies in memory", "#888888", MEMORY),
    "baseline-single": System("baseline, 1 copy in memory", "#aaaaaa", f"{MEMORY} --replicas 1"),
    "ps-lite": System("ps-lite, 1 copy in memory", "#4f8f2f"),
    "torch-rpc": System("PyTorch RPC, 1 copy in memory", "#e8890c", plotted=True),
    "redis-memory": System("Redis, 3 copies in memory", "#d1342f", plotted=True),
    "redis-disk": System("Redis, 3 copies on disk", "#7d1a1a"),
}


@dataclass(frozen=True)
class Rig:
    programs: dict[str, Path]
    rows: int
    data: Path | None

    def measure(self, name: str, trials: list[job.Trial]) -> list[dict[str, Any]]:
        """The figures of each trial. Raises an error if any answer was wrong."""
        program = self.programs.get(name.partition("-")[0])
        if program:
            return [self.run_embedps(program, SYSTEMS[name].options, trial) for trial in trials]
        return self.run_peer(name, trials)

    def run_embedps(self, program: Path, options: str, trial: job.Trial) -> dict[str, Any]:
        options += f" --json --rows {self.rows} --workers {trial.workers} --seconds {trial.seconds}"
        if not trial.paced:
            options += " --no-pause"
        if trial.pauses_a_server:
            options += f" --fault pause --fault-after {job.PAUSE_AFTER_S}s --fault-for {job.PAUSE_S}s"
        command = [str(program), "bench", *options.split(), *([f"--data={self.data}"] if self.data else [])]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"`embedps bench {options}` failed: {done.stderr[-300:]}{done.stdout[-300:]}")
        report = json.loads(done.stdout)
        speed = report["speed"]
        waits = (speed["fault"]["after_fault"] if trial.pauses_a_server else speed)["step_wait_ms"]
        return {
            "rows_per_s": speed["rows_per_s"],
            "rows_per_step": speed["rows_per_step"],
            "p50_ms": endless(waits["p50"]),
            "p99_ms": endless(waits["p99"]),
            "server_ns": endless(speed["per_row"]["server_cpu_ns"]),
            "client_ns": endless(speed["per_row"]["client_cpu_ns"]),
            "ack_p99_ms": endless(speed["ack_ms"]["p99"]) if not trial.pauses_a_server else None,
            "errors": report["errors"],
            "timeline_ms": [endless(wait) for wait in speed["worst_wait_ms_per_100_ms"]],
        }

    def run_peer(self, name: str, trials: list[job.Trial]) -> list[dict[str, Any]]:
        # The same cores as `embedps bench` chooses.
        cores = sorted(os.sched_getaffinity(0))
        servers, workers = cores[-job.SERVERS :], cores[: -job.SERVERS]
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=self.data))).resolve()
            if name == "torch-rpc":
                # Imported only here, so that the other systems can be measured without PyTorch. It would warn
                # of every process that ends.
                os.environ["TORCH_CPP_LOG_LEVEL"] = "ERROR"
                from peers import torch_rpc

                peer = torch_rpc.start(stack, self.rows, max(t.workers for t in trials), servers, folder)
            elif name == "ps-lite":
                peer = ps_lite.start(stack, self.rows, max(t.workers for t in trials), servers)
            else:
                peer = redis.start(stack, self.rows, name == "redis-disk", servers, folder)
            return job.measure(peer, self.rows, trials, workers)


def endless(value: float | None) -> float:
    return math.inf if value is None else value
