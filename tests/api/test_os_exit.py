"""`os._exit(0)` saves every push or gives the code 1, whatever else the process is doing then."""

from pathlib import Path

import pytest

from cluster import Cluster, StartCluster
from test_last_words import TERMINATED, run
from test_processes import finish, pushes_saved, start_worker

# Its one push is under way, and its node stays paused until `resume`.
STUCK = """
import os, signal, sys, threading, time, numpy as np, embedps
from os import _exit as imported_early
client = embedps.connect()
table, node = client.table("t", dim=1), int(sys.argv[1])
table.push([7], np.ones((1, 1), np.float32)).result()
os.kill(node, signal.SIGSTOP)
while any(") T " not in open(it.path + "/stat").read() for it in os.scandir(f"/proc/{node}/task")):
    time.sleep(0.01)
table.push([7], np.ones((1, 1), np.float32))

def until_closing():
    try:
        while True:
            table.push([], np.ones((0, 1), np.float32))
            time.sleep(0.01)
    except embedps.Error:
        pass

def soon(call):
    threading.Thread(target=lambda: (until_closing(), call()), daemon=True).start()

def resume():
    time.sleep(2)
    print("resumed", flush=True)
    os.kill(node, signal.SIGCONT)

def leave(*_):
    os._exit(0)

def interrupt():
    os.kill(os.getpid(), signal.SIGTERM)

signal.signal(signal.SIGTERM, leave)
soon(resume)
"""
ENDINGS = {
    "by a name that was imported early": "imported_early(0)",
    "twice, by a thread": "soon(leave); leave()",
    "twice, by a signal": "soon(interrupt); leave()",
    "by a thread in a normal exit": "soon(leave)",
    "by a signal in a normal exit": "soon(interrupt)",
    "by a thread in a close": "soon(leave); client.close(); time.sleep(1000)",
    "by a signal in a close": "soon(interrupt); client.close(); time.sleep(1000)",
    "before a normal exit": "threading.Thread(target=leave, daemon=True).start(); until_closing()",
    "beside a loop": "threading.Thread(target=leave, daemon=True).start(); until_closing(); table.pull([7])",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_an_exit_beside_another_waits_for_the_pushes(
    start_cluster: StartCluster, tmp_path: Path, ending: str
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    done = run(cluster, tmp_path, STUCK + ENDINGS[ending])
    assert (done.returncode, done.stdout) == (0, "resumed\n"), done.stderr
    with cluster.connect() as client:
        assert client.table("t").pull([7]).item() == -2


def test_a_handler_that_interrupts_a_queued_push_can_exit(cluster: Cluster, name: str) -> None:
    """The handler runs while its thread has the lock of the background's queue."""
    script = """
        import time
        background = client._connection.background
        background.push(lambda: (time.sleep(1), table.push(ids, gradients)), lambda: None)
        with background._lock:
            os._exit(0)
    """
    assert finish(start_worker(cluster, name, script))[0] == 0
    assert pushes_saved(cluster, name) == 1


def test_os_exit_can_still_be_given_to_another_process(cluster: Cluster, name: str) -> None:
    script = """
        child = multiprocessing.get_context("spawn").Process(target=os._exit, args=[3])
        child.start()
        child.join()
        print(child.exitcode)
    """
    assert finish(start_worker(cluster, name, script))[:2] == (0, "3\n")


def test_os_exit_waits_for_a_snapshot(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    script = "table.load(np.ones((1_000_000, 1))); client.snapshot('snapshot'); os._exit(0)"
    done = run(cluster, tmp_path, TERMINATED + script)
    assert done.returncode == 0, done.stderr
    with cluster.connect() as client:
        client.restore(tmp_path / "snapshot")


def test_no_push_is_accepted_in_the_background_once_an_exit_waits(cluster: Cluster, name: str) -> None:
    """Another thread's step may come just when the exit has waited for the last push."""
    script = """
        background = client._connection.background
        wait_for_push = background.wait_for_push

        def wait_and_step(timeout):
            background.wait_for_push = wait_for_push
            left_s = wait_for_push(timeout)
            try:
                client._connection.push_in_background(lambda: None, None)
            except embedps.Error as error:
                print(error)
            return left_s

        background.wait_for_push = wait_and_step
        os._exit(0)
    """
    assert finish(start_worker(cluster, name, script))[:2] == (0, "the client is closed\n")
