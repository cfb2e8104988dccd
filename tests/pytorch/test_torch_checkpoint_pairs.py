"""`Checkpoints` stays exact beside whatever else is done to a cluster between two checkpoints."""

import itertools
import tempfile
from contextlib import contextmanager

import pytest

import embedps
from cluster import PATIENCE_S
from token_holders import Holder

pytest.importorskip("torch")

from jobs import Job


def split(cluster, _):
    cluster.run("split", "--shards", str(len(cluster.status()["shards"]) + 2))


def alter(_, client):
    client.table("t.a").alter(lifetime=embedps.Lifetime(max_rows=10_000), wire="bfloat16")


def swap(_, client):
    client.clone_table("t.a", "t.copy")
    client.rename_table("t.copy", "t.a", swap=True)
    client.drop_table("t.copy")


def restart_a_node(cluster, _):
    cluster.leader(0).restart()


def restore(_, client):
    with tempfile.TemporaryDirectory() as path:
        client.snapshot(path, tables=["t.a", "t.b"]).result()
        client.restore(path)


EVENTS = split, alter, swap, restart_a_node, restore


@pytest.mark.parametrize(
    "events", list(itertools.permutations(EVENTS, 2)), ids=lambda it: "-".join(each.__name__ for each in it)
)
def test_a_job_resumes_forks_and_goes_back_across_two_events(start_cluster, tmp_path, events):
    cluster = start_cluster()

    @contextmanager
    def life(prefix=""):
        with embedps.connect(cluster.address, PATIENCE_S, writer=f"{prefix}w") as client:
            yield Job(client, f"{prefix}t.", tmp_path / f"{prefix}job")

    for start, event in zip((0, 3), events, strict=True):
        with life() as job:
            assert job.checkpoints.resume() == start
            job.train(start, start + 3, every=2)
        with cluster.connect() as client:
            event(cluster, client)
    with life() as job:
        assert job.checkpoints.resume() == 6
        job.checkpoints.fork("exp.", tmp_path / "exp.job", step=2)
        for step in 4, 2:
            assert job.checkpoints.roll_back(step=step) == step
            job.train(step, 7)
            job.assert_rows(range(7))
    for prefix, start in ("", 7), ("exp.", 2):
        with life(prefix) as job:
            assert job.checkpoints.resume() == start
            job.train(start, 8)
            job.assert_rows(range(8))


def test_a_job_goes_back_only_under_its_tables_old_names(cluster, client, name, tmp_path):
    with cluster.connect() as own:
        job = Job(own, name, tmp_path)
        job.train(job.checkpoints.resume(), 3, every=2)
        client.rename_table(name + "a", name + "z")
        with pytest.raises(embedps.SnapshotError, match="renamed"):
            job.checkpoints.roll_back()
        job.assert_at(3)
        client.rename_table(name + "z", name + "a")
        assert job.checkpoints.roll_back() == 2
        job.assert_at(2)


def test_a_teams_token_is_enough(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("EMBEDPS_TOKEN", Holder(cluster, "ads.").token)
    for writer, start in ("ads.first", 0), ("ads.second", 3):
        with embedps.connect(cluster.address, PATIENCE_S, writer=writer) as client:
            job = Job(client, "ads.", tmp_path / "job")
            assert job.checkpoints.resume() == start
            job.checkpoints.offsets(start, {0: range(5)})
            job.train(start, 3, every=2)
            if start:
                assert job.checkpoints.roll_back() == job.checkpoints.fork("ads.exp.", tmp_path / "exp") == 2
                job.assert_at(2)


@pytest.mark.parametrize("backup", [1, 3])
def test_a_shard_that_is_recovered_from_a_backup_misses_no_batch(start_cluster, tmp_path, backup):
    cluster = start_cluster(2, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        job = Job(client, "t.", tmp_path / "job")
        job.train(job.checkpoints.resume(), backup, every=2)
        client.snapshot(tmp_path / "backup").result()
        job.train(backup, 5, every=2 if backup == 1 else None)
    lost = next(it for it in cluster.nodes if it is not cluster.catalog_leader())
    lost.kill()
    lost.wipe()
    lost.start()
    cluster.run("recover", "--yes", "--from", str(tmp_path / "backup"))
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        job = Job(client, "t.", tmp_path / "job")
        job.train(job.checkpoints.resume(), 6)
        job.assert_rows(range(6))
