"""Taking a snapshot while training goes on and nodes fail."""

import itertools
import multiprocessing
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from intruder import token
from load import StartLoad
from snapshots import IDS, LATER_IDS, SHORT_LEASE, count, counters, counts, hanging_snapshot, remote, s3

__all__ = ["remote", "s3"]  # fixtures


def _train(rank: int, address: str, name: str, folder: Path, barrier: Any) -> None:
    with embedps.connect(address) as client:
        tables, snapshots = [client.table(f"{name}-{nth}", 16) for nth in range(2)], []
        for step in range(1, 41):
            for table in tables:
                count(table, np.arange(20_000 + 100 * step))
            if step % 10 == 0 and step < 40:
                client.flush(PATIENCE_S)
                barrier.wait()
                if rank == 0:
                    (folder / f"{step}.ticket").write_text(client.cut(step, tables=tables))
                barrier.wait()
                ticket = (folder / f"{step}.ticket").read_text()
                snapshots.append(client.snapshot(folder / str(step), ticket=ticket, part=(rank, 3)))
        for snapshot in snapshots:
            snapshot.result(PATIENCE_S)


def test_workers_that_meet_at_a_barrier_share_the_writing_of_exactly_that_step(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(3, timeout=PATIENCE_S)
    workers = [
        context.Process(target=_train, args=(rank, cluster.address, name, tmp_path, barrier))
        for rank in range(3)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0, 0, 0]

    ids = np.arange(25_000)
    for step in 20, 10, 30:
        assert client.restore(tmp_path / str(step)) == step
        expected = 3 * sum(ids < 20_000 + 100 * earlier for earlier in range(1, step + 1))
        for nth in range(2):
            assert np.all(expected == client.table(f"{name}-{nth}").pull(ids).T), "it holds another step"


def test_a_snapshot_holds_no_push_that_is_made_after_its_call_has_returned(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table = client.table(name, 16)
    count(table)
    client.flush(PATIENCE_S)
    snapshot = client.snapshot(tmp_path / "first", tables=[table])
    count(table)
    snapshot.result(PATIENCE_S)
    client.flush(PATIENCE_S)
    client.restore(tmp_path / "first")
    assert counts(client.table(name)) == {1}, "it holds a later push"


@pytest.mark.parametrize("fault", ["kill", "restart", "pause"])
def test_a_snapshot_rides_out_the_loss_of_a_node(
    s3: S3, remote: str, start_cluster: StartCluster, start_load: StartLoad, fault: str
) -> None:
    cluster = start_cluster(shards=6, init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        tables = counters(client)
        s3.hang_after(1)
        snapshot, load = client.snapshot(remote, tables=tables), start_load(cluster)
        getattr(cluster.nodes[0], fault)()
        for table in tables:
            count(table, np.concatenate([IDS, LATER_IDS]))
            table.delete(IDS[::3]).result(PATIENCE_S)
        load.advance()
        assert s3.hangs.is_set() and not snapshot.done()
        s3.wake.set()
        snapshot.result(2 * PATIENCE_S)

        client.restore(remote)
        assert counts(*tables) == {1} and counts(*tables, ids=LATER_IDS) == {0}
    cluster.nodes[0].restart()
    load.finish()


def test_a_writer_replays_exactly_from_snapshots_taken_under_its_pushes_and_restarts(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, ids, is_over = start_cluster(), np.arange(40_000), threading.Event()
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as worker, cluster.connect() as client:
        tables = [worker.table(name, 8) for name in "ab"]
        step = dict.fromkeys(tables, (ids, -np.ones((len(ids), 8), np.float32)))

        def train() -> None:
            for batch in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
                worker.push_many(step, PATIENCE_S, batch=batch).result(PATIENCE_S)

        with ThreadPoolExecutor() as threads:
            training = threads.submit(train)
            try:
                for nth, node in enumerate(cluster.nodes):
                    snapshot = client.snapshot(tmp_path / str(nth))
                    node.restart()
                    snapshot.result(PATIENCE_S)
                    cluster.wait_healthy()
            finally:
                is_over.set()
            training.result()

        for nth in range(3):
            worker.restore(tmp_path / str(nth))
            first, found = worker.resume(*tables), counts(*tables, ids=ids)
            assert first == min(found)
            for batch in range(first, last := int(max(found)) + 1):
                worker.push_many(step, PATIENCE_S, batch=batch).result(PATIENCE_S)
            assert counts(*tables, ids=ids) == {last}
    cluster.verify()


def test_a_snapshot_whose_cut_is_lost_fails_cleanly(s3: S3, remote: str, start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    with cluster.connect() as client:
        tables = counters(client)
        snapshot = hanging_snapshot(client, s3, remote)
        count(tables[1]).result(PATIENCE_S)
        for node in cluster.nodes:
            node.kill()
        cluster.start()
        s3.wake.set()
        error = snapshot.exception(2 * PATIENCE_S)
        assert isinstance(error, embedps.SnapshotError) and "has restarted" in str(error)
        with pytest.raises(embedps.SnapshotError, match="no finished snapshot"):
            client.restore(remote)

        client.snapshot(remote).result(PATIENCE_S)
        client.restore(remote)
        assert [counts(table) for table in tables] == [{1}, {2}]


def test_a_killed_writer_leaves_nothing_behind_and_a_slow_one_goes_on(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, replicas=1, shards=1, init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        tables = counters(client)
        slow = hanging_snapshot(client, s3, f"{remote}-slow")
        s3.hangs.clear()
        command = [PROGRAM, "snapshot", remote]
        s3.let_pass(1)
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        count(tables[1]).result(PATIENCE_S)
        eventually(lambda: "writer is silent" in cluster.nodes[0].log.read_text(), "the lease to end")
        s3.wake.set()
        slow.result(PATIENCE_S)
        client.restore(f"{remote}-slow")
        assert counts(*tables) == {1}


def test_a_train_token_may_take_a_snapshot_and_only_the_secret_restore(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1, token="a secret of sufficient length, 0123456789")
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    with cluster.connect() as client:
        tables = counters(client)
        client.snapshot(tmp_path / "train").result(PATIENCE_S)
        count(tables[0])
        with pytest.raises(embedps.SnapshotError, match="needs the cluster's secret"):
            client.restore(tmp_path / "train")
        assert counts(tables[0]) == {2}
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "read"))
    with cluster.connect() as client, pytest.raises(embedps.SnapshotError, match="needs a train token"):
        client.snapshot(tmp_path / "read")
    cluster.run("restore", str(tmp_path / "train"))


def test_a_process_finishes_its_snapshot_before_it_exits(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    names = [table.name for table in counters(client, name)]
    script = (
        f"import embedps\nwith embedps.connect() as it: it.snapshot({str(tmp_path)!r}, 7, tables={names})"
    )
    subprocess.run([sys.executable, "-c", script], env=cluster.environment, check=True)
    assert client.restore(tmp_path) == 7
