"""Tables take memory before they have a row. Those that do not fit are refused, and none kills a node."""

import secrets
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from barriers import sizes_heard
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from intruder import AS_OWNER, AS_TRAINER, token
from process_memory import peak_mib
from raw import DONE, REFUSED, TABLE, Raw, create_table, frame, text, var
from waiting import elapse

SECRET = secrets.token_hex(32)
# The variant of `Op`.
RESTORE = 20


def counting(client: embedps.Client, name: str, candidates: int) -> embedps.Table:
    return client.table(name, dim=4, lifetime=embedps.Lifetime(admit_after=2, candidates=candidates))


def running(cluster: Cluster) -> int:
    return sum(node.is_running() for node in cluster.nodes)


@pytest.mark.parametrize("candidates", [2**14, 2**26], ids=["control", "most"])
def test_no_table_definitions_crash_the_nodes_at_every_start(
    start_cluster: StartCluster, candidates: int
) -> None:
    """A train token asks at once for 1,000 tables with the most candidates, in 40 KB of requests.
    They may be refused. No node may die of them, least of all again whenever it is started."""
    cluster = start_cluster(shards=24, token=SECRET, serve_arguments=["--memory-limit", "1GiB"])
    with Raw(cluster.catalog_leader(), token(cluster, "train"), AS_TRAINER) as trainer:
        trainer.socket.sendall(b"".join(create_table(f"t{nth}", 1, candidates) for nth in range(1000)))
        elapse(8, "a watch that no node dies")
    dead = [3 - running(cluster)]
    for _ in range(2 if dead[0] else 0):
        for node in cluster.nodes:
            node.restart()
        elapse(10, "a watch that no node dies")
        dead.append(3 - running(cluster))
    assert not any(dead), f"dead nodes of 3, at first and after each restart of all: {dead}"


@pytest.mark.parametrize("candidates", [2**14, 2**26], ids=["control", "huge"])
def test_creating_tables_whose_counts_do_not_fit_crashes_no_node_then_or_at_a_restart(
    start_cluster: StartCluster, candidates: int
) -> None:
    """The creations arrive in one tick, before any has been measured."""
    cluster = start_cluster(shards=64, token=SECRET, serve_arguments=["--memory-limit", "900MiB"])
    with Raw(cluster.catalog_leader(), token(cluster, "train"), AS_TRAINER) as trainer:
        trainer.socket.sendall(b"".join(create_table(f"{nth:03}", 4, candidates) for nth in range(500)))
        elapse(6, "a watch that no node dies")
    counts = [running(cluster)]

    for _ in range(3):
        for node in cluster.nodes:
            # It may abort before it listens.
            with suppress(AssertionError):
                node.restart()
        elapse(6, "a watch that no node dies")
        counts.append(running(cluster))
    assert counts == [3, 3, 3, 3]


def test_a_table_whose_counts_do_not_fit_takes_no_node_past_its_memory_limit(
    start_cluster: StartCluster,
) -> None:
    """A push of 100 KB would touch pages all over the counts, on every replica and again at each restart."""
    limit_mib = 1024
    cluster = start_cluster(shards=6, serve_arguments=["--memory-limit", f"{limit_mib}MiB"])
    client, ids = cluster.connect(), np.arange(5000)
    gradients = np.ones((len(ids), 4), np.float32)
    # It opens the sessions.
    client.table("tags", dim=4).push(ids, gradients).result(PATIENCE_S)
    # To refuse the table, or the push, is right.
    with suppress(embedps.Error):
        counting(client, "users", 2**26).push(ids, gradients).result(PATIENCE_S)
    with suppress(embedps.Error):
        client.close(timeout=0)
    cluster.verify()
    peaks = [peak_mib(node) for node in cluster.nodes]
    cluster.nodes[0].restart()
    cluster.wait_healthy()
    cluster.verify()
    assert max(*peaks, peak_mib(cluster.nodes[0])) < limit_mib, (peaks, peak_mib(cluster.nodes[0]))


def test_of_creations_that_arrive_together_only_those_that_fit_are_made(start_cluster: StartCluster) -> None:
    """Counts may take 256 MiB of each node, and each of these tables takes 64."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "1GiB"])
    cluster.wait_settled()
    with Raw(cluster.catalog_leader(), cluster.secret, AS_OWNER) as owner:
        replies = owner.ask_together([create_table(f"t{nth}", 1, 2**21) for nth in range(10)])
    kinds = [reply.kind for reply in replies]
    assert (kinds.count(TABLE), kinds.count(REFUSED)) == (4, 6), "tables are made that do not fit"
    for node in cluster.nodes:
        node.restart()
    cluster.wait_healthy()
    with cluster.connect() as client:
        with pytest.raises(embedps.Error, match=r"late.* 320 MiB in the 4 replicas .* 256 MiB; use fewer"):
            counting(client, "late", 2**21)
        client.table("plain", dim=1).push([1], np.ones((1, 1), np.float32)).result(PATIENCE_S)
        client.drop_table("t0")
        counting(client, "late", 2**21)
        assert len(client.tables()) == 5
    cluster.verify()


def test_counts_that_do_not_fit_beside_the_rows_are_refused_and_stop_no_pushes(
    start_cluster: StartCluster,
) -> None:
    """Rows may take 512 MiB, and take about 350. The counts of a table take 64, so two of four fit."""
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "1GiB"])
    gradients = np.ones((10_000, 256), np.float32)
    with cluster.connect() as client:
        rows = client.table("rows", dim=256)
        for ids in np.split(np.arange(330_000), 33):
            rows.push(ids, gradients, PATIENCE_S).result(PATIENCE_S)
        sizes_heard(cluster)
        for nth in range(4):
            with suppress(embedps.Error):
                counting(client, f"t{nth}", 2**21)
        assert sorted(client.tables()) == ["rows", "t0", "t1"], "tables are made that fill the node"
        with pytest.raises(embedps.Error, match=r"64 MiB in the 4 replicas .* free"):
            counting(client, "t2", 2**21)
        rows.push(ids, gradients, PATIENCE_S).result(PATIENCE_S)
        client.drop_table("t0")
        counting(client, "t2", 2**21)


def test_a_restore_stages_no_tables_that_do_not_fit(start_cluster: StartCluster, tmp_path: Path) -> None:
    with start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "2GiB"]).connect() as client:
        counting(client, "users", 2**23)
        client.snapshot(tmp_path).result(PATIENCE_S)
        client.restore(tmp_path)
    small = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    with small.connect() as client, pytest.raises(embedps.SnapshotError, match="fewer candidates"):
        client.restore(tmp_path)


@pytest.mark.isolated
def test_a_folder_whose_tables_killed_the_last_release_starts_and_they_can_be_dropped(
    start_cluster: StartCluster,
) -> None:
    """Release 0.2.0 wrote it: 64 shards, a table with 1,000 ones, and then 300 tables with 2**26 candidates,
    which are still in the logs. It aborted, and did so again at two more starts."""

    def unpack(node: Node) -> None:
        node.address = "127.0.0.1:7400"
        shutil.unpack_archive(Path(__file__).parents[1] / "old/too-many-counts.zip", node.data)

    cluster = start_cluster(
        1, serve_arguments=["--memory-limit", "900MiB"], init_arguments=None, prepare=unpack
    )
    eventually(lambda: cluster.status().get("catalog", {}).get("leader"), "the catalog")
    ids, names = np.arange(1000), [f"t{nth}" for nth in range(300)]
    with cluster.connect() as client:
        assert sorted(client.tables()) == sorted(["kept", *names])
        assert (client.table("kept").pull(ids, timeout=PATIENCE_S) == 1).all()
        # The folder is of level 1, where nothing can be dropped.
        eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
        for name in names:
            client.drop_table(name, PATIENCE_S)
    eventually(lambda: "below the memory limit again" in cluster.nodes[0].log.read_text(), "room")
    with cluster.connect() as client:
        client.table("kept").push(ids, -np.ones((len(ids), 1), np.float32)).result(PATIENCE_S)
    assert peak_mib(cluster.nodes[0]) < 900
    cluster.nodes[0].restart()
    cluster.wait_healthy()
    with cluster.connect() as client:
        assert (client.table("kept").pull(ids) == 2).all() and len(client.tables()) == 1


def make_tables(client: embedps.Client, tables: int) -> list[embedps.Table]:
    with ThreadPoolExecutor(16) as threads:
        return list(threads.map(lambda nth: client.table(f"t{nth}", 1, timeout=PATIENCE_S), range(tables)))


def test_a_cluster_at_its_most_tables_can_be_restored(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Sixteen threads create tables until that is refused. A snapshot of them succeeds.
    It must be possible to restore it into an empty cluster."""
    with start_cluster(1, shards=1, replicas=1).connect() as client:
        with pytest.raises((embedps.Error, ValueError), match="4096 tables"):
            make_tables(client, 4200)
        tables = len(client.tables())
        client.snapshot(tmp_path).result(2 * PATIENCE_S)
    with start_cluster(1, shards=1, replicas=1).connect() as client:
        try:
            client.restore(tmp_path)
        except embedps.SnapshotError as error:
            pytest.fail(f"the snapshot has {tables} tables: {error}")
    assert tables == 4096


def test_a_restore_may_bring_more_tables_than_can_be_created(start_cluster: StartCluster) -> None:
    """As that of a cluster of release 0.2.0 can. The steps are sent by hand, with key 7."""
    cluster = start_cluster(1, shards=1, replicas=1)
    # One column, SGD with a rate of 0, and nothing else. The present rate follows.
    table = var(1) + bytes(16 + 4)
    begin = var(7, 0, 4100) + b"".join(text(f"t{nth}") + table for nth in range(4100))
    with Raw(cluster.nodes[0], cluster.secret, AS_OWNER) as owner:
        assert owner.ask(frame(var(RESTORE, 3) + begin)).kind == DONE
        assert owner.ask(create_table("meanwhile")).kind == REFUSED
        assert owner.ask(frame(var(RESTORE, 1, 7))).kind == DONE
    with cluster.connect() as client:
        assert len(client.tables()) == 4100
