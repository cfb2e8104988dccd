"""Each numbered batch counts once after `recover` from a checkpoint, and after a restore."""

import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from snapshots import tear
from tallies import connected
from test_deleting import flip_a_byte
from test_recover_plans import IN_MEMORY, counts

DIM = 64
ROWS = 100_000
IDS = np.arange(0, ROWS, 200)


def push(table: embedps.Table, batch: int) -> None:
    ones = -np.ones((len(IDS), table.dim), np.float32)
    table.push(IDS, ones, PATIENCE_S, batch=batch).result(PATIENCE_S)


def held(table: embedps.Table) -> list[float]:
    return list(np.unique(table.pull(IDS, PATIENCE_S)).tolist())


def as_writer(cluster: Cluster) -> embedps.Client:
    return embedps.connect(cluster.address, PATIENCE_S, writer="w")


def crash_after_a_checkpoint_under_training(cluster: Cluster) -> int:
    """Returns how many batches were saved. The shard comes back with later ones in some rows only."""
    drafts = [node.data / "checkpoints/0.draft" for node in cluster.nodes]
    with as_writer(cluster) as client:
        table = counts(client, dim=DIM)
        table.load(np.zeros((ROWS, DIM), np.float32))
        for draft in drafts:
            eventually(lambda it=draft: not it.exists(), "the end of a checkpoint that lacks those rows")
        # How many batches each draft has seen, until one that has seen five is finished.
        batches, meanwhile = 0, dict.fromkeys(drafts, 0)
        while meanwhile:
            push(table, batches)
            batches += 1
            time.sleep(0.02)
            for draft in list(meanwhile):
                if draft.exists():
                    meanwhile[draft] += 1
                elif meanwhile.pop(draft) < 5:
                    meanwhile[draft] = 0
    for node in cluster.nodes:
        node.kill()
    cluster.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    cluster.run("recover", "--yes")
    cluster.wait_healthy()
    return batches


@pytest.mark.parametrize("then", ["restart", "split"])
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_replay_is_exact_after_recover_from_a_checkpoint(
    start_cluster: StartCluster, nodes: int, then: str
) -> None:
    cluster = start_cluster(nodes, shards=1, replicas=nodes, init_arguments=IN_MEMORY)
    batches = crash_after_a_checkpoint_under_training(cluster)
    if then == "split":
        cluster.run("split", "--shards", "2")
    else:
        cluster.nodes[0].stop()
        cluster.nodes[0].start()
    cluster.wait_healthy()
    with as_writer(cluster) as client:
        table = counts(client, dim=DIM)
        first = client.resume(table, timeout=PATIENCE_S)
        assert first <= held(table)[0]
        for batch in range(first, batches):
            push(table, batch)
        assert held(table) == [batches]


def test_a_writer_is_warned_and_stopped_after_recover_from_a_damaged_checkpoint(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, init_arguments=IN_MEMORY)
    (node,) = cluster.nodes
    with connected(cluster, writer="w") as client:
        table = counts(client, dim=DIM)
        table.load(np.zeros((20_000, DIM), np.float32))
        push(table, 0)
        node.stop()
        node.start()
        cluster.wait_healthy()
        node.kill()
        file = node.data / "checkpoints/0.checkpoint"
        flip_a_byte(file, file.stat().st_size // 2)
        node.start()
        # The first run only finds the damage.
        cluster.run("recover", "--yes", check=False)
        cluster.run("recover", "--yes", "--empty")
        with pytest.warns(embedps.PushesLost):
            with pytest.raises(embedps.Fenced):
                table.assign([0], np.zeros((1, DIM), np.float32), timeout=PATIENCE_S).result(PATIENCE_S)
            held(table)
    with as_writer(cluster) as client, pytest.raises(embedps.Error, match="forget_writer"):
        client.resume(counts(client, dim=DIM), timeout=PATIENCE_S)


def test_a_writer_that_only_opens_a_restored_table_passes_none_of_its_own_batches(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        table = counts(worker, name)
        push(table, 0)
        client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
        push(table, 1)
        client.restore(tmp_path)
        table = counts(worker, name)
        with pytest.raises(ValueError, match="would pass batch 1"):
            push(table, 2)
        for batch in range(worker.resume(table, timeout=PATIENCE_S), 3):
            push(table, batch)
        assert held(table) == [3]


def test_a_writer_passes_no_batch_that_a_restore_has_brought_to_some_shards(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The snapshot has batch 0 on both shards, and batch 1 on one. This process has pushed neither."""
    cluster = start_cluster(3, shards=2, replicas=1)
    tear(cluster, "w", IDS)
    cluster.run("snapshot", str(tmp_path))
    with cluster.connect() as client:
        client.drop_table("t")
    with as_writer(cluster) as worker:
        cluster.run("restore", str(tmp_path))
        table = worker.table("t", timeout=PATIENCE_S)
        with suppress(ValueError):
            push(table, 2)
        for batch in range(worker.resume(table, timeout=PATIENCE_S), 3):
            push(table, batch)
        assert held(table) == [3]


def test_a_worker_that_clones_still_hears_of_a_restore(cluster: Cluster, name: str, tmp_path: Path) -> None:
    with cluster.connect() as worker:
        table = counts(worker, name)
        cluster.run("snapshot", str(tmp_path), name)
        cluster.run("restore", str(tmp_path))
        worker.clone_table(name, f"{name}.eval")
        with pytest.raises(embedps.TableRestored):
            table.push(IDS, np.ones((len(IDS), table.dim), np.float32), PATIENCE_S).result(PATIENCE_S)


@pytest.mark.parametrize("case", ["failed_batch_again", "dropped_by_hand", "restored_twice"])
def test_a_writer_skips_no_batch_after_a_restore(
    start_cluster: StartCluster, tmp_path: Path, case: str
) -> None:
    """The snapshot has batch 0, and the restore undoes batches 1 and 2."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with as_writer(cluster) as worker, cluster.connect() as operator:
        push(table := counts(worker), 0)
        cluster.run("snapshot", str(tmp_path))
        push(table, 1)
        push(table, 2)
        if case == "dropped_by_hand":
            operator.drop_table(table.name)
        cluster.run("restore", str(tmp_path))
        if case == "failed_batch_again":
            # This is how a running worker hears of a restore.
            with pytest.raises(embedps.Error):
                push(table, 3)
        if case == "restored_twice":
            with pytest.raises(ValueError, match="would pass"):
                push(counts(worker), 3)
            cluster.run("restore", str(tmp_path))

        table = counts(worker)
        with pytest.raises(ValueError, match="would pass batch 1"):
            push(table, 3)
        for batch in range(worker.resume(table, timeout=PATIENCE_S), 4):
            push(table, batch)
        assert held(table) == [4]
