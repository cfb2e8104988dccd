"""No push fails in silence: whichever thread flushes, and however a client or its process ends."""

import subprocess
import sys
import textwrap
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from waiting import elapse
from wires import worker

IDS = np.arange(100)


def wide(megabytes: float) -> tuple[np.ndarray, np.ndarray]:
    """A push of about this size, for a table of 64 columns."""
    rows = int(megabytes * 2**20) // (8 + 4 * 64)
    return np.arange(rows), np.full((rows, 64), -1, np.float32)


def test_no_flush_returns_though_a_push_that_it_waited_for_has_failed(start_cluster: StartCluster) -> None:
    """Two threads share a client. Each pushes and flushes, and both pushes are refused while both wait.
    Neither flush may then return as if its push were saved."""
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    too_large, both_have_pushed = wide(megabytes=18), threading.Barrier(3)
    with worker(cluster) as client:
        table = client.table("wide", dim=64)

        def push_and_flush(_: int) -> tuple[bool, bool]:
            push = table.push(*too_large)
            both_have_pushed.wait(PATIENCE_S)
            try:
                client.flush(PATIENCE_S)
            except embedps.PushError:
                return False, push.exception() is None
            return True, push.exception() is None

        cluster.nodes[0].pause()
        with ThreadPoolExecutor(2) as pool:
            outcomes = pool.map(push_and_flush, range(2))
            both_have_pushed.wait(PATIENCE_S)
            elapse(0.5, "the length of the outage, in which both flush")
            cluster.nodes[0].resume()
            for has_returned, is_saved in outcomes:
                assert is_saved or not has_returned, "flush returned, and the push before it was refused"


SCRIPT = """
import multiprocessing, os, signal, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
import numpy as np, embedps

client = embedps.connect()
table = client.table("counts", dim=2)

def train():
    for _ in range(3):
        table.push(np.arange(100), np.full((100, 2), -1, np.float32))

def push_too_much():
    client.table("wide", dim=64).push(np.arange(72_000), np.ones((72_000, 64), np.float32))

def train_in_a_pool():
    global pool
    pool = ThreadPoolExecutor(1)
    pool.submit(table.pull, [0]).result()
    pool.submit(lambda: time.sleep(0.5) or train())

def train_in_a_thread():
    threading.Timer(0.5, train).start()
"""


def run_script(cluster: Cluster, folder: Path, main: str) -> subprocess.CompletedProcess[str]:
    script = folder / "job.py"
    script.write_text(f'{SCRIPT}\nif __name__ == "__main__":{textwrap.indent(textwrap.dedent(main), "    ")}')
    command = [sys.executable, str(script)]
    return subprocess.run(
        command, env=cluster.environment, capture_output=True, text=True, timeout=PATIENCE_S
    )


@pytest.mark.parametrize(
    ("method", "target"),
    [
        ("forkserver", "train"),
        ("fork", "train_in_a_thread"),
        ("forkserver", "train_in_a_pool"),
        ("spawn", "train_in_a_thread"),
    ],
)
def test_a_client_left_open_is_flushed_when_a_multiprocessing_worker_ends(
    start_cluster: StartCluster, tmp_path: Path, method: str, target: str
) -> None:
    """The worker pushes three times through a client that was made at the top of its script, and ends.
    With `fork` or `spawn` and no thread, the same script saves all three."""
    cluster = start_cluster()
    main = f"""
        process = multiprocessing.get_context("{method}").Process(target={target})
        process.start()
        process.join()
        sys.exit(process.exitcode)
    """
    done = run_script(cluster, tmp_path, main)
    assert (done.returncode, done.stderr) == (0, "")
    elapse(1, "the bound on a pull's staleness")
    with cluster.connect() as client:
        assert np.unique(client.table("counts").pull(IDS)).tolist() == [3]


def test_a_close_that_ctrl_c_interrupts_still_tells_of_failed_pushes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """A push has been refused. Ctrl-C comes while `close` waits for a paused node to end its session.
    The failure must then be printed, as it is if Ctrl-C comes at any other time."""
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    assert cluster.nodes[0].process is not None
    main = f"""
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client.table("wide", dim=64).push(np.arange(72_000), np.ones((72_000, 64), np.float32))
        while client.stats()["unacknowledged_pushes"]:
            time.sleep(0.05)
        time.sleep(0.5)
        os.kill({cluster.nodes[0].process.pid}, signal.SIGSTOP)
        threads = "/proc/{cluster.nodes[0].process.pid}/task"
        while any(") T " not in open(it.path + "/stat").read() for it in os.scandir(threads)):
            time.sleep(0.01)
        time.sleep(0.2)
        threading.Timer(0.05, os.kill, [os.getpid(), signal.SIGINT]).start()
        client.close()
    """
    assert "refused on shards [0]" in run_script(cluster, tmp_path, main).stderr


@pytest.mark.parametrize("method", ["fork", "forkserver"])
def test_a_worker_says_what_it_could_not_save(
    start_cluster: StartCluster, tmp_path: Path, method: str
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    main = f"""
        late = threading.Timer(0.5, push_too_much)
        target = late.start if "{method}" == "fork" else push_too_much
        process = multiprocessing.get_context("{method}").Process(target=target)
        process.start()
        process.join()
    """
    assert "refused on shards [0]" in run_script(cluster, tmp_path, main).stderr


def test_a_worker_that_a_daemon_thread_has_forked_is_not_taken_to_be_ending(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """So a `Pool` replaces its workers. One that is ending waits out no outage in the background."""
    main = """
        def fork():
            context = multiprocessing.get_context("fork")
            process = context.Process(target=lambda: print(embedps._ending.has_begun()))
            process.start()
            process.join()
        (thread := threading.Thread(target=fork, daemon=True)).start()
        thread.join()
    """
    assert run_script(start_cluster(1, replicas=1), tmp_path, main).stdout == "False\n"


@pytest.mark.parametrize("others", ["flush", "close", "resume"])
@pytest.mark.parametrize("own", ["flush", "close"])
def test_a_thread_is_told_of_its_failed_push_after_another_has_been(
    start_cluster: StartCluster, others: str, own: str
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client, ThreadPoolExecutor(1) as pool:
        table = client.table("wide", dim=64)
        table.push(*wide(megabytes=18), batch=0)
        if others == "resume":
            assert pool.submit(client.resume, table, timeout=PATIENCE_S).result() == 0
        else:
            assert isinstance(pool.submit(getattr(client, others), PATIENCE_S).exception(), embedps.PushError)
        with ThreadPoolExecutor(1) as bystander:
            bystander.submit(client.flush).result()
        with pytest.raises(embedps.PushError, match=r"refused on shards \[0\]"):
            getattr(client, own)()
        client.flush()


def test_a_client_that_is_closed_while_the_modules_are_torn_down_raises_no_false_alarm(
    cluster: Cluster, name: str
) -> None:
    """By then nothing can be imported."""
    script = f"""
        import numpy as np, embedps
        class Job:
            def __del__(self):
                self.client.close()
                print("closed")
        job = Job()
        job.client = embedps.connect()
        job.client.table("{name}", 1).push([7], np.ones((1, 1), np.float32))
    """
    command = [sys.executable, "-c", textwrap.dedent(script)]
    done = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    assert (done.returncode, done.stdout, done.stderr) == (0, "closed\n", "")
