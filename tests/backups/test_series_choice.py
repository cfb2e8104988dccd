"""A restore from a series takes the newest snapshot that has the tables, and refuses to guess."""

from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from snapshots import count, counters, counts
from test_snapshot_series import take


def test_a_dropped_table_comes_back_from_the_newest_snapshot_that_has_it(
    start_cluster: StartCluster, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        table, _ = counters(client)
        for keep in 3, 24, 24:
            count(table).result(PATIENCE_S)
            newest = take(cluster, tmp_path, f"--keep={keep}")
        client.drop_table("t-0")
        take(cluster, tmp_path, "--keep=24")
        client.restore(tmp_path, tables=["t-0"])
        assert counts(client.table("t-0")) == {4} and newest in capfd.readouterr().err


def test_the_backup_of_a_new_cluster_does_not_pass_for_that_of_the_lost_one(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    lost, new = (start_cluster(1, shards=1, replicas=1) for _ in range(2))
    with lost.connect() as client:
        counters(client)
    wanted = take(lost, tmp_path, "--keep=2")
    with new.connect() as client:
        table = client.table("t-0", 4)
        take(new, tmp_path, "--keep=2")
        for tables in None, ["t-0"], ["t-1"]:
            with pytest.raises(embedps.SnapshotError, match="clusters") as raised:
                client.restore(tmp_path, tables=tables)
            assert wanted in str(raised.value)
        client.restore(wanted)
        count(table).result(PATIENCE_S)
        take(new, tmp_path, "--keep=2")
        client.restore(tmp_path)
        assert counts(table) == {2}


def test_nor_does_it_if_the_lost_clusters_last_snapshot_lacks_the_table(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    lost, new = (start_cluster(1, shards=1, replicas=1) for _ in range(2))
    with lost.connect() as client:
        counters(client)
        wanted = take(lost, tmp_path, "--keep=2")
        client.drop_table("t-0")
        take(lost, tmp_path, "--keep=2")
    with new.connect() as client:
        for name in "t-0", "new":
            client.table(name, 4)
        take(new, tmp_path, "--keep=2")
        with pytest.raises(embedps.SnapshotError, match="clusters") as raised:
            client.restore(tmp_path, tables=["t-0"])
        assert wanted in str(raised.value)
        client.restore(tmp_path, tables=["new"])


def test_a_folder_is_a_snapshot_or_a_series(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table, _ = counters(client, name)
    single, series = tmp_path / "single", tmp_path / "series"
    take(cluster, single, table.name)
    assert "another folder" in cluster.run("snapshot", str(single), "--keep=2", check=False).stderr

    # Earlier releases began a series there all the same.
    take(cluster, series, table.name, "--keep=2")
    for file in single.iterdir():
        file.rename(series / file.name)
    count(table).result(PATIENCE_S)
    newest = take(cluster, series, table.name, "--keep=2")
    for command in ["restore"], ["recover", "--from"]:
        assert newest in cluster.run(*command, str(series), check=False).stderr
    assert counts(table) == {2}
