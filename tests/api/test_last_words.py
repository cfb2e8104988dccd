"""A process that loses a push or a snapshot says so, even if a restore or a signal is the cause."""

import subprocess
import sys
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Cluster, StartCluster

BESIDE_A_RESTORE = """
import contextlib, sys, time, numpy as np, embedps
client = embedps.connect()
first, second = client.table("first", 1), client.table("second", 1)
with embedps.connect() as operator:
    operator.snapshot("snapshot", tables=["first"]).result()
    operator.restore("snapshot")
gradients = [7], np.ones((1, 1), np.float32)
ack = client.push_many({first: gradients, second: gradients})
while not ack.done():
    time.sleep(0.05)
client.tables()
"""
# Its node is paused, and a signal asks it to end once its main thread has, as a scheduler's SIGTERM might.
TERMINATED = """
import os, signal, sys, threading, time, numpy as np, embedps
client = embedps.connect()
table = client.table("t", dim=1)

def terminate():
    while threading.main_thread().is_alive():
        time.sleep(0.05)
    signal.alarm(2)

def pause():
    node = sys.argv[1]
    os.kill(int(node), signal.SIGSTOP)
    while any(") T " not in open(it.path + "/stat").read() for it in os.scandir(f"/proc/{node}/task")):
        time.sleep(0.01)

def push():
    table.push([7], np.ones((1, 1), np.float32))

def leave(*_):
    # The first signal may only end the wait for a thread, and then a second ends the last flush.
    signal.alarm(signals.pop())
    sys.exit(0)

signals = [0]
signal.signal(signal.SIGALRM, leave)
threading.Thread(target=terminate, daemon=True).start()
"""


def run(cluster: Cluster, folder: Path, script: str) -> subprocess.CompletedProcess[str]:
    node = cluster.nodes[0].process
    assert node
    command = [sys.executable, "-c", script, str(node.pid)]
    try:
        return subprocess.run(
            command, cwd=folder, env=cluster.environment, capture_output=True, text=True, timeout=PATIENCE_S
        )
    finally:
        cluster.nodes[0].resume()


@pytest.mark.parametrize(
    ("ending", "said"),
    [
        ("", "pushes may be lost"),
        ("sys.exit(256)", "pushes may be lost"),
        ("with contextlib.suppress(embedps.TableNotFound), client: client.table('x')", "pushes may be lost"),
        ("second.pull([7])", "an earlier push has failed"),
    ],
)
def test_a_push_that_another_tables_restore_has_refused_is_reported(
    start_cluster: StartCluster, tmp_path: Path, ending: str, said: str
) -> None:
    done = run(start_cluster(1, shards=1, replicas=1), tmp_path, BESIDE_A_RESTORE + ending)
    assert done.returncode == 1 and said in done.stderr, done.stderr


@pytest.mark.parametrize("beside", ["", "signals += [2]; threading.Timer(1000, print).start()"])
def test_a_signal_during_the_exit_hides_no_lost_push(
    start_cluster: StartCluster, tmp_path: Path, beside: str
) -> None:
    done = run(start_cluster(1, shards=1, replicas=1), tmp_path, f"{TERMINATED}pause(); push(); {beside}")
    assert done.returncode == 1 and "pushes may be lost" in done.stderr, done.stderr


def test_a_signal_during_the_exit_hides_no_unfinished_snapshot(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        script = "table.load(np.ones((1_000_000, 1))); client.snapshot('snapshot'); pause()"
        done = run(cluster, tmp_path, TERMINATED + script)
        if done.returncode == 0:
            client.restore(tmp_path / "snapshot")
        else:
            assert "the snapshot to snapshot has failed" in done.stderr, done.stderr


def test_os_exit_hides_no_lost_push(start_cluster: StartCluster, tmp_path: Path) -> None:
    done = run(start_cluster(1, shards=1, replicas=1), tmp_path, f"{BESIDE_A_RESTORE}import os; os._exit(0)")
    assert done.returncode == 1 and "pushes may be lost" in done.stderr, done.stderr
