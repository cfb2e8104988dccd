"""A schedule runs in parts, outlasts a dropped table and a dead part, and shows its newest snapshot's age."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import PATIENCE_S, eventually
from series import parent_of, take
from snapshots import IDS, count, counters, counts, flip, remote, s3
from test_large_backups import running
from web import free_address, get

__all__ = ["remote", "s3"]  # fixtures


def await_line(process, words):
    assert any(words in line for line in process.stderr), f"it has ended without {words!r}"


def metric(http, name):
    return float(re.search(rf"(?m)^embedps_backup_{name} (\S+)", get(f"http://{http}/metrics")[1])[1])


def test_parts_agree_on_a_full_snapshot_if_one_finds_the_chain_broken(cluster, client, name, tmp_path):
    table, _ = counters(client, name)

    def take_in_parts(parts):
        count(table, IDS[:50]).result(PATIENCE_S)
        options = table.name, "--keep=1", "--part"
        with ThreadPoolExecutor(parts) as pool:
            (folder,) = set(
                pool.map(lambda it: take(cluster, tmp_path, *options, f"{it}/{parts}"), range(parts))
            )
        return Path(folder)

    full, second = take_in_parts(2), take_in_parts(5)
    assert parent_of(second) == full.name
    client.restore(tmp_path)
    assert counts(table) == {1, 3}
    flip(next(full.glob("rows-1-of-2*")))
    third = take_in_parts(2)
    assert parent_of(third) is None and [it for it in tmp_path.iterdir() if it.is_dir()] == [third]
    client.restore(tmp_path)
    assert counts(table) == {1, 4}


@pytest.mark.usefixtures("s3")
def test_it_goes_on_once_a_dead_part_is_back(start_cluster, remote):
    cluster = start_cluster(1, shards=2, replicas=1)
    command = "snapshot", remote, "--every=200ms", "--incremental", "--keep=2", "--timeout=10s", "--part"
    client = cluster.connect()
    table, _ = counters(client)
    with client, running(cluster, *command, "0/2") as first:
        with running(cluster, *command, "1/2"):
            await_line(first, "It is incremental")
        await_line(first, "nobody runs part 1/2")
        count(table).result(PATIENCE_S)
        with running(cluster, *command, "1/2"):
            for _ in range(2):
                await_line(first, "Wrote")
        client.restore(remote)
        assert counts(table) == {2}


def test_it_goes_on_without_a_named_table_and_shows_its_age(cluster, client, name, tmp_path):
    table, other = counters(client, name)
    command = "snapshot", str(tmp_path), table.name, other.name, "--incremental", "--series=a"
    with free_address() as http, running(cluster, *command, "--every=200ms", "--http", http) as schedule:
        await_line(schedule, "Wrote")
        assert metric(http, "age_seconds") < PATIENCE_S and metric(http, "period_seconds") == 0.2
        client.drop_table(other.name)
        await_line(schedule, "no table has that name")
        await_line(schedule, "in 1 tables")
        failures = metric(http, "failures_total")
        client.rename_table(table.name, name)
        eventually(lambda: metric(http, "failures_total") > failures, "a round that fails")
    client.rename_table(name, f"{name}-0")
    assert "in 1 tables" in cluster.run(*command).stdout
    assert "typo" in cluster.run(*command[:3], "typo", "--incremental", check=False).stderr


def test_it_waits_for_the_first_table(start_cluster, tmp_path):
    cluster = start_cluster(1, shards=1, replicas=1)
    command = "snapshot", str(tmp_path), "--every=1h", "--incremental", "--http"
    with free_address() as http, running(cluster, *command, http) as schedule:
        await_line(schedule, "no table yet")
        assert metric(http, "age_seconds") < PATIENCE_S
        with cluster.connect() as client:
            client.table("t", 1)
        await_line(schedule, "Wrote")
