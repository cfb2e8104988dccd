"""A restore that is interrupted, or meets damage or a lack of room, changes nothing."""

import json
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import OWN_GROUP, PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually, pause
from failpoints import Failpoint
from snapshots import IDS, SHORT_LEASE, count, counters, counts, flip, remote, s3, stored_rows, ticket_option

__all__ = ["remote", "s3"]  # fixtures


def test_an_unfinished_or_damaged_snapshot_changes_nothing(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    tables, good, bad = counters(client, name), tmp_path / "good", tmp_path / "bad"
    names, last, manifest = (
        [table.name for table in tables],
        "rows-1-of-2.*-1-*-00003-*",
        "_manifest-1-of-2.json",
    )
    ticket = ticket_option(cluster, tmp_path, *names, "--metadata", '{"step": 1}')
    for part in "0/2", "1/2":
        cluster.run("snapshot", str(good), *ticket, "--part", part)
    client.snapshot(tmp_path / "later", ticket=client.cut({"step": 1}, tables=names), part=(1, 2)).result(
        PATIENCE_S
    )
    for table in tables:
        count(table).result(PATIENCE_S)
    eventually(lambda: counts(*tables) == {2}, "the rows")

    def take_later_part() -> None:
        shutil.copytree(tmp_path / "later", bad, dirs_exist_ok=True)

    harms: dict[str, Callable[[], object]] = {
        "does not match its checksum": lambda: flip(next(bad.glob(last))),
        "is missing or has the wrong size": lambda: next(bad.glob(last)).unlink(),
        "part 1/2 is missing": (bad / manifest).unlink,
        "cannot be used": lambda: flip(bad / manifest),
        "has been changed": lambda: (bad / manifest).write_text(
            (good / manifest).read_text().replace('"admission"', '"admisrion"')
        ),
        "different snapshots": take_later_part,
        "no finished snapshot": lambda: shutil.rmtree(bad),
    }
    for complaint, harm in harms.items():
        shutil.rmtree(bad, ignore_errors=True)
        shutil.copytree(good, bad)
        harm()
        with pytest.raises(embedps.SnapshotError, match=f"nothing was restored.*{complaint}"):
            client.restore(bad)
        assert counts(*tables) == {2}
    eventually(
        lambda: stored_rows(cluster) == sum(it["rows"] for it in cluster.status()["tables"]), "no staged row"
    )

    with pytest.raises(embedps.SnapshotError, match="already holds"):
        client.snapshot(good, ticket=client.cut(tables=names), part=(0, 2))
    with pytest.raises(embedps.TableNotFound):
        client.snapshot(bad, tables=["no such table"])
    assert json.loads(cluster.run("restore", str(good)).stdout) == {"step": 1}
    assert counts(*tables) == {1}


def test_an_interrupted_restore_changes_nothing_and_its_rows_are_freed(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        tables = counters(client)
        client.snapshot(remote).result(PATIENCE_S)
        count(tables[0]).result(PATIENCE_S)
        client.drop_table(tables[1].name)
        eventually(lambda: stored_rows(cluster) == len(IDS), "the dropped rows to be freed")

        # The listing, the manifest, and the first table's files.
        s3.hang_after(2 + 4)
        with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment, **OWN_GROUP) as stopped:
            try:
                eventually(lambda: stored_rows(cluster) == 2 * len(IDS), "the first table to be loaded")
                assert list(client.tables()) == [it["name"] for it in cluster.status()["tables"]] == ["t-0"]
                pause(stopped)
                eventually(lambda: stored_rows(cluster) == len(IDS), "the loaded rows to be freed")
            finally:
                s3.wake.set()
                stopped.send_signal(signal.SIGCONT)
        assert stopped.returncode == 1 and list(client.tables()) == ["t-0"]
        count(tables[0]).result(PATIENCE_S)
        assert counts(tables[0]) == {3}

        s3.hang_after(2 + 4)
        with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment) as restore:
            try:
                assert s3.hangs.wait(PATIENCE_S)
                (victim := cluster.catalog_leader()).kill()
            finally:
                s3.wake.set()
        assert restore.returncode == 0 and counts(tables[0], client.table("t-1")) == {1}
    victim.start()
    cluster.verify()


@pytest.mark.parametrize("moment", ["between its tables", "in its last checks", "in its last step"])
def test_a_restore_fails_if_a_shard_is_recovered_after_its_last_rows(
    s3: S3, remote: str, start_cluster: StartCluster, moment: str
) -> None:
    has_all_rows = moment != "between its tables"
    cluster = start_cluster(5 if has_all_rows else 3, shards=2, replicas=1)
    lost, spared = cluster.leader(0), cluster.leader(1)
    assert len({lost, cluster.catalog_leader(), spared}) == 3
    # Without these the catalog has no majority, which keeps the restore where it is.
    voters = map(cluster.node, cluster.status()["catalog"]["replicas"])
    catalog = [node for node in voters if has_all_rows and node not in (lost, spared)]
    assert len(catalog) >= 2 or not has_all_rows
    with cluster.connect() as client:
        first, second = client.table("a", 4), client.table("b", 4)
        elsewhere = IDS[second.shard_of(IDS) == 1]
        count(first)
        count(second, elsewhere)
        client.snapshot(remote).result(PATIENCE_S)
        for name in "ab":
            client.drop_table(name)
    eventually(lambda: stored_rows(cluster) == 0, "the dropped rows to be freed")

    # The listing, the manifest, and the first table's files.
    s3.hang_after(2 + 2)
    table_saved = Failpoint(cluster, "restore: a group of files is saved").arm(stops=False)
    last_step = Failpoint(cluster, "load: only the last step is left")
    command = [PROGRAM, "restore", remote]
    with subprocess.Popen(
        command, env=cluster.environment, stderr=subprocess.PIPE, text=True, **OWN_GROUP
    ) as restore:
        try:
            eventually(lambda: stored_rows(cluster) == len(IDS), "the first table to be loaded")
            table_saved.wait()
            if moment == "in its last step":
                last_step.arm()
                s3.wake.set()
                last_step.wait()
            for node in catalog:
                node.pause()
            if moment == "in its last checks":
                table_saved.arm(stops=False)
                s3.wake.set()
                table_saved.wait()
            restore.send_signal(signal.SIGCONT)
            lost.wipe()
            lost.start()
            for node in catalog:
                node.resume()
            cluster.run("recover", "--yes", "--empty")
        finally:
            s3.wake.set()
            restore.send_signal(signal.SIGCONT)
        _, said = restore.communicate(timeout=PATIENCE_S)
    assert restore.returncode == 1, "a half-loaded table passes for restored"
    assert "shard 0 has been through" in said
    # Checks that end before the recovery find nothing wrong.
    is_in_place = has_all_rows and "the tables are in place" in said
    assert is_in_place or moment != "in its last step", said
    assert ("nothing was restored" in said) != is_in_place, "a half-loaded table was put in place"
    with cluster.connect() as client:
        assert list(client.tables()) == (["a", "b"] if is_in_place else [])
        client.restore(remote)
        assert counts(client.table("a")) == {1}


def test_a_restore_that_would_fill_a_node_is_not_begun(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    node = cluster.nodes[0]
    with cluster.connect() as client:
        wide, ids = (
            client.table("wide", 1024),
            np.arange(node.status()["memory_limit_bytes"] * 3 // 5 // 4096),
        )
        for chunk in np.array_split(ids, 40):
            count(wide, chunk).result(PATIENCE_S)
        client.snapshot(tmp_path).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*drop the old tables first"):
            client.restore(tmp_path)
        client.drop_table("wide")
        client.restore(tmp_path)
        assert counts(client.table("wide"), ids=ids[::100]) == {1}
    assert "at the memory limit" not in node.log.read_text()


def test_what_a_killed_restore_has_left_lets_no_other_fill_a_node(
    s3: S3, remote: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    node = cluster.nodes[0]
    with cluster.connect() as client:
        client.snapshot(remote, tables=counters(client)).result(PATIENCE_S)
        wide = client.table("wide", 1024)
        for chunk in np.array_split(np.arange(node.status()["memory_limit_bytes"] * 3 // 5 // 4096), 40):
            count(wide, chunk).result(PATIENCE_S)
        client.snapshot(tmp_path).result(PATIENCE_S)
        s3.hang_after(2)
        with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*drop the old tables first"):
            client.restore(tmp_path)
    assert "at the memory limit" not in node.log.read_text()
