"""Snapshots, restores, exports, clones and followers lose no row and no position when shards are split."""

from pathlib import Path

import numpy as np

import embedps
from bucket import S3
from cluster import PATIENCE_S, Cluster, StartCluster
from snapshots import IDS, count, counts, remote, s3, tear
from test_follow import Follow, assert_level, contents, count_up, follow, in_background, training, watching
from test_large_backups import model, running, train, weights

__all__ = ["follow", "remote", "s3"]  # fixtures


def split(cluster: Cluster, shards: int) -> None:
    cluster.run("split", "--shards", str(shards))


def test_parts_from_before_and_after_a_split_fit_together(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, snapshot, export = start_cluster(shards=2), tmp_path / "snapshot", str(tmp_path / "export")
    with cluster.connect() as client, cluster.connect() as sleeper:
        train(client, tables := model(client, "m"), 0)
        saved, rows, ticket = weights(tables), contents(cluster, "m.4"), client.cut()
        client.snapshot(snapshot, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        cluster.run("export", "m.4", export, "--part", "0/2")
        split(cluster, 5)
        cluster.run("export", "m.4", export, "--part", "1/2")
        train(client, tables, 1)
        client.snapshot(snapshot, ticket=ticket, part=(1, 2)).result(PATIENCE_S)

        sleeper.restore(snapshot)
        assert weights(tables) == saved
        assert f"Imported {len(rows)} rows" in cluster.run("import", export, "--table", "imported").stdout
        assert contents(cluster, "imported") == rows
    cluster.verify()


def test_copies_that_are_made_during_splits_are_whole(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, ids = start_cluster(shards=1), np.arange(50_000)
    with cluster.connect() as client:
        count(table := client.table("t", 64), ids).result(PATIENCE_S)
        with running(cluster, "split", "--shards", "6") as splitting:
            for nth in range(3):
                snapshot = client.snapshot(tmp_path / f"snapshot-{nth}", tables=[table])
                assert f"Exported {len(ids)} rows" in cluster.run("export", "t", f"{tmp_path}/{nth}").stdout
                snapshot.result(PATIENCE_S)
            clone = client.clone_table("t", "clone")
            for nth in range(3):
                count(table, ids)
                client.restore(tmp_path / f"snapshot-{nth}")
                assert counts(table, ids=ids) == {1}
            assert splitting.wait(PATIENCE_S) == 0
        assert counts(table, clone, ids=ids) == {1} and table.stats()["rows"] == len(ids)


def test_an_import_goes_on_across_a_split(s3: S3, remote: str, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=2, replicas=1)
    count_up(cluster)
    cluster.run("export", "t", remote)
    # Both files are checked, and one is loaded.
    s3.hang_at("/rows-", 3)
    with running(cluster, "import", remote, "--table", "imported") as importing:
        assert s3.hangs.wait(PATIENCE_S)
        split(cluster, 4)
        s3.wake.set()
        assert importing.wait(PATIENCE_S) == 0
    assert contents(cluster, "imported") == contents(cluster)


def test_children_get_the_positions_that_their_parents_had(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(shards=2, replicas=1)
    tear(cluster, "torn")
    cluster.run("snapshot", str(tmp_path))
    split(cluster, 5)
    cluster.run("restore", str(tmp_path))
    with embedps.connect(cluster.address, PATIENCE_S, writer="torn") as worker:
        table = worker.table("t")
        assert worker.resume(table) == 1 and counts(table) == {1, 2}
        table.push(IDS, -np.ones((len(IDS), 1), np.float32), batch=1).result(PATIENCE_S)
        assert counts(table) == {2}, "the torn batch is skipped, or counts twice"


def test_a_follower_copies_only_the_new_shards_of_its_source_again(
    start_cluster: StartCluster, follow: Follow
) -> None:
    # With one node no replica moves, which could cost a bookmark.
    source, destination = start_cluster(1, shards=2, replicas=1), start_cluster(shards=1)
    count_up(source)
    follower = follow(source, destination)
    follower.wait_until_level()
    with in_background(training(source), watching(destination)):
        split(destination, 3)
        follower.wait_until_level()
        assert follower.metric("shard_copies_total") == 2
        split(source, 3)
    assert_level(follower, source, destination)
    assert follower.metric("shard_copies_total") == 3

    follower.kill()
    with source.connect() as client:
        client.table("t").delete(np.arange(3000, 6000))
    split(source, 6)
    split(destination, 4)
    count_up(source)
    assert_level(follower := follow(source, destination), source, destination)
    assert follower.metric("shard_copies_total") == 3


def test_a_cursor_begins_only_the_new_shards(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        cursor = table.changes(timeout=PATIENCE_S).cursor
        count(table, pushed := IDS[::7]).result(PATIENCE_S)
        split(cluster, 4)
        changes = table.changes(cursor, timeout=PATIENCE_S)
        moved = IDS[np.isin(table.shard_of(IDS), changes.begun)]
        assert len(changes.begun) == 2 and min(changes.begun) >= 2 and not changes.more
        assert sorted(changes.ids.tolist()) == np.union1d(pushed, moved).tolist() and not len(changes.deleted)
