"""A shard on busy servers soon has a replica to spare again, after a member has been away.

Each server has the slow virtual core of the benchmarks, so the result depends little on this machine's speed.
"""

import mmap
import struct
import subprocess
import time
from contextlib import ExitStack

import numpy as np
import pytest

from cluster import PATIENCE_S, ROOT
from network import Network
from tallies import connected
from waiting import elapse

DIM, ROWS, ROWS_A_PUSH, CLIENTS = 256, 400_000, 128, 8
# A leader receives each byte once and sends it twice, so it can save about 40 such pushes a second.
PACKET_S, BYTE_S, UNCAPPED = 1e-6, 56e-9, 1000
PUSHES_A_SECOND = 36
AWAY_S, BACK_S, WATCHED_S = 70, 35, 20
MOST_S = 3


def slow_cluster(start_cluster, folder):
    source = ROOT / "benchmarks/crowd/virtual_core.c"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "core.so", source, "-ldl"], check=True)
    network, cores = Network(), []

    def prepare(node):
        network.attach(node)
        (core := folder / f"core{len(cores)}").write_bytes(struct.pack("4d", UNCAPPED, PACKET_S, BYTE_S, 0))
        with core.open("r+b") as file:
            cores.append(mmap.mmap(file.fileno(), 0))
        node.wrapper += ["env", f"LD_PRELOAD={folder}/core.so", f"VIRTUAL_CORE={core}"]
        node.threads = 1
        node.arguments += ["--memory-limit", "2GiB", "--log-limit", "1GiB"]

    return start_cluster(3, shards=1, prepare=prepare, init_arguments=["--grace", "10m"]), network, cores


@pytest.mark.isolated
def test_a_crash_half_a_minute_after_a_return_stalls_no_push(start_cluster, tmp_path):
    """One follower is cut off for 70 s, and the other crashes 35 s after its return."""
    cluster, network, cores = slow_cluster(start_cluster, tmp_path)
    with ExitStack() as stack:
        tables = [stack.enter_context(connected(cluster)).table("t", DIM) for _ in range(CLIENTS)]
        for first in range(0, ROWS, 10_000):
            tables[0].push(np.arange(first, first + 10_000), np.ones((10_000, DIM), np.float32)).result(
                PATIENCE_S
            )
        cluster.wait_healthy()
        for core in cores:
            core[:8] = struct.pack("d", 1)
        returning, other = (it for it in cluster.nodes if it is not cluster.leader(0))
        random, gradients = np.random.default_rng(1), np.ones((ROWS_A_PUSH, DIM), np.float32)
        pending, saved_at = [[] for _ in tables], []

        def train(seconds):
            began = time.monotonic()
            for nth in range(int(seconds * PUSHES_A_SECOND)):
                elapse(max(0, began + nth / PUSHES_A_SECOND - time.monotonic()), "the pace of training")
                for own in pending:
                    while own and own[0].done():
                        own.pop(0).result()
                        saved_at.append(time.monotonic())
                if len(own := pending[nth % CLIENTS]) < 4:
                    ids = random.choice(ROWS, ROWS_A_PUSH, replace=False)
                    own.append(tables[nth % CLIENTS].push(ids, gradients, PATIENCE_S))

        train(3)
        network.cut([returning])
        train(AWAY_S)
        network.heal()
        before = len(saved_at)
        train(BACK_S)
        rate = (len(saved_at) - before) / BACK_S
        applied = [it["applied"] for it in cluster.status()["shards"][0]["members"]]
        other.kill()
        saved_at[:] = [time.monotonic()]
        train(WATCHED_S)
        stall = np.diff([*saved_at, time.monotonic()]).max()
    seen = f"nothing was saved for {stall:.1f} s. Before it, {rate:.0f} pushes a second were, up to {applied}"
    print(f"TOOK {seen}")
    assert stall < MOST_S, f"after the crash of one follower, {seen}"
