"""A restore under a prefix gives an experiment all tables and writers of one moment, and changes none."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster
from snapshots import IDS, count, counters, counts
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
        list(pool.map(lambda nth: client.restore(tmp_path, prefix="exp.", part=(nth, 2)), range(2)))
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
