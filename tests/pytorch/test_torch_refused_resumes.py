"""`resume` keeps rows that an operator has put in place, or raises and names the way out."""

import shutil
from dataclasses import replace

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

from embedps.torch import load
from embedps.torch._checkpoints.history import History
from test_torch_lost_offsets import EARLY_ENDS, ENDS, offsets_table, train
from test_torch_resumes import assert_each_once, life  # noqa: F401

# ruff: noqa: F811


def assert_refused(job, why):
    with pytest.raises(embedps.SnapshotError, match=f"nothing was changed.*({why}).*adopt=True"):
        job.checkpoints.resume()


def swap_in(client, table, clone):
    client.rename_table(clone, table, swap=True)
    client.drop_table(clone)


@pytest.mark.parametrize("has_writer", [True, False])
def test_trained_rows_beside_an_empty_folder_must_be_adopted(life, name, tmp_path, has_writer):
    writer = name if has_writer else None
    with life(writer, path=tmp_path / "own") as job:
        job.train(job.checkpoints.resume(), 4, every=2)
    with life(writer, path=tmp_path / "unmounted") as job:
        assert_refused(job, "have been trained")
        assert not (tmp_path / "unmounted").exists()
        assert job.checkpoints.resume(adopt=True) == 4 * has_writer
    with life(writer, path=tmp_path / "unmounted") as job:
        assert job.checkpoints.resume() == 4 * has_writer
        job.assert_rows(range(4))


def test_an_old_copy_of_the_folder_is_refused(life, name, tmp_path):
    with life(path=tmp_path / "job") as job:
        job.train(job.checkpoints.resume(), 2)
    shutil.copytree(tmp_path / "job", tmp_path / "copy")
    with life(f"{name}-new", path=tmp_path / "job") as job:
        job.train(job.checkpoints.resume(), 4)
    with life(path=tmp_path / "copy") as job:
        assert_refused(job, "later run")


@pytest.mark.parametrize("keys", ["a", "ab"])
def test_a_job_with_offsets_goes_on_with_a_table_that_was_cloned_and_swapped(life, client, name, keys):
    with life(keys=keys) as job:
        train(job, job.checkpoints.resume(), 2)
    client.clone_table(f"{name}a", f"{name}-new", storage="float16")
    swap_in(client, f"{name}a", f"{name}-new")
    with life(keys=keys) as job:
        assert job.checkpoints.resume() == 2
        # The swapped table is in a checkpoint at once.
        train(job, job.checkpoints.roll_back(), 5)
        assert job.tables["a"].storage == "float16"
        assert_each_once(job, ENDS)


def test_a_job_without_writers_does_not_undo_a_swap(life, client, name):
    with life(None) as job:
        job.train(job.checkpoints.resume(), 2, every=2)
    client.clone_table(f"{name}a", f"{name}-new").load(np.full((1, 1), 7), [99])
    swap_in(client, f"{name}a", f"{name}-new")
    with life(None) as job:
        assert_refused(job, "would replace")
        job.train(job.checkpoints.resume(adopt=True), 3)
    with life(None) as job:
        assert job.checkpoints.resume() == 2
        assert job.tables["a"].pull([0, 99]).ravel().tolist() == [3, 7]


@pytest.mark.parametrize("end", [10, 40])
def test_a_clone_that_training_has_left_behind_is_replayed_or_must_be_adopted(life, client, name, end):
    with life() as job:
        job.train(job.checkpoints.resume(), 3, every=2)
        job.client.clone_table(f"{name}a", f"{name}-new")
        job.train(3, end, every=end)
    swap_in(client, f"{name}a", f"{name}-new")
    with life() as job:
        if end == 10:
            assert job.checkpoints.resume() == 3 and job.checkpoints.loaded.step == 2
            job.train(3, 11)
            job.assert_rows(range(11))
        else:
            assert_refused(job, "not all of one step")
            job.train(job.checkpoints.resume(adopt=True), 41)
            job.assert_rows([0, 1, 2, 40], "a")
            job.assert_rows(range(41), "b")


@pytest.mark.parametrize("how", ["swap", "drop and restore"])
def test_one_table_of_an_abandoned_line_is_not_mixed_with_the_others(life, client, name, tmp_path, how):
    with life(path=tmp_path / "job") as job:
        train(job, job.checkpoints.resume(), 1)
        job.checkpoints.save(1)
        train(job, 1, 3, EARLY_ENDS)
        job.client.clone_table(f"{name}a", f"{name}-kept")
        job.client.snapshot(tmp_path / "kept", tables=[f"{name}a"]).result()
        train(job, job.checkpoints.roll_back(), 3)
    if how == "swap":
        swap_in(client, f"{name}a", f"{name}-kept")
    else:
        client.drop_table(f"{name}a")
        client.restore(tmp_path / "kept")
    with life(path=tmp_path / "job") as job:
        assert_refused(job, "not all of one step")
        train(job, job.checkpoints.roll_back(), 7)
        assert_each_once(job, ENDS)


def test_a_dropped_table_is_not_trained_anew_beside_the_others(life, client, name):
    with life() as job:
        job.train(job.checkpoints.resume(), 3, every=2)
    client.drop_table(f"{name}a")
    with life() as job:
        assert_refused(job, "no run")
        job.assert_rows(range(3), "b")
        assert job.checkpoints.roll_back() == 2
        job.assert_at(2)


def test_restored_rows_go_on_from_the_position_of_the_writers_that_made_them(life, client, name, tmp_path):
    with life(path=tmp_path / "job") as job:
        job.train(job.checkpoints.resume(), 2, every=2)
    with life(f"{name}-other", path=tmp_path / "job") as job:
        job.train(job.checkpoints.resume(), 5)
        job.client.snapshot(tmp_path / "backup", tables=job.tables.values()).result()
    with life(path=tmp_path / "job") as job:
        assert job.checkpoints.roll_back() == 2
        client.restore(tmp_path / "backup")
        assert job.checkpoints.resume() == 5
        job.train(5, 6)
        job.assert_rows(range(6))


def test_a_job_that_moves_back_to_its_first_cluster_keeps_what_it_saved_in_the_second(life, start_cluster):
    for options, end in ({}, 2), ({"address": start_cluster(1, replicas=1).address}, 4):
        with life(**options) as job:
            job.train(job.checkpoints.resume(), end, every=2)
    with life() as job:
        assert job.checkpoints.resume() == 4
        job.assert_at(4)


def test_a_job_without_writers_spares_other_rows_under_its_names_in_another_cluster(life, start_cluster):
    with life(None) as job:
        job.train(job.checkpoints.resume(), 2, every=2)
    with life(None, address=start_cluster(1, replicas=1).address) as job:
        job.tables["a"].load(np.ones((1, 1)))
        assert_refused(job, "not this job's")


def test_large_steps_between_numbers_do_not_take_the_rows_back(life):
    with life() as job:
        job.train(job.checkpoints.resume(), 1)
        job.train(100, 101)
        job.stall()
        job.train(200, 201, keys="a")
    with life() as job:
        assert job.checkpoints.resume() == 101
        job.train(200, 201)
        job.assert_rows([0, 100, 200])


def test_a_resume_after_a_quiet_stream_goes_on_from_its_last_step(life):
    with life() as job:
        train(job, job.checkpoints.resume(), 1)
        for step in range(1, 520):
            assert not job.checkpoints.offsets(step, {("clicks", it): range(5) for it in ENDS})["clicks", 0]
            job.optimizer.zero_grad()
            with job.client.batch(step):
                job.optimizer.step()
    with life() as job:
        assert job.checkpoints.resume() == 520
        train(job, 520, 523)
        assert_each_once(job, ENDS)


@pytest.mark.parametrize("restored", [1, 39])
def test_a_restore_of_one_table_takes_no_other_back(life, client, name, restored):
    with life() as job:
        train(job, job.checkpoints.resume(), restored)
        job.checkpoints.save(restored)
        train(job, restored, 40)
        job.checkpoints.save(40)
        client.restore(job.checkpoints.list()[1].path, tables=[f"{name}b"])
    with life(f"{name}-new") as job:
        assert_refused(job, "not all of one step|undo saved training")
        assert job.checkpoints.resume(adopt=True) == 40
        assert len(job.tables["a"].changes().ids) == sum(ENDS.values())


def test_adopted_dense_layers_outlive_a_crash_before_the_first_checkpoint(life, client):
    with life() as job:
        job.client.resume(*job.tables.values())
        job.train(0, 2)
        job.train(2, 3, keys="a")
        assert job.checkpoints.resume(adopt=True) == 2 and job.checkpoints.list() == []
        dense = job.model.dense["a"].item()
    with life() as job:
        assert job.checkpoints.resume() == 2 and job.model.dense["a"].item() == dense
        job.train(2, 4, every=4)
        job.assert_rows(range(4))
        assert job.checkpoints._folder.record.folders() == job.checkpoints._folder.history._list()[1]


@pytest.mark.parametrize("writers", [("-x", "-y"), (None, None), (None, "-y")], ids=str)
def test_a_folder_that_the_job_has_left_is_refused(life, name, tmp_path, writers):
    old, new = ({"writer": it and name + it, "path": tmp_path / str(nth)} for nth, it in enumerate(writers))
    with life(**old) as job:
        job.train(job.checkpoints.resume(), 2, every=2)
    with life(**new) as job:
        job.checkpoints.resume(adopt=True)
        job.train(2, 4, every=2)
    with life(**old) as job:
        assert_refused(job, "another folder")
        assert job.checkpoints.resume(adopt=True) == (4 if old["writer"] else 2)
        job.assert_rows(range(4))
    with life(**new) as job:
        assert_refused(job, "another folder")


@pytest.mark.parametrize("has_writer", [True, False])
def test_an_adoption_in_an_empty_folder_goes_on_from_the_rows_step(life, name, tmp_path, has_writer):
    with life(name if has_writer else None, path=tmp_path / "old") as job:
        job.train(job.checkpoints.resume(), 3, every=3)
        last = job.checkpoints.list()[-1]
    with life(f"{name}-new" if has_writer else None, path=tmp_path / "new") as job:
        if not has_writer:
            load({"model": job.model}, last.path, job.client)
        assert job.checkpoints.resume(adopt=True) == 3


@pytest.mark.parametrize("has_gone_back", [False, True])
def test_a_writer_that_is_forgotten_before_the_second_checkpoint_is_noticed(
    life, client, name, has_gone_back
):
    with life() as job:
        job.checkpoints.resume()
    with life() as job:
        job.train(job.checkpoints.roll_back() if has_gone_back else job.checkpoints.resume(), 1)
    client.forget_writer(name)
    with life() as job:
        assert_refused(job, "lost their positions")
        job.train(job.checkpoints.roll_back(), 1)
        job.assert_at(1)


@pytest.mark.parametrize("assigned", [0, 1])
def test_rows_of_a_job_without_writers_or_a_folder_must_be_adopted(life, assigned):
    with life(None) as job:
        job.train(0, 2)
    with life(None) as job:
        job.tables["a"].load(np.full((assigned, 1), 3))
        assert_refused(job, "a', .* may have been trained")
        assert job.checkpoints.resume(adopt=True) == 0
        job.assert_rows(range(2))


def test_a_fork_without_writers_does_not_count_steps(life, tmp_path):
    with life(None) as job:
        job.train(job.checkpoints.resume(), 1)
        job.train(5, 6)
        with pytest.raises(embedps.SnapshotError, match=r"save\(\) first"):
            job.checkpoints.fork("skips.", tmp_path / "fork")
        job.checkpoints.save(6)
        assert job.checkpoints.fork("skips.", tmp_path / "fork") == 6


def test_a_roll_back_drops_no_offsets_of_another_job_on_the_records_word(life, client, tmp_path):
    with life(prefix="other.", path=tmp_path / "other") as other:
        train(other, other.checkpoints.resume(), 1)
    with life(path=tmp_path / "job") as job:
        job.checkpoints.resume()
        record = (history := History(tmp_path / "job", PATIENCE_S)).read()
        history.write(replace(record, offsets=offsets_table(other), had_offsets=True))
        with pytest.raises(embedps.SnapshotError, match="has not made it"):
            job.checkpoints.roll_back()
    assert offsets_table(other) in client.tables()
