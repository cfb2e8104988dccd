"""Serving must not slow training."""

import subprocess
import sys
import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from intruder import token
from test_security import SECRET
from waiting import elapse

IDS = np.arange(1000)
GRADIENTS = np.ones((len(IDS), 64), np.float32)
READERS = """
import os, sys, threading, embedps
def read():
    table = embedps.connect().table("wide")
    while True:
        table.pull(range(int(sys.argv[1])), 600)
for _ in range(int(sys.argv[2])):
    threading.Thread(target=read, daemon=True).start()
print(flush=True), sys.stdin.read(), os._exit(0)
"""


def test_a_read_tokens_pulls_leave_training_a_third_of_its_speed(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The readers are a crowd, and their pulls are just too small to be spaced out by their size."""
    cluster = start_cluster(1, replicas=1, shards=1, token=SECRET, init_arguments=["--durability", "memory"])
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    with cluster.connect() as worker:
        worker.table("wide", 4096, init=embedps.Normal(0, 1), wire="int8")
        table = worker.table("t", 64)

        def median_step_s() -> float:
            times = [time.monotonic()]
            while times[-1] < times[0] + 4:
                table.pull(IDS, PATIENCE_S)
                table.push(IDS, GRADIENTS).result(PATIENCE_S)
                times.append(time.monotonic())
            return float(np.median(np.diff(times)))

        before = median_step_s()
        command = [sys.executable, "-c", READERS, "58", "100"]
        environment = {**cluster.environment, "EMBEDPS_TOKEN": token(cluster, "read")}
        with subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as flood:
            assert flood.stdout and flood.stdout.readline()
            elapse(2, "the load settles")
            beside = median_step_s()
        elapse(1, "the load settles")
        alone = max(before, median_step_s())
    assert beside < 3 * alone, f"a step takes {beside * 1000:.1f} ms, and {alone * 1000:.1f} ms alone"
