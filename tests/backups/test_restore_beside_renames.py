"""A restore replaces tables by name, so it must spare one that has been renamed since it began."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, StartCluster
from embedps._connection import Connection
from snapshots import count, counts, remote, s3
from test_table_races import filled
from test_teams import Team

__all__ = ["remote", "s3"]  # fixtures


def test_a_table_that_is_set_aside_during_the_check_is_not_dropped_for_room(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    def set_aside(request: dict[str, Any]) -> None:
        if request["PATH_INFO"].endswith("-00000-00000.parquet") and "t" in other.tables():
            other.rename_table("t", "kept", timeout=PATIENCE_S)

    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    ids = np.arange(cluster.nodes[0].status()["memory_limit_bytes"] * 6 // 10 // 4096)
    with cluster.connect() as client, cluster.connect() as other:
        for chunk in np.array_split(ids, 40):
            count(client.table("t", 1024), chunk).result(PATIENCE_S)
        client.snapshot(remote).result(PATIENCE_S)
        count(client.table("t"), some := ids[::100]).result(PATIENCE_S)
        s3.fault = set_aside
        said = cluster.run("restore", remote, "--drop-first", check=False).stderr
        assert counts(client.table("kept"), ids=some) == {2}
        assert "nothing was restored" in said and "renamed" in said


def test_a_table_that_is_set_aside_while_others_are_dropped_for_room_is_kept(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    names = [f"t{number:03}" for number in range(100)]
    ids = np.arange(cluster.nodes[0].status()["memory_limit_bytes"] * 6 // 10 // 4096 // len(names))
    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        for name in names:
            count(client.table(name, 1024), ids).result(PATIENCE_S)
        client.snapshot(tmp_path).result(PATIENCE_S)
        restore = pool.submit(cluster.run, "restore", str(tmp_path), "--drop-first", check=False)
        while not restore.done() and set(names) <= set(client.tables()):
            pass
        try:
            client.rename_table(names[-1], "kept", timeout=PATIENCE_S)
        except embedps.Error:
            return  # The drop came first, and the caller was told.
        restore.result()
        assert "kept" in client.tables()


@pytest.mark.parametrize("by_name", [False, True])
def test_a_table_that_is_swapped_in_during_a_restore_is_not_replaced(
    start_cluster: StartCluster, s3: S3, remote: str, by_name: bool
) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client, cluster.connect() as operator, ThreadPoolExecutor() as pool:
        live, trial = filled(operator, "live", 1), filled(client, "trial", 2)
        client.snapshot(remote, tables=[trial]).result(PATIENCE_S)
        s3.hang_at(".parquet", 0)
        restoring = pool.submit(client.restore, remote, tables=["trial" if by_name else trial])
        assert s3.hangs.wait(PATIENCE_S)
        operator.rename_table("trial", "live", swap=True, timeout=PATIENCE_S)
        s3.wake.set()
        with pytest.raises(embedps.SnapshotError, match="nothing was restored"):
            restoring.result()
        assert [it.pull([0]).item() for it in (live, trial)] == [1, 2]


def test_a_table_that_is_swapped_in_while_a_restore_reads_its_manifest_is_kept(
    start_cluster: StartCluster, s3: S3, remote: str
) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        live, trial = filled(client, "live", 1), filled(client, "trial", 2)
        client.snapshot(remote, tables=[trial]).result(PATIENCE_S)
        s3.hang_at("_manifest")
        restoring = pool.submit(cluster.run, "restore", remote, check=False)
        assert s3.hangs.wait(PATIENCE_S)
        client.rename_table("trial", "live", swap=True, timeout=PATIENCE_S)
        s3.wake.set()
        said = restoring.result().stderr
        assert [it.pull([0]).item() for it in (live, trial)] == [1, 2]
        assert "renamed meanwhile" in said


@pytest.mark.parametrize("is_newer", [False, True], ids=["older-table", "newer-table"])
def test_a_restore_that_a_rename_has_ended_does_not_begin_again(
    start_cluster: StartCluster, s3: S3, remote: str, is_newer: bool
) -> None:
    """The rename comes while `--drop-first` checks the files."""
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    ids = np.arange(cluster.nodes[0].status()["memory_limit_bytes"] * 6 // 10 // 4096)
    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        filled(client, "small", 1)
        for chunk in np.array_split(ids, 40):
            count(client.table("large", 1024), chunk).result(PATIENCE_S)
        client.snapshot(remote).result(PATIENCE_S)
        client.drop_table("small")
        if not is_newer:
            filled(client, "new", 2)
        s3.hang_at(".parquet")
        restoring = pool.submit(cluster.run, "restore", remote, "--drop-first", check=False)
        assert s3.hangs.wait(PATIENCE_S)
        if is_newer:
            filled(client, "new", 2)
        client.rename_table("new", "small", timeout=PATIENCE_S)
        s3.wake.set()
        said = restoring.result().stderr
        assert client.table("small").pull([0]).item() == 2
        assert "renamed meanwhile" in said


@pytest.mark.parametrize("meanwhile", ["nothing", "swap", "rename", "namesake"])
def test_a_restore_of_an_object_replaces_only_its_table(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, meanwhile: str
) -> None:
    """The names change while the call waits for its client's pushes. The snapshot is another cluster's."""
    with start_cluster(1, replicas=1).connect() as elsewhere:
        filled(elsewhere, "trial", 2)
        elsewhere.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client, cluster.connect() as operator:
        trial, _ = filled(client, "trial", 3), filled(operator, "live", 7)

        def values() -> dict[str, float]:
            return {name: it.pull([0], PATIENCE_S).item() for name, it in operator.tables().items()}

        def change_names(connection: Connection, timeout: float) -> Any:
            monkeypatch.undo()
            if meanwhile == "namesake":
                operator.drop_table("trial")
                filled(operator, "trial", 5)
            elif meanwhile != "nothing":
                operator.rename_table("trial", "live" if (swap := meanwhile == "swap") else "kept", swap=swap)
            return connection.in_order(timeout)

        monkeypatch.setattr(Connection, "in_order", change_names)
        if meanwhile == "nothing":
            client.restore(tmp_path / "snapshot", tables=[trial])
        else:
            with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*meanwhile"):
                client.restore(tmp_path / "snapshot", tables=[trial])
        expected = {
            "nothing": {"trial": 2, "live": 7},
            "swap": {"trial": 7, "live": 3},
            "rename": {"kept": 3, "live": 7},
            "namesake": {"trial": 5, "live": 7},
        }
        assert values() == expected[meanwhile]


@pytest.mark.parametrize("swap", [False, True])
def test_a_teams_rename_gives_way_to_the_restore_of_all_teams(
    start_cluster: StartCluster, s3: S3, remote: str, swap: bool
) -> None:
    cluster = start_cluster(1, replicas=1)
    team = Team(cluster)
    live, trial = f"{team.prefix}live", f"{team.prefix}trial"
    with cluster.connect() as operator, team.connect() as member, ThreadPoolExecutor() as pool:
        filled(member, live, 1), filled(operator, "other", 1)
        operator.snapshot(remote).result(PATIENCE_S)
        filled(member, trial, 2)
        if not swap:
            member.drop_table(live)
        s3.hang_at(".parquet")
        restoring = pool.submit(operator.restore, remote)
        assert s3.hangs.wait(PATIENCE_S)
        try:
            with pytest.raises(embedps.Error, match="once that has ended"):
                member.rename_table(trial, live, swap=swap, timeout=PATIENCE_S)
        finally:
            s3.wake.set()
        restoring.result()
        assert [member.table(it).pull([0]).item() for it in (live, trial)] == [1, 2]
