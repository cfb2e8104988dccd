"""`recover --from` loads only the lost shards, and no reader sees one before it has all its rows."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from snapshots import remote, s3
from test_deleting import flip_a_byte
from test_recover_choices import assert_closed, lose_the_catalogs_majority
from test_recover_plans import IDS, add, counts, recovering, shard_apart_from_the_catalog, values
from waiting import elapse

__all__ = ["remote", "s3"]  # fixtures

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")

# About 50 MB, so that a load takes many parcels.
MANY, WIDE = np.arange(50_000), 256
LOADING = "taking the shard's rows from a snapshot"


def destroy(nodes: list[Node]) -> None:
    for node in nodes:
        node.wipe()
    for node in nodes:
        node.start()


def snapshot(cluster: Cluster) -> str:
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    return path


def first_to_log(cluster: Cluster, words: str) -> Node:
    deadline = time.monotonic() + PATIENCE_S
    while not (nodes := [it for it in cluster.nodes if words in it.log.read_text()]):
        assert time.monotonic() < deadline, f"no node has logged {words!r}"
        time.sleep(0.001)
    return nodes[0]


@contextmanager
def watching(cluster: Cluster, ids: np.ndarray) -> Iterator[set[float]]:
    """Collects every value that a reader gets meanwhile."""
    seen: set[float] = set()
    done = threading.Event()
    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        table = client.table("counts")

        def watch() -> None:
            while not done.wait(0.005):
                with suppress(embedps.ShardUnavailable):
                    seen.update(np.unique(table.pull(ids, timeout=0.2)).tolist())

        watcher = pool.submit(watch)
        try:
            yield seen
        finally:
            done.set()
        watcher.result()


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_only_the_lost_shard_goes_back_to_the_snapshot(start_cluster: StartCluster, durability: str) -> None:
    cluster = start_cluster(6, shards=2, init_arguments=["--durability", durability])
    lost, catalog = shard_apart_from_the_catalog(cluster), cluster.status()["catalog"]["replicas"]
    add(cluster, 3)
    path = snapshot(cluster)
    add(cluster, 2)
    cluster.verify()
    with watching(cluster, IDS) as seen:
        for node in cluster.replicas(lost):
            node.wipe()
        lose_the_catalogs_majority(cluster, catalog)
        assert "from the SNAPSHOT" in cluster.run("recover", "--yes", "--from", path).stdout
        cluster.wait_healthy()
    assert seen <= {3, 5}
    add(cluster, 1)
    with cluster.connect() as client:
        table = client.table("counts")
        assert (table.pull(IDS, PATIENCE_S)[:, 0] == np.where(table.shard_of(IDS) == lost, 4, 6)).all()
    cluster.verify()


def test_a_writer_that_replays_makes_the_loaded_shard_exact(start_cluster: StartCluster) -> None:
    """That takes the optimizer's state and the writer's position, as well as the weights."""
    cluster = start_cluster(6, shards=2)
    lost = cluster.replicas(shard_apart_from_the_catalog(cluster))
    gradients = np.random.default_rng(0).normal(size=(7, len(IDS), 4)).astype(np.float32)

    def train(client: embedps.Client, until: int) -> embedps.Table:
        table = client.table("t", 4, optimizer=embedps.Adam(lr=0.1), init=embedps.Zeros())
        for batch in range(client.resume(table), until):
            table.push(IDS, gradients[batch], batch=batch)
        client.flush(PATIENCE_S)
        return table

    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        train(client, 3)
        path = snapshot(cluster)
        table = train(client, 6)
        before = table.pull(IDS, PATIENCE_S)
        destroy(lost)
        cluster.run("recover", "--yes", "--from", path)
        cluster.wait_healthy()
        assert (table.pull(IDS, PATIENCE_S) != before).any()
        with pytest.raises(embedps.Fenced):
            client.resume(table)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        assert client.resume(client.table("t")) == 3
        assert (train(client, 6).pull(IDS, PATIENCE_S) == before).all()


def test_workers_can_go_on_without_a_replay(start_cluster: StartCluster) -> None:
    cluster, ones = start_cluster(6, shards=2), -np.ones((len(IDS), 1), np.float32)
    lost = shard_apart_from_the_catalog(cluster)
    with cluster.connect() as running:
        table = counts(running)
        path = snapshot(cluster)
        table.push(IDS, ones).result(PATIENCE_S)
        with embedps.connect(cluster.address, PATIENCE_S, writer="w") as writer:
            counts(writer).push(IDS, ones, batch=0)
        destroy(cluster.replicas(lost))
        cluster.run("recover", "--yes", "--from", path)
        table.push(IDS, ones, PATIENCE_S).result(PATIENCE_S)
        running.forget_writer("w")
        with embedps.connect(cluster.address, PATIENCE_S, writer="w") as writer:
            counts(writer).push(IDS, ones, batch=1)
        cluster.verify()
        expected = np.where(table.shard_of(IDS) == lost, 2, 4)
        eventually(lambda: (table.pull(IDS, PATIENCE_S)[:, 0] == expected).all(), "the writer's push", 2)


@pytest.mark.parametrize(
    ("moment", "fault"),
    [(LOADING, it) for it in ("command", "restart", "stop", "pause")]
    + [("starting the group anew", it) for it in ("command", "restart", "power_off", "wipe")],
)
def test_a_fault_during_the_load_shows_no_reader_a_part_of_the_rows(
    start_cluster: StartCluster, moment: str, fault: str
) -> None:
    cluster = start_cluster(6, shards=2)
    lost = cluster.replicas(shard_apart_from_the_catalog(cluster))
    add(cluster, 1, MANY, WIDE)
    path = snapshot(cluster)
    with watching(cluster, MANY[::500]) as seen:
        destroy(lost)
        with recovering(cluster, "--from", path) as recover:
            node = first_to_log(cluster, moment)
            elapse(0.1 if moment == LOADING else 0, "the time that the load has run")
            recover.kill() if fault == "command" else getattr(node, fault)()
            if fault == "pause":
                elapse(6, "so long that a parcel is sent twice")
                node.resume()
            elif not node.is_running():
                node.start()
            print(recover.communicate(timeout=PATIENCE_S)[0])

        def is_healed() -> bool:
            cluster.run("recover", "--yes", "--from", path, check=False)
            return bool(cluster.status()["healthy"])

        eventually(is_healed, "the shard to be loaded")
    assert seen <= {1} and values(cluster, MANY) == {1}
    cluster.verify()


def test_nodes_that_return_during_the_load_keep_their_later_pushes(
    start_cluster: StartCluster, s3: S3, remote: str
) -> None:
    cluster = start_cluster(6, shards=2)
    away = cluster.replicas(shard_apart_from_the_catalog(cluster))
    add(cluster, 1, MANY, WIDE)
    cluster.run("snapshot", remote)
    add(cluster, 1, MANY, WIDE)
    for node in away:
        node.kill()
    s3.hang_at(".parquet")
    with recovering(cluster, "--from", remote) as recover:
        first_to_log(cluster, LOADING)
        for node in away:
            node.start()
        s3.wake.set()
        said = recover.communicate(timeout=PATIENCE_S)[0]
    assert recover.returncode and values(cluster, MANY) == {2}, said
    first_to_log(cluster, "dropping the rows of a snapshot")


def test_a_snapshot_that_cannot_stand_for_the_rows_leaves_the_shard_closed(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(6, shards=2)
    lost = shard_apart_from_the_catalog(cluster)
    add(cluster, 3)
    with cluster.connect() as client:
        counts(client, "redefined")
        path = snapshot(cluster)
        client.drop_table("redefined")
        table, *_ = counts(client), counts(client, "later"), counts(client, "redefined", dim=2)
        destroy(cluster.replicas(lost))

        def assert_fails(complaint: str, *arguments: str) -> None:
            done = cluster.run("recover", "--yes", "--from", *arguments, check=False)
            assert done.returncode and complaint in done.stderr, done
            assert_closed(cluster, table, lost)

        assert_fails("nothing was changed", path + "-mistyped")
        assert_fails('no table "later"', path)
        assert_fails('"redefined" has another definition', path, "--empty")
        client.drop_table("redefined")
        (file,) = Path(path).glob(f"*counts-{lost:05}-*.parquet")
        sound = file.read_bytes()
        flip_a_byte(file, len(sound) // 2)
        assert_fails("is damaged", path, "--empty")
        file.write_bytes(sound)
        assert 'no table "later"' in cluster.run("recover", "--yes", "--from", path, "--empty").stdout
    assert values(cluster) == {3}


def test_a_table_that_was_trained_anew_gets_no_rows_of_the_old_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, shards=2)
    lost = shard_apart_from_the_catalog(cluster)
    add(cluster, 3)
    with cluster.connect() as client:
        counts(client, "steady")
        path = snapshot(cluster)
        client.drop_table("counts")
        add(cluster, 1)
        table = counts(client)
        destroy(cluster.replicas(lost))
        for options in ([], ["--empty"], ["--same-table", "steady"]):
            done = cluster.run("recover", "--yes", "--from", path, *options, check=False)
            assert done.returncode and "nothing was changed" in done.stderr, done
            assert '["counts"]' in done.stderr
        assert_closed(cluster, table, lost)


def test_a_snapshot_of_a_cluster_with_other_shards_serves_too(start_cluster: StartCluster) -> None:
    source, cluster = start_cluster(1, shards=3, replicas=1), start_cluster(6, shards=8)
    add(source, 3)
    cluster.run("restore", path := snapshot(source))
    destroy(cluster.replicas(shard_apart_from_the_catalog(cluster)))
    assert "--same-table" in cluster.run("recover", "--yes", "--from", path, check=False).stderr
    cluster.run("recover", "--yes", "--from", path, "--same-table", "counts")
    assert values(cluster) == {3}
    assert sum(LOADING in it.log.read_text() for it in cluster.nodes) > 1, "one node takes all the shards"


def test_rows_that_do_not_fit_leave_the_shard_closed_and_the_node_running(
    start_cluster: StartCluster,
) -> None:
    source = start_cluster(1, shards=1, replicas=1)
    cluster = start_cluster(6, shards=1, serve_arguments=["--memory-limit", "128MiB"])
    for first in range(0, 200_000, len(MANY)):
        add(source, 1, MANY + first, WIDE)
    add(cluster, 1, dim=WIDE)
    destroy(cluster.replicas(shard_apart_from_the_catalog(cluster)))
    done = cluster.run("recover", "--yes", "--from", snapshot(source), "--same-table", "counts", check=False)
    assert done.returncode and "memory" in done.stderr, done
    with cluster.connect() as client:
        assert_closed(cluster, client.table("counts"), 0)
    eventually(
        lambda: not any(it["out_of_memory"] for it in cluster.status()["nodes"]), "the rows to be freed"
    )
    cluster.assert_none_has_exited()
