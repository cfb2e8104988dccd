"""A schedule runs in parts, outlasts a dropped table and a dead part, and shows its newest snapshot's age."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, eventually
from series import parent_of, rows_of, take
from snapshots import IDS, count, counters, counts, flip, remote, s3
from test_large_backups import running
from test_series_and_clocks import take_at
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


def test_a_writer_replays_exactly_from_a_chain_that_was_taken_under_training(start_cluster, tmp_path):
    cluster, stop = start_cluster(), threading.Event()
    command = "snapshot", str(tmp_path), "--every=100ms", "--incremental"

    def train(client, name, is_done):
        table = client.table(name, 4, optimizer=embedps.Adam(lr=0.1), seed=1)
        batch = client.resume(table)
        while not is_done(batch):
            random = np.random.default_rng(batch)
            ids = random.integers(0, 100_000, 20 if batch else 100_000)
            table.push(ids, random.random((len(ids), 4), np.float32), PATIENCE_S, batch=batch).result(
                PATIENCE_S
            )
            batch += 1
        return batch

    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client, ThreadPoolExecutor() as pool:
        train(client, "t", lambda batch: batch == 1)
        training = pool.submit(train, client, "t", lambda _: stop.is_set())
        try:
            with running(cluster, *command) as schedule:
                for fault in cluster.nodes[0].kill, cluster.nodes[0].start, stop.set:
                    await_line(schedule, "It is incremental")
                    fault()
        finally:
            stop.set()
        batches, expected = training.result(), rows_of(client.table("t"))
    finished = sorted(it.parent for it in tmp_path.glob("*/_manifest-*"))
    for nth, folder in enumerate(finished[1:4]):
        cluster.run("restore", str(folder), "--prefix", f"{nth}.")
        with embedps.connect(cluster.address, PATIENCE_S, writer=f"{nth}.w") as client:
            train(client, f"{nth}.t", lambda batch: batch == batches)
            assert rows_of(client.table(f"{nth}.t")) == expected


def test_its_age_shows_while_the_storage_hangs_and_the_clock_is_behind(s3, remote, start_cluster):
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        counters(client)
    command = "snapshot", remote, "--every=1h", "--keep=1", "--series=a"
    take_at(cluster, "+1d", remote, *command[3:])
    for hanging in "", "_draft":
        s3.hang_at(hanging)
        with free_address() as http, running(cluster, *command, "--http", http):
            assert s3.hangs.wait(PATIENCE_S)
            assert metric(http, "age_seconds") == float("inf")
