"""A restore under a prefix gives an experiment all tables and writers of one moment, and changes none."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from failpoints import Failpoint
from snapshots import IDS, count, counters, counts
from test_large_backups import running
from test_teams import Team

ONES = -np.ones((len(IDS), 4), np.float32)


def test_the_source_trains_on_beside_its_fork(cluster: Cluster, name: str, tmp_path: Path) -> None:
    team = Team(cluster)
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as source:
        tables = [source.table(f"{name}-{nth}", 4) for nth in range(2)]
        for batch in range(5):
            source.push_many(dict.fromkeys(tables, (IDS, ONES)), batch=batch)
            if batch == 2:
                source.snapshot(tmp_path, tables=tables).result(PATIENCE_S)
        done = team.run("restore", str(tmp_path), "--prefix", team.prefix)
        assert done.returncode == 0 and "WARNING" not in done.stderr, done.stderr
        with embedps.connect(cluster.address, PATIENCE_S, writer=team.prefix + name) as fork:
            copies = [fork.table(team.prefix + it.name) for it in tables]
            assert (fork.resume(*copies), counts(*copies)) == (3, {3})
            for batch in 2, 3:
                fork.push_many(dict.fromkeys(copies, (IDS, ONES)), batch=batch).result(PATIENCE_S)
            source.push_many(dict.fromkeys(tables, (IDS, ONES)), batch=5).result(PATIENCE_S)
            assert (counts(*copies), counts(*tables)) == ({4}, {6})


def test_it_can_be_repeated_and_run_in_parts(client: embedps.Client, name: str, tmp_path: Path) -> None:
    table, _ = counters(client, name)
    client.snapshot(tmp_path, tables=[table]).result(PATIENCE_S)
    client.restore(tmp_path, tables=[table], prefix="exp.")
    copy = client.table(f"exp.{table.name}")
    for it in table, copy:
        count(it).result(PATIENCE_S)
    with ThreadPoolExecutor() as pool:
        list(
            pool.map(
                lambda nth: client.restore(tmp_path, prefix="exp.", replace=True, part=(nth, 2)), range(2)
            )
        )
    assert (counts(copy), counts(table)) == ({1}, {2})


def test_it_never_replaces_a_source(client: embedps.Client, name: str, tmp_path: Path) -> None:
    tables = [client.table(it, 4) for it in (name, f"a.{name}")]
    client.snapshot(tmp_path, tables=tables).result(PATIENCE_S)
    for table in tables:
        count(table).result(PATIENCE_S)
    client.rename_table(name, f"b.{name}")
    for prefix in "a.", "b.":
        with pytest.raises(embedps.SnapshotError, match="which the rows come from"):
            client.restore(tmp_path, prefix=prefix)
    assert counts(*tables) == {1}


def test_it_replaces_a_table_with_rows_only_if_told_to(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table, _ = counters(client, name)
    client.snapshot(tmp_path, tables=[table]).result(PATIENCE_S)
    client.table(f"exp.{table.name}", 4)
    client.restore(tmp_path, prefix="exp.")
    count(copy := client.table(f"exp.{table.name}")).result(PATIENCE_S)
    with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*replace=True"):
        client.restore(tmp_path, prefix="exp.", drop_first=True)
    command = "restore", str(tmp_path), "--prefix=exp."
    assert "is in use" in cluster.run(*command, "--part=1/2", check=False).stderr
    assert counts(copy) == {2}
    cluster.run(*command, "--replace")
    assert counts(copy) == {1}


def test_it_spares_a_table_that_is_trained_while_it_loads(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    last_step = Failpoint(cluster, "load: only the last step is left").arm()
    with cluster.connect() as client:
        counters(client)
        client.snapshot(tmp_path).result(PATIENCE_S)
        with running(cluster, "restore", str(tmp_path), "--prefix=exp.") as restore:
            last_step.wait()
            count(trained := client.table("exp.t-0", 8)).result(PATIENCE_S)
            restore.send_signal(signal.SIGCONT)
            assert "is in use" in restore.communicate(timeout=PATIENCE_S)[1]
        assert counts(trained) == {1} and "exp.t-1" not in client.tables()
