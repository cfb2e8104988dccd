"""`Checkpoints` with tables that are rare, only read, unfrozen later, or added a second time."""

import multiprocessing
from contextlib import suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

import torch
from torch import nn

from embedps.torch import Checkpoints, EmbeddingBagCollection
from jobs import IDS, Job
from test_torch_resumes import life  # noqa: F401
from torch_loops import on_two_ranks

# ruff: noqa: F811


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_new_writers_keep_the_rows_after_a_stop_whose_last_step_left_a_table_out(life, name, is_interrupted):
    with suppress(KeyboardInterrupt), life() as job:
        job.train(job.checkpoints.resume(), 2)
        job.train(2, 3, keys="a")
        if is_interrupted:
            raise KeyboardInterrupt
    with life(f"{name}-new") as job:
        assert job.checkpoints.resume() == 3
        job.assert_rows(range(3), "a")


def test_a_close_between_two_blocks_of_a_step_leaves_it_to_be_replayed(life):
    def train(job, step, keys):
        for key in keys:
            job.train(step, step + 1, keys=key)

    with life() as job:
        train(job, job.checkpoints.resume(), "ab")
        train(job, 1, "a")
    with life() as job:
        assert job.checkpoints.resume() == 1
        train(job, 1, "ab")
        job.assert_rows(range(2))


@pytest.mark.parametrize("steps", [0, 2])
def test_a_resume_spares_a_table_that_the_job_has_not_trained(life, client, name, steps):
    with life(None) as job:
        for step in range(job.checkpoints.resume(), steps):
            with torch.no_grad():
                job.model.rows["b"](IDS)
            job.train(step, step + 1, keys="a")
    client.table(f"{name}b").push([99], -np.ones((1, 1), np.float32)).result(PATIENCE_S)
    with life(None) as job:
        assert job.checkpoints.resume() == 0
        job.assert_rows([], "a")
        assert job.tables["b"].pull([99]).item() == 1


def train_with_warm_up(job, end):
    """Table b is frozen until step 3, and the only save is before that."""
    job.model.rows["b"].requires_grad_(False)
    for step in range(start := job.checkpoints.resume(), end):
        job.model.rows["b"].requires_grad_(step >= 3)
        job.train(step, step + 1, keys="ab" if step >= 3 else "a", every=2 if step < 2 else None)
    return start


@pytest.mark.parametrize("has_writer", [True, False])
def test_a_table_that_is_unfrozen_in_a_run_resumes_goes_back_and_forks(life, name, tmp_path, has_writer):
    writer = name if has_writer else None
    for start, end in (0, 5), (5 if has_writer else 2, 6):
        with life(writer) as job:
            assert train_with_warm_up(job, end) == start
            job.assert_rows(range(end), "a")
            job.assert_rows(range(3, end), "b")
    with life(writer) as job:
        job.model.rows["b"].requires_grad_(False)
        assert job.checkpoints.fork("warm.", tmp_path / "fork", step=2) == job.checkpoints.roll_back() == 2
        job.assert_rows([], "b")
    with life(None, prefix="warm.", path=tmp_path / "fork") as experiment:
        assert train_with_warm_up(experiment, 4) == 2
        experiment.assert_rows([3], "b")


def test_a_batch_that_an_unfrozen_table_lacks_is_owed_over_two_restarts(life):
    with life() as job:
        train_with_warm_up(job, 5)
        job.stall()
        job.train(5, 6, keys="a")
    for end in 0, 7:
        with life() as job:
            assert train_with_warm_up(job, end) == 5
            job.assert_rows(range(3, end or 5), "b")


def test_a_frozen_table_that_is_saved_comes_back_after_all_were_dropped(life, client, name):
    tables = [f"{name}a", f"{name}b"]
    for nth in range(3):
        with life(None, tables=tables) as job:
            job.model.rows["b"].requires_grad_(False)
            if nth == 0:
                job.tables["b"].load(np.ones((1, 1)))
            job.train(job.checkpoints.resume(), 1, keys="a")
            assert [it.pull([0]).item() for it in job.tables.values()] == [1, 1]
        for table in tables if nth == 0 else ():
            client.drop_table(table)


def unfreeze_on_two(rank, address, name, path):
    with embedps.connect(address, PATIENCE_S, writer=f"{name}-{rank}") as client:
        job = Job(client, name, path)
        train_with_warm_up(job, 5)
        assert job.checkpoints.roll_back() == 2
        job.assert_rows([], "b")


def test_no_rank_trains_an_unfrozen_table_before_it_is_saved(cluster, name, tmp_path):
    on_two_ranks(unfreeze_on_two, tmp_path, cluster.address, name, tmp_path / "job")


@pytest.mark.parametrize("has_writer", [True, False])
def test_a_feature_that_is_added_again_is_not_replaced_by_its_dropped_table(life, client, name, has_writer):
    writer = name if has_writer else None
    for keys, end in ("a", 2), ("ab", 4), ("a", 6):
        with life(writer, keys=keys) as job:
            job.train(job.checkpoints.resume(), end, every=2)
    client.drop_table(f"{name}b")
    with life(writer) as job:
        job.tables["b"].load(np.full((1, 1), 7), [99])
        job.train(job.checkpoints.resume(), 7)
        assert job.checkpoints.roll_back() == 6
        assert job.tables["b"].pull([0, 99]).ravel().tolist() == [0, 7]


def test_a_table_that_a_roll_back_has_left_out_skips_no_batch(life):
    for keys, end in ("a", 2), ("ab", 4):
        with life(keys=keys) as job:
            job.train(job.checkpoints.resume(), end, every=2)
    with life(keys="a") as job:
        assert job.checkpoints.roll_back(step=2) == 2
    with life() as job:
        with pytest.raises(embedps.SnapshotError, match="from another run"):
            job.checkpoints.resume()
        job.train(job.checkpoints.roll_back(), 5)
        job.assert_rows(range(5), "a")
        job.assert_rows(range(2, 5), "b")


def test_a_checkpoint_from_before_a_tables_first_gradient_can_be_restored(cluster, name, tmp_path):
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        tables = {
            it: client.table(name + it, 2, optimizer=embedps.SGD(0.1), init=embedps.Normal()) for it in "ab"
        }
        model = nn.ModuleDict(
            {"bags": EmbeddingBagCollection(tables), "a": nn.Linear(2, 1), "b": nn.Linear(2, 1)}
        )
        nn.init.zeros_(model["b"].weight)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        checkpoints = Checkpoints(tmp_path, client, model, optimizer)
        for step in range(checkpoints.resume(), 3):
            optimizer.zero_grad()
            pooled = model["bags"](dict.fromkeys("ab", torch.tensor([[1, 2]])))
            sum(model[it](pooled[it]).sum() for it in "ab").backward()
            with client.batch(step):
                optimizer.step()
            checkpoints.save(step + 1)
        assert checkpoints.roll_back(step=1) == 1


@pytest.mark.parametrize("is_behind", [True, False])
def test_an_unfrozen_table_of_another_step_is_noticed_while_it_is_frozen(life, client, name, is_behind):
    with life() as job:
        train_with_warm_up(job, 4)
        job.checkpoints.save(4)
        old = job.checkpoints.list()[-1]
    with life() as job:
        train_with_warm_up(job, 40)
    if is_behind:
        client.restore(old.path, tables=[f"{name}b"])
    else:
        with life(keys="a") as job:
            job.checkpoints.roll_back(step=0)
    with life() as job, pytest.raises(embedps.SnapshotError, match="nothing was changed"):
        train_with_warm_up(job, 41)


@pytest.mark.parametrize("has_writer", [True, False])
def test_a_table_that_is_unfrozen_just_before_a_save_resumes_and_goes_back(life, name, has_writer):
    with life(writer := name if has_writer else None) as job:
        train_with_warm_up(job, 3)
        job.model.rows["b"].requires_grad_(True)
        job.checkpoints.save(3)
        job.train(3, 5, every=4)
    with life(writer) as job:
        train_with_warm_up(job, 6)
        job.assert_rows(range(3, 6), "b")
    with life(writer) as job:
        job.model.rows["b"].requires_grad_(False)
        assert job.checkpoints.roll_back(step=2) == 2
        job.assert_rows([], "b")


def test_a_table_that_would_stay_ahead_stops_a_roll_back_before_it_begins(life, name, tmp_path):
    with life() as job:
        job.checkpoints.resume()
        with torch.no_grad():
            job.model.rows["b"](IDS)
        job.train(0, 4, keys="a", every=3)
        job.train(4, 5, keys="a")
        with pytest.raises(embedps.SnapshotError, match="freeze them"):
            Checkpoints(tmp_path, job.client, job.model, job.optimizer, tables=[f"{name}a"]).roll_back()
        job.assert_rows(range(5), "a")


def end_without_closing(address, name, path):
    job = Job(embedps.connect(address, PATIENCE_S, writer=name), name, path)
    job.train(job.checkpoints.resume(), 2)
    job.train(2, 3, keys="a")


def test_an_exit_without_a_close_ends_the_last_step(cluster, life, name, tmp_path):
    context = multiprocessing.get_context("spawn")
    (process := context.Process(target=end_without_closing, args=(cluster.address, name, tmp_path))).start()
    process.join()
    with life(f"{name}-new") as job:
        assert (process.exitcode, job.checkpoints.resume()) == (0, 3)
