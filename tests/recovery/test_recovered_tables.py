"""A table of the line that `recover` keeps can be used on every shard as soon as it is listed."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from slow_disks import slow_syncs
from tallies import count, tally
from test_recover_plans import IDS, counts, reboot_onto, roll_the_catalog_back, shard_apart_from_the_catalog
from test_recovered_definitions import keep
from test_rollbacks import save
from test_tombstones import forget, position, train, use_three_names


def test_recover_waits_until_the_shards_have_its_tables(start_cluster: StartCluster) -> None:
    """The sound shards have a later version of the tables than that which made "new", and save slowly."""
    cluster = start_cluster(6, shards=4)
    others, sound = roll_the_catalog_back(cluster)
    with cluster.connect() as client:
        counts(client, "new")
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: all(cluster.status()["shards"][it]["healthy"] for it in sound), "the sound shards")
    with ExitStack() as slow:
        for node in others:
            slow.enter_context(slow_syncs(node, 0.4))
        cluster.run("recover", "--yes", keep(next(it for it in cluster.nodes if it not in others)))
        with cluster.connect() as client:
            assert not client.table("new").pull(IDS, PATIENCE_S).any()


@pytest.mark.parametrize("call", ["pull", "push"])
def test_a_table_is_never_called_dropped_while_recover_runs(start_cluster: StartCluster, call: str) -> None:
    """Workers use a table that a rolled-back catalog has made, on a shard that has never heard of it."""
    cluster = start_cluster(6, shards=4)
    others = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))
    old_disks = {node: node.save_disk() for node in cluster.nodes if node not in others}
    for node in old_disks:
        node.start()
    cluster.wait_healthy()
    with cluster.connect() as client:
        # So many, that their version is surely higher than that of "new".
        for nth in range(8):
            counts(client, f"true{nth}").pull(IDS, PATIENCE_S)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    with cluster.connect() as client, ExitStack() as slow:
        table = counts(client, "new")
        for node in others:
            node.start()
        eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
        eventually(lambda: cluster.status()["shards"][shard]["healthy"], "the sound shard")
        for node in others:
            slow.enter_context(slow_syncs(node, 0.4))

        ids = IDS[table.shard_of(IDS) == shard]

        def start_a_worker() -> bool:
            with cluster.connect() as worker:
                tables = {}
                with suppress(embedps.ShardUnavailable):
                    tables = worker.tables(timeout=0.1 if recovering.running() else PATIENCE_S)
                if "new" in tables and call == "pull":
                    assert not tables["new"].pull(ids, PATIENCE_S).any()
                elif "new" in tables:
                    tables["new"].push(ids, np.ones((len(ids), table.dim), np.float32)).result(PATIENCE_S)
                return "new" in tables

        with ThreadPoolExecutor(1) as pool:
            recovering = pool.submit(cluster.run, "recover", "--yes", keep(next(iter(old_disks))))
            while not recovering.done():
                start_a_worker()
            recovering.result()
        assert start_a_worker()


def recover_two_lines(
    cluster: Cluster,
    old_disks: dict[Node, Path],
    shard: int,
    new_tables: int,
    force: Sequence[str] = ("--force", "all"),
    keeps_true_line: bool = False,
) -> None:
    """The catalog goes back to these disks, and creates tables before the sound shard's nodes return.
    If it has created any, its line is kept, unless the caller wants the true one."""
    cluster.verify()
    others = cluster.replicas(shard)
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    with cluster.connect() as client:
        for nth in range(new_tables):
            counts(client, f"new{nth}")
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: cluster.status()["shards"][shard]["healthy"], "the sound shard")
    kept = others[0] if keeps_true_line or not new_tables else next(iter(old_disks))
    cluster.run("recover", *force, "--yes", keep(kept))


@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
@pytest.mark.parametrize("keeps_restore", [False, True], ids=["other line kept", "its line kept"])
def test_a_reader_does_not_go_back_to_the_table_that_a_restore_had_replaced(
    start_cluster: StartCluster, tmp_path: Path, keeps_restore: bool
) -> None:
    cluster = start_cluster(6, shards=2)
    others = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))
    with cluster.connect() as reader:
        table = counts(reader)
        ids = IDS[table.shard_of(IDS) == shard]
        minus_ones = -np.ones((len(ids), 1), np.float32)
        table.push(ids, minus_ones).result(PATIENCE_S)
        cluster.run("snapshot", str(tmp_path / "snapshot"))
        old_disks = save([node for node in cluster.nodes if node not in others])
        cluster.run("restore", str(tmp_path / "snapshot"))
        if not keeps_restore:
            table = reader.table("counts", timeout=PATIENCE_S)
        # The other shard goes back to before the restore.
        recover_two_lines(cluster, old_disks, shard, 1, ["--force", "all", "--empty"], keeps_restore)
        if keeps_restore:
            assert set(table.pull(ids, PATIENCE_S).flat) == {1}
            with pytest.raises(embedps.TableRestored):
                table.push(ids, minus_ones)
            return
        assert set(reader.tables(PATIENCE_S)["counts"].pull(ids, PATIENCE_S).flat) == {0}
        with pytest.raises(embedps.Error, match="dropped"):
            table.pull(ids, PATIENCE_S)
        cluster.run("tables", "adopt", "counts", "restored", "--empty")
        assert set(reader.table("restored", timeout=PATIENCE_S).pull(ids, PATIENCE_S).flat) == {1}


def test_a_writer_stays_forgotten_though_the_newest_map_is_of_another_line(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(6, shards=2)
    others = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))
    for writer in "w", "kept":
        train(cluster, writer, 5)
    cluster.run("snapshot", str(tmp_path / "snapshot"))
    old_disks = save([node for node in cluster.nodes if node not in others])
    forget(cluster, "w")
    recover_two_lines(cluster, old_disks, shard, new_tables=50)
    cluster.wait_settled()
    for node in others:
        node.wipe()
    for node in others:
        node.start()
    cluster.run("recover", "--yes", "--from", str(tmp_path / "snapshot"), "--empty")
    assert position(cluster, "kept") == 5
    with pytest.raises(embedps.Error, match="forget_writer"):
        position(cluster, "w")


@pytest.mark.parametrize("force", [[], ["--force", "all"]], ids=["plain", "forced"])
@pytest.mark.parametrize(("true_tables", "new_tables"), [(0, 0), (50, 3), (0, 50)])
def test_a_forgotten_writer_is_blocked_on_a_shard_that_went_back_with_the_catalog(
    start_cluster: StartCluster, force: list[str], true_tables: int, new_tables: int
) -> None:
    cluster = start_cluster(6, shards=2)
    others = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))
    use_three_names(cluster)
    old_disks = save([node for node in cluster.nodes if node not in others])
    forget(cluster, "w")
    with cluster.connect() as client:
        for nth in range(true_tables):
            counts(client, f"true{nth}")
    recover_two_lines(cluster, old_disks, shard, new_tables, force)
    with pytest.raises(embedps.Error, match="forget_writer"):
        position(cluster, "w")
    assert [position(cluster, it) for it in ("kept", "reused")] == [5, 2]
    forget(cluster, "w")
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        table = counts(client)
        before = table.pull(IDS, PATIENCE_S)
        count(table, IDS, batch=0).result(PATIENCE_S)
        assert tally(table.pull(IDS, PATIENCE_S) - before) == {1: len(IDS)}


@pytest.mark.heavy
def test_a_writer_that_was_never_forgotten_resumes_though_the_tombstones_are_full(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(6, shards=2)
    others = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))

    def forget_some(first: int) -> None:
        with cluster.connect() as client:
            for nth in range(first, 16 << 10, 32):
                client.forget_writer(f"old{nth}", PATIENCE_S)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(forget_some, range(32)))
    train(cluster, "kept", 5)
    old_disks = save([node for node in cluster.nodes if node not in others])
    forget(cluster, "another")
    recover_two_lines(cluster, old_disks, shard, 0, [])
    assert position(cluster, "kept") == 5
