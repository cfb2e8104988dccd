"""The client among threads, forks, signals and the end of its process."""

import signal
import subprocess
import sys
import textwrap
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from waiting import elapse

PRELUDE = """
import math, multiprocessing, os, sys, threading
import numpy as np, embedps
client = embedps.connect()
table = client.table(sys.argv[1], dim=1)
ids, gradients = np.arange(50), np.full((50, 1), -1, np.float32)
"""


def start_worker(cluster: Cluster, name: str, script: str) -> subprocess.Popen[str]:
    """Runs the script after `PRELUDE`, in an interpreter of its own."""
    return subprocess.Popen(
        [sys.executable, "-u", "-c", PRELUDE + textwrap.dedent(script), name],
        env=cluster.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        # A run in the background would pass on that it ignores the signal.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )


def finish(worker: subprocess.Popen[str]) -> tuple[int, str, str]:
    try:
        stdout, stderr = worker.communicate(timeout=PATIENCE_S)
    finally:
        worker.kill()
    return worker.returncode, stdout, stderr


@contextmanager
def when_ready(worker: subprocess.Popen[str]) -> Iterator[None]:
    """Runs a block while the worker waits at its `input`."""
    assert worker.stdout is not None and worker.stdout.readline() == "ready\n", finish(worker)
    yield
    print(file=worker.stdin, flush=True)


def pushes_saved(cluster: Cluster, name: str) -> int:
    elapse(0.2, "the bound on a pull's staleness")
    with cluster.connect() as client:
        (count,) = np.unique(client.table(name).pull(np.arange(50)))
    return int(count)


def test_threads_share_a_client(client: embedps.Client, name: str) -> None:
    table, ids = client.table(name, dim=8), np.arange(100)

    def work(column: int) -> None:
        gradients = -np.eye(8, dtype=np.float32)[[column] * 100]
        for step in range(1, 51):
            table.push(ids, gradients)
            client.flush()
            assert (table.pull(ids)[:, column] == step).all()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(8)))
        prefetch = table.prefetch(ids)
        assert all((rows == 50).all() for rows in pool.map(prefetch.result, [PATIENCE_S] * 8))


def test_forked_children_are_workers_of_their_own(cluster: Cluster, name: str) -> None:
    script = """
        def push(times):
            for _ in range(times):
                table.push(ids, gradients)
                table.pull(ids)

        def child(ack, prefetch):
            for handle in (ack, prefetch):
                try:
                    handle.result()
                    sys.exit("an inherited handle was waited for")
                except embedps.Error as error:
                    assert "fork" in str(error)
            push(10)

        # The parent is busy, so the children inherit its sessions, sockets and locks in mid-use.
        busy = threading.Thread(target=push, args=[300])
        busy.start()
        for _ in range(20):
            handles = table.push(ids, gradients), table.prefetch(ids)
            process = multiprocessing.get_context("fork").Process(target=child, args=handles)
            process.start()
            process.join()
            assert process.exitcode == 0
        busy.join()
        client.close()
    """
    code, _, stderr = finish(start_worker(cluster, name, script))
    assert code == 0 and "WARNING" not in stderr, stderr
    assert pushes_saved(cluster, name) == 300 + 20 * (1 + 10)


def test_a_child_that_closes_and_exits_leaves_its_parent_alone(cluster: Cluster, name: str) -> None:
    script = """
        table.push(ids, gradients).result()
        for closes in (False, True):
            ack = table.push(ids, gradients)
            if os.fork() == 0:
                if closes:
                    client.close()
                del client, table, ack
                sys.exit()
            assert os.wait()[1] == 0
            ack.result()
        table.push(ids, gradients).result()
        assert (table.pull(ids) == 4).all()
    """
    code, _, stderr = finish(start_worker(cluster, name, script))
    assert code == 0 and "WARNING" not in stderr, stderr


@pytest.mark.parametrize(
    "ending", ["", "os._exit(0)", "del client, table; os._exit(0)", "raise RuntimeError"]
)
def test_a_client_left_open_is_flushed(cluster: Cluster, name: str, ending: str) -> None:
    finish(start_worker(cluster, name, f"for _ in range(500): table.push(ids, gradients)\n{ending}"))
    assert pushes_saved(cluster, name) == 500


def test_a_client_left_open_says_what_it_could_not_save(cluster: Cluster, name: str) -> None:
    script = """
        while True:
            # With the latest map, the client has no reason to ask for another.
            client.tables()
            with embedps.connect() as other:
                other.drop_table(table.name)
                other.table(table.name, dim=1).push(ids, gradients)
            try:
                table.push(ids, gradients)
                break
            except embedps.TableNotFound:
                # It has heard of the drop all the same, so no push is left to fail at the exit.
                table = client.table(table.name, dim=1)
    """
    _, _, stderr = finish(start_worker(cluster, name, script))
    assert "WARNING" in stderr and "refused on shards" in stderr


def test_calls_that_wait_release_the_gil_and_yield_to_ctrl_c(start_cluster: StartCluster) -> None:
    script = """
        table.push(ids, gradients).result()
        input("ready\\n")
        ack = table.push(ids, gradients)
        wide = np.arange(100_000), np.zeros((100_000, 1), np.float32)

        def fill_the_window():
            while True:
                table.push(*wide, timeout=math.inf)
                threading.Event().wait(0.1)

        for seconds, call in [
            (0.2, lambda: embedps.connect(timeout=math.inf)),
            (0.2, lambda: client.table("other", dim=1, timeout=math.inf)),
            (0.2, lambda: table.pull(ids, timeout=math.inf)),
            (0.2, table.prefetch(ids).result),
            (0.2, ack.result),
            (0.2, lambda: client.flush(timeout=math.inf)),
            (2.5, fill_the_window),
            (0.2, lambda: client.close(timeout=math.inf)),
        ]:
            try:
                # Another Python thread sends the signal, which it can only do if the call lets it run.
                threading.Timer(seconds, os.kill, [os.getpid(), 2]).start()
                call()
                sys.exit("a call returned")
            except KeyboardInterrupt:
                print("interrupted")
    """
    cluster = start_cluster(1, replicas=1)
    worker = start_worker(cluster, "t", script)
    with when_ready(worker):
        cluster.nodes[0].pause()
    code, stdout, stderr = finish(worker)
    assert (code, stdout) == (1, "interrupted\n" * 8), stderr
    assert "in doubt" in stderr and "Traceback" not in stderr


SAME_NUMBER = """
import ctypes, os, sys
import numpy as np, embedps

client = embedps.connect()
table = client.table("t", 1)
table.pull([7])
print("parent", os.getpid(), flush=True)
if sys.argv[1] != "control":
    assert ctypes.CDLL(None).unshare(0x20000000) == 0  # CLONE_NEWPID
if os.fork() == 0:
    print("child", os.getpid(), flush=True)
    table.push([7], np.full((1, 1), -1, np.float32), timeout=5).result(5)
    print("saved", flush=True)
    os._exit(0)
os.wait()
os._exit(0)
"""


@pytest.mark.isolated
@pytest.mark.parametrize("number", ["control", "that of an ancestor"])
def test_a_forked_child_works_whatever_its_process_number(start_cluster: StartCluster, number: str) -> None:
    """A child has the number of the process that connected: here both are the first of a PID namespace.
    It must work as a new worker, as any other child does."""
    cluster = start_cluster(1, replicas=1)
    command = ["unshare", "--pid", "--fork", "--kill-child", sys.executable, "-c", SAME_NUMBER, number]
    try:
        done = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=30)
    except subprocess.TimeoutExpired as hang:
        pytest.fail(f"it still hung after 30 s, with timeouts of 5 s: {hang.stdout!r}", pytrace=False)
    assert "saved" in done.stdout, done.stdout + done.stderr


def test_a_child_reconnects_without_its_parents_descriptors(cluster, name):
    script = """
        if not os.fork():
            os.closerange(3, 1 << 16)
            table.pull([7])
            os._exit(0)
        sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
    """
    status, _, errors = finish(start_worker(cluster, name, script))
    assert status == 0, errors
