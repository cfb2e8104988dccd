"""A program that never flushes learns of a failed push all the same: by its next call or its exit code."""

import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, eventually

ONE = np.ones((1, 64), np.float32)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Its node is too small for the push of `refuse`."""
    cluster = Cluster(1, serve_arguments=["--memory-limit", "256MiB"])
    try:
        cluster.start()
        cluster.init(shards=1, replicas=1)
        yield cluster
    finally:
        cluster.close()


def refuse(client: embedps.Client) -> embedps.Handle[None]:
    """Returns once a push has been refused, without a look at its outcome."""
    ack = client.table("wide", dim=64).push(np.arange(72_000), np.ones((72_000, 64), np.float32))
    eventually(ack.done, "the refusal")
    return ack


CALLS: dict[str, Callable[[embedps.Client, embedps.Table], object]] = {
    "pull": lambda _, table: table.pull([7]),
    "prefetch": lambda _, table: table.prefetch([7]),
    "pull_many": lambda client, table: client.pull_many({table: [7]}),
    "pull_available": lambda _, table: table.pull_available([7]),
    "push": lambda _, table: table.push([7], ONE),
    "push_many": lambda client, table: client.push_many({table: ([7], ONE)}),
    "push_available": lambda _, table: table.push_available([7], ONE),
    "assign": lambda _, table: table.assign([7], 5 * ONE),
    "delete": lambda _, table: table.delete([7]),
}


@pytest.mark.parametrize("call", CALLS)
def test_the_next_call_raises_once_and_sends_nothing(client: embedps.Client, name: str, call: str) -> None:
    table = client.table(name, dim=64)
    table.assign([7], ONE).result(PATIENCE_S)
    ack = refuse(client)
    with pytest.raises(embedps.PushError, match="an earlier push has failed") as raised:
        CALLS[call](client, table)
    assert raised.value.refused == [0]
    table.pull([7])
    with pytest.raises(embedps.PushError, match="refused"):
        client.flush()
    assert (table.pull([7]) == 1).all() and isinstance(ack.exception(), embedps.PushError)


def test_a_failure_that_its_handle_has_shown_stops_no_other_call(client: embedps.Client) -> None:
    assert refuse(client).exception() is not None
    client.table("wide").push([7], ONE).result(PATIENCE_S)
    with pytest.raises(embedps.PushError):
        client.flush()


def test_only_the_thread_that_pushed_is_stopped_even_after_anothers_flush(client: embedps.Client) -> None:
    refuse(client)
    table = client.table("wide")
    with ThreadPoolExecutor(1) as other:
        other.submit(table.pull, [7]).result()
        assert isinstance(other.submit(client.flush).exception(), embedps.PushError)
    for call in lambda: table.pull([7]), client.flush:
        with pytest.raises(embedps.PushError):
            call()


def push_into_a_restore(client: embedps.Client, address: str | None, folder: Path) -> embedps.Table:
    """Returns once another client's restore has had a push refused, and a later push has said so."""
    table = client.table("restored", dim=64)
    with embedps.connect(address) as other:
        other.snapshot(folder, tables=["restored"]).result(PATIENCE_S)
        other.restore(folder)
    eventually(table.push([7], ONE).done, "the refusal")
    with pytest.raises(embedps.TableRestored):
        while True:
            assert not table.pull([7]).any()
            table.push([7], ONE)
    return table


def test_a_push_that_a_restore_has_refused_stops_no_reader_and_leads_to_table_restored(
    cluster: Cluster, client: embedps.Client, tmp_path: Path
) -> None:
    table = push_into_a_restore(client, cluster.address, tmp_path)
    client.table("restored")
    table.push([8], ONE).result(PATIENCE_S)
    with pytest.raises(embedps.PushError, match="replaced by a restore"):
        client.flush()


PRELUDE = """
import atexit, contextlib, ctypes, multiprocessing, os, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
atexit.register(print, "handler")
import embedps
from test_failed_pushes import push_into_a_restore, refuse
client = embedps.connect()

def lose():
    refuse(client)

def lose_on_a_thread():
    threading.Timer(0.5, lose).start()

def lose_and_exit():
    lose()
    sys.exit(3)

def leave_block(exception):
    with contextlib.suppress(Exception), client:
        lose()
        raise exception

def train():
    client.table("wide", dim=64).delete([7])

def train_on():
    with contextlib.suppress(embedps.Error):
        table = client.table("wide", dim=64)
        while True:
            table.delete([7])

def in_a_pool(*calls):
    with ThreadPoolExecutor(1) as pool:
        for call in calls:
            pool.submit(call)

def child(method, target):
    process = multiprocessing.get_context(method).Process(target=target)
    process.start()
    process.join()
    return process.exitcode

if __name__ == "__main__":
"""


def run(cluster: Cluster, folder: Path, *lines: str) -> subprocess.CompletedProcess[str]:
    here = f"import sys; sys.path += {sys.path!r}"
    (folder / "job.py").write_text(here + PRELUDE + "".join(f"    {line}\n" for line in lines))
    command = [sys.executable, "job.py"]
    return subprocess.run(
        command, cwd=folder, env=cluster.environment, capture_output=True, text=True, timeout=PATIENCE_S
    )


@pytest.mark.parametrize(
    ("script", "code"),
    [
        ("train()", 0),
        ("lose()", 1),
        ("lose(); del client", 1),
        ("lose(); sys.exit(0)", 1),
        ("leave_block(SystemExit(0))", 1),
        ("leave_block(StopIteration())", 1),
        ("leave_block(embedps.ShardUnavailable(''))", 1),
        ("leave_block(embedps.PushError(''))", 0),
        ("lose(); atexit.register(client.close)", 1),
        ("lose(); atexit.register(client.flush)", 1),
        ("lose_on_a_thread()", 1),
        ("in_a_pool(lose, train)", 1),
        ("in_a_pool(lose, train, client.flush)", 0),
        ("lose(); train_on()", 0),
        ("threading.Thread(target=train_on, daemon=True).start(); time.sleep(0.5)", 0),
        ("push_into_a_restore(client, None, 'snapshot')", 0),
        ("lose_and_exit()", 3),
        ("refuse(client).exception()", 0),
        ("refuse(embedps.connect()); sys.exit(3 + child('fork', train))", 3),
        ("child('fork', lose)", 0),
        ("sys.exit(child('fork', lose_and_exit))", 3),
        *[
            (f"sys.exit(child('{method}', {target}))", 1)
            for method in ("fork", "forkserver", "spawn")
            for target in ("lose", "lose_on_a_thread")
        ],
    ],
)
def test_the_exit_code_tells_of_a_loss_that_nothing_else_has(
    cluster: Cluster, tmp_path: Path, script: str, code: int
) -> None:
    done = run(cluster, tmp_path, script)
    assert (done.returncode, "Traceback" in done.stderr) == (code, "atexit" in script), done.stderr
    assert code == 0 or "refused on shards [0]" in done.stderr


def test_no_exit_handler_and_no_flush_is_skipped(cluster: Cluster, tmp_path: Path) -> None:
    done = run(
        cluster,
        tmp_path,
        "file = open('file', 'w'); file.write('buffered')",
        "libc = ctypes.CDLL(None); libc.strdup.restype = ctypes.c_void_p",
        "libc['__cxa_atexit'](libc.puts, ctypes.c_void_p(libc.strdup(b'handler of C')), None)",
        "lose()",
    )
    assert (done.returncode, done.stdout) == (1, "handler\nhandler of C\n"), done.stderr
    assert "Traceback" not in done.stderr and (tmp_path / "file").read_text() == "buffered"


@pytest.mark.parametrize(("ending", "code"), [("pass", 1), ("assert snapshot.exception()", 0)])
def test_the_exit_code_tells_of_a_failed_snapshot_that_nobody_awaited(
    cluster: Cluster, tmp_path: Path, name: str, ending: str, code: int
) -> None:
    done = run(
        cluster,
        tmp_path,
        "import numpy, resource",
        f"client.table('{name}', dim=64).load(numpy.random.rand(20_000, 64))",
        "resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))",
        f"snapshot = client.snapshot('snapshot', tables=['{name}'])",
        ending,
    )
    assert done.returncode == code and "Traceback" not in done.stderr, done.stderr
    assert "the snapshot to snapshot has failed" in done.stderr
