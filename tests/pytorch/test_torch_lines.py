"""`Checkpoints` saves, rolls back and forks whole, wherever a crash ends the call."""

import itertools
import multiprocessing
import threading
from contextlib import contextmanager, suppress
from datetime import datetime

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S
from embedps import _snapshots
from embedps._store import Store
from failpoints import Failpoint

pytest.importorskip("torch")

import torch
from torch import nn

from embedps.torch import Checkpoints, Embedding, load, save
from jobs import Crash
from test_recover_from_snapshot import destroy
from test_torch_resumes import life  # noqa: F401

# ruff: noqa: F811

# All by which a call changes the folder or the cluster.
CHANGES = {
    Store: ("write", "delete", "delete_folder"),
    _snapshots: ("cut", "write_part", "restore"),
    embedps._client: ("restore",),
    embedps.Client: ("push_many", "drop_table"),
}


@contextmanager
def crash_at(moment):
    """Before the change with that number. Yields a list that says whether the block got so far."""
    count, crashed = itertools.count(), []

    def counted(change):
        def call(*args, **options):
            if next(count) >= moment:
                crashed.append(change)
                raise Crash
            return change(*args, **options)

        return call

    with pytest.MonkeyPatch.context() as patch, suppress(Crash):
        for owner, names in CHANGES.items():
            for it in names:
                patch.setattr(owner, it, counted(getattr(owner, it)))
        yield crashed


def await_snapshots():
    """Their threads would have died in a crash too, or have got this far."""
    for thread in (it for it in threading.enumerate() if it.name == "embedps-snapshot"):
        thread.join()


def moments(life, name, tmp_path, writer):
    """Each has a job of its own."""
    for moment in itertools.count():
        prefix = f"m{moment}."
        options = {"writer": writer and prefix + name, "prefix": prefix, "path": tmp_path / prefix}
        yield moment, lambda options=options, **others: life(**options | others)


@pytest.mark.parametrize("writer", [True, None])
def test_a_crash_in_a_save_leaves_the_old_checkpoint_or_the_new(life, name, tmp_path, writer):
    seen = set()
    for moment, start in moments(life, name, tmp_path, writer):
        with start(keep=1) as job:
            job.train(job.checkpoints.resume(), 3, every=2)
            job.train(3, 4, keys="a" if writer else None)
            with crash_at(moment) as crashed:
                job.checkpoints.save(4)
            await_snapshots()
        with start(keep=1) as job:
            step = job.checkpoints.resume()
            seen.add(saved := job.checkpoints.loaded.step)
            assert step in (3, 4) if writer else step == saved
            job.assert_dense(range(saved), "a")
            job.train(step, 5, every=5)
            job.assert_rows(range(5), "a")
            assert len(list(job.checkpoints._path.iterdir())) == 2
        if not crashed:
            break
    assert seen == {2, 4}


@pytest.mark.parametrize("writer", [True, None])
def test_a_crash_in_a_roll_back_leaves_the_old_line_or_the_new(life, name, tmp_path, writer):
    steps = []
    for moment, start in moments(life, name, tmp_path, writer):
        with start() as job:
            job.train(job.checkpoints.resume(), 2, every=2)
        with start(keys="abc") as job:
            job.train(job.checkpoints.resume(), 4, every=4)
            with crash_at(moment) as crashed:
                job.checkpoints.roll_back(step=2)
        with start(keys="abc") as job:
            steps.append(step := job.checkpoints.resume())
            for keys, first in ("ab", 0), ("c", 2):
                job.assert_rows(range(first, step), keys)
                job.assert_dense(range(first, step), keys)
            job.train(step, 6)
            job.assert_rows(range(6), "ab")
            job.assert_rows(range(2, 6), "c")
        if not crashed:
            break
    assert steps == [4] + [2] * moment and moment > 3


def test_a_fork_that_has_crashed_can_be_repeated(life, name, tmp_path):
    with life() as job:
        job.train(job.checkpoints.resume(), 3)
        for moment in itertools.count():
            prefix, path = f"f{moment}.", tmp_path / str(moment)
            with crash_at(moment) as crashed:
                job.checkpoints.fork(prefix, path)
            if crashed:
                with suppress(embedps.SnapshotError):
                    job.checkpoints.fork(prefix, path)
            with life(prefix + name, prefix=prefix, path=path) as experiment:
                assert experiment.checkpoints.resume() == 3
                experiment.assert_at(3)
            if not crashed:
                break


def test_a_resume_stays_on_the_line_of_a_roll_back(life):
    with life(keep=4) as job:
        job.train(job.checkpoints.resume(), 3, every=2)
        good = datetime.now()
        job.train(3, 7, every=2)
        with pytest.raises(embedps.SnapshotError, match="has the steps"):
            job.checkpoints.roll_back(step=3)
    # An operator's process has no writer.
    with life(writer=None) as job:
        assert job.checkpoints.roll_back(before=good) == 2
        job.assert_at(2)
    with life(keep=4) as job:
        assert job.checkpoints.resume() == 2
        # The bad steps are left out.
        job.train(7, 9)
    with life(keep=4) as job:
        assert job.checkpoints.resume() == 9 and job.checkpoints.loaded.step == 2
        job.assert_rows([0, 1, 7, 8])
        job.checkpoints.save(9)
        assert [it.step for it in job.checkpoints.list()] == [0, 2, 9]
        assert job.checkpoints.roll_back(step=6) == 6
        job.assert_at(6)


def test_training_goes_on_while_the_rows_are_written(life):
    with life(writer=None) as job:
        job.train(job.checkpoints.resume(), 2)
        job.checkpoints.save(2, wait=False)
        job.train(2, 4)
        job.checkpoints._writing.result()
    with life(writer=None) as job:
        assert job.checkpoints.resume() == 2
        job.assert_at(2)


def test_a_damaged_checkpoint_changes_nothing(life, tmp_path):
    with life() as job:
        job.train(job.checkpoints.resume(), 5, every=2)
        (file := max(tmp_path.glob("step-2-*/*.parquet"))).write_bytes(file.read_bytes()[::-1])
        with pytest.raises(embedps.SnapshotError):
            job.checkpoints.roll_back(step=2)
        job.assert_at(5)
    with life() as job:
        assert job.checkpoints.resume() == 5


@pytest.mark.parametrize("has_writer", [True, False])
def test_an_experiment_trains_at_its_own_rates_beside_production(life, name, tmp_path, has_writer):
    options = {"writer": f"exp.{name}" if has_writer else None, "prefix": "exp.", "path": tmp_path / "exp"}
    with life() as job:
        job.train(job.checkpoints.resume(), 3, every=2)
        with life(writer=None) as beside:
            assert beside.checkpoints.fork("exp.", tmp_path / "exp") == 2
            with pytest.raises(embedps.SnapshotError, match="would replace"):
                beside.checkpoints.fork("exp.", tmp_path / "other")
            with pytest.raises(embedps.SnapshotError, match="another job's"):
                beside.checkpoints.fork("other.", tmp_path)
        with (
            life(None, path=tmp_path / "exp") as wrong,
            pytest.raises(embedps.SnapshotError, match="of a fork"),
        ):
            wrong.checkpoints.resume()
        with life(**options, lr=0.5) as experiment:
            experiment.tables["a"].set_lr(2.0)
            assert experiment.checkpoints.resume() == 2
            for _ in range(2):
                experiment.assert_at(2)
                experiment.train(2, 3)
                assert [it.pull([7]).item() for it in experiment.tables.values()] == [3 + 2 * 3, 3 + 3]
                assert experiment.model.dense["a"].item() == 3.5 + 4.25 / 2
                assert experiment.checkpoints.roll_back() == 2
        job.train(3, 4, every=4)
        job.assert_at(4)


def test_a_fork_has_the_frozen_tables_too(life, name, tmp_path):
    with life() as job:
        job.tables["b"].load(np.ones((1, 1)))
        job.model.rows["b"].requires_grad_(False)
        job.train(job.checkpoints.resume(), 2)
        job.checkpoints.fork("all.", tmp_path / "all")
    with life(f"all.{name}", prefix="all.", path=tmp_path / "all") as job:
        job.model.rows["b"].requires_grad_(False)
        assert job.checkpoints.roll_back() == 2
        assert job.tables["b"].pull([0]).item() == 1


def videos(client, path):
    table = client.table("videos", 64, optimizer=embedps.RowwiseAdagrad(lr=0.1))
    model = nn.Sequential(Embedding(table), nn.Linear(64, 1))
    return table, model, Checkpoints(path, client, model)


def roll_back_videos(path):
    videos(embedps.connect(writer="w"), path)[2].roll_back()


def test_a_cluster_at_the_advised_fill_goes_back(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    loading, path = Failpoint(cluster, "restore: a group of files is saved"), tmp_path / "job"

    def spoil():
        table.assign([1], np.zeros((1, 64), np.float32)).result()

    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        table, model, checkpoints = videos(client, path)
        table.load(np.ones((320_000, 64), np.float32))
        checkpoints.resume()
        save({"model": model}, tmp_path / "plain", client).result()
        spoil()
        with pytest.raises(embedps.SnapshotError, match="first"):
            load({"model": model}, tmp_path / "plain", client)
        load({"model": model}, tmp_path / "plain", client, drop_first=True)
        assert model[0](torch.tensor([1])).min() == 1
        spoil()
        assert checkpoints.roll_back() == 0 and model[0](torch.tensor([1])).min() == 1
        spoil()

    for key in "EMBEDPS_ADDRESS", "FAILPOINTS":
        monkeypatch.setenv(key, cluster.environment[key])
    loading.arm()
    (job := multiprocessing.get_context("spawn").Process(target=roll_back_videos, args=[path])).start()
    try:
        loading.wait()
    finally:
        job.kill()
        job.join()
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        assert not client.tables()
        with pytest.raises(embedps.ShardUnavailable, match="finish_roll_back"):
            client.table("videos", 64, timeout=1)
        Checkpoints.finish_roll_back(path, client)
        table, _, checkpoints = videos(client, path)
        assert checkpoints.resume() == 0 and table.pull([1]).min() == 1


def test_a_fork_without_writers_does_not_guess_its_step_after_a_skipped_one(life, tmp_path):
    with life(None) as job:
        job.train(job.checkpoints.resume(), 1)
        job.model(job.tables, torch.arange(3), 1).backward()
        with pytest.raises(embedps.SnapshotError, match=r"save\(\) first"):
            job.checkpoints.fork("skipped.", tmp_path / "fork")
        job.checkpoints.save(2)
        assert job.checkpoints.fork("skipped.", tmp_path / "fork") == 2


def test_an_experiment_keeps_its_rate_wherever_its_first_resume_crashes(life, tmp_path):
    with life(None) as job:
        job.train(job.checkpoints.resume(), 1, every=1)
        for moment in itertools.count():
            options = {"prefix": f"rate{moment}.", "path": tmp_path / str(moment)}
            job.checkpoints.fork(*options.values())
            with life(None, **options) as experiment:
                experiment.tables["a"].set_lr(0.25)
                with crash_at(moment) as crashed:
                    experiment.checkpoints.resume()
                await_snapshots()
            with life(None, **options) as experiment:
                experiment.train(experiment.checkpoints.resume(), 2)
                assert experiment.tables["a"].pull([0]).item() == 1 + 2 * 0.25
            if not crashed:
                break


def test_the_first_resume_of_a_fork_notices_that_shards_were_lost(start_cluster, life, name, tmp_path):
    cluster = start_cluster(2, replicas=1)
    with life(address=cluster.address, path=tmp_path / "job") as job:
        job.train(job.checkpoints.resume(), 2)
        job.checkpoints.fork("lost.", tmp_path / "fork")
    destroy([next(it for it in cluster.nodes if it is not cluster.catalog_leader())])
    cluster.run("recover", "--yes", "--empty")
    with life(f"lost.{name}", cluster.address, "lost.", tmp_path / "fork") as experiment:
        assert experiment.checkpoints.resume() == 2
        assert experiment.tables["a"].pull(range(40)).min() == 1 + 2
