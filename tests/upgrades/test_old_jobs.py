"""The folders of `Checkpoints` that release 0.5.0 wrote resume, roll back and fork. See old/make_jobs.py."""

from contextlib import nullcontext

import pytest

import embedps

pytest.importorskip("torch")

from old.make_jobs import PORT, STARTS, life, train
from test_old_releases import open_folders, unpack


@pytest.fixture
def sample(start_cluster, tmp_path):
    return open_folders(start_cluster, unpack("jobs-0.5.0", tmp_path), PORT, 1).address, tmp_path


def test_each_job_resumes_rolls_back_and_forks(sample):
    for name, start in STARTS.items():
        keys, has_offsets = "abc" if name == "added" else "ab", name == "offsets"
        with life(*sample, name, keys=keys) as job:
            assert job.checkpoints.resume() == start, name
            job.assert_dense(range(job.checkpoints.loaded.step), "ab")
            train(job, start, 9, has_offsets)
            job.assert_rows(range(9), "ab")
            assert job.checkpoints.fork("new.", sample[1] / f"new.{name}", step=2) == 2
            assert job.checkpoints.roll_back(step=2) == 2
            job.assert_rows(range(2), "ab")
            if name == "added":
                job.assert_rows([], "c")
        for each in name, f"new.{name}":
            with life(*sample, each, keys=keys) as job:
                assert job.checkpoints.resume() == 2, each
                train(job, 2, 4, has_offsets)
                job.assert_rows(range(4), "ab")
                job.assert_dense(range(4), "ab")


def test_a_roll_back_may_be_the_first_call(sample):
    for name in "stopped", "nameless", "offsets", "rolled-back":
        with life(*sample, name) as job:
            assert job.checkpoints.roll_back(step=4) == 4
            job.assert_at(4)
            train(job, 4, 6, name == "offsets")


def test_a_new_cluster_gets_the_rows(sample, start_cluster):
    with life(start_cluster(1, replicas=1).address, sample[1], "offsets") as job:
        assert job.checkpoints.resume() == 4
        job.assert_at(4)
        train(job, 4, 6, has_offsets=True)


@pytest.mark.parametrize(
    ("sound", "damaged"), [('"position": 4', '"position": 5'), ('"head": "s', '"head": "r')]
)
def test_a_damaged_record_is_refused_although_it_has_no_checksum(sample, sound, damaged):
    (file,), saved = sample[1].glob("stopped/history-*"), set(sample[1].glob("stopped/*"))
    file.write_text(file.read_text().replace(sound, damaged))
    with life(*sample, "stopped") as job, pytest.raises(embedps.SnapshotError, match="is damaged"):
        job.checkpoints.resume()
    assert set(sample[1].glob("stopped/*")) == saved


@pytest.mark.parametrize("last", [30, 200])
def test_a_table_that_lags_is_replayed_or_must_be_adopted(sample, last):
    """It may be rare, or lack a batch whose number is far below the next."""
    with life(*sample, "stopped") as job:
        job.client.resume(*job.tables.values())
        job.train(last // 2, last // 2 + 1, keys="a")
        job.train(last, last + 1, keys="a")
    with life(*sample, "stopped") as job:
        if last == 30:
            assert job.checkpoints.resume() == 6
        else:
            with pytest.raises(embedps.SnapshotError, match=r"\['stopped.b'\] are far behind"):
                job.checkpoints.resume()
            assert job.checkpoints.resume(adopt=True) == last + 1


@pytest.mark.parametrize("is_frozen_at_first", [False, True])
def test_a_table_that_was_unfrozen_and_never_saved_gets_no_batch_twice(sample, is_frozen_at_first):
    with life(*sample, "nameless", keys="abc") as job:
        job.train(5, 6, keys="c")
    for adopt in False, False, True:
        with life(*sample, "nameless", keys="abc") as job:
            job.model.rows["c"].requires_grad_(not is_frozen_at_first)
            job.train(job.checkpoints.resume(adopt=adopt), 5, keys="ab", every=5)
            job.model.rows["c"].requires_grad_(True)
            with nullcontext() if adopt else pytest.raises(embedps.SnapshotError, match="adopt=True"):
                job.train(5, 6)
            job.assert_rows([5] * (1 + adopt), "c")
