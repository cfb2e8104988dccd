"""Each sample counts once even if the rows come back without the log of offsets that belongs to them."""

import pytest

import embedps

pytest.importorskip("torch")

from test_torch_resumes import assert_each_once, life, read  # noqa: F401

# ruff: noqa: F811

ENDS = dict.fromkeys(range(20), 20)
# At first the partitions have less than a step would take.
EARLY_ENDS = dict.fromkeys(ENDS, 7)


def train(job, start, end, ends=ENDS, keys=None):
    for step in range(start, end):
        read(job, step, ends, keys)
    job.client.flush()


def assert_resumes_at(job, step):
    assert job.checkpoints.resume() == step
    train(job, step, 7)
    assert_each_once(job, ENDS)


def offsets_table(job):
    return job.checkpoints._folder.record.offsets


def test_after_recover_from_a_backup_that_lacks_them(start_cluster, life, tmp_path):
    cluster, backup = start_cluster(2, replicas=1), tmp_path / "backup"
    with life(address=cluster.address) as job:
        train(job, job.checkpoints.resume(), 3)
        job.client.snapshot(backup, tables=list(job.tables.values())).result()
    lost = next(it for it in cluster.nodes if it is not cluster.catalog_leader())
    lost.kill()
    lost.wipe()
    lost.start()
    cluster.run("recover", "--yes", "--from", str(backup), "--empty")
    with life(address=cluster.address) as job:
        assert_resumes_at(job, 0)


@pytest.mark.parametrize("before_the_drop", ["nothing", "resume", "save"])
def test_after_their_table_was_dropped(life, before_the_drop):
    with life() as job:
        train(job, job.checkpoints.resume(), 2)
        if before_the_drop == "resume":
            assert job.checkpoints.resume() == 2
        if before_the_drop == "save":
            job.checkpoints.save(2)
        train(job, 2, 3)
        job.client.drop_table(offsets_table(job))
    with life() as job:
        assert_resumes_at(job, 2 if before_the_drop == "save" else 0)


@pytest.mark.parametrize("has_offsets", [False, True])
@pytest.mark.parametrize("into", ["the same line", "another line", "a shorter line", "a new cluster"])
def test_after_a_restore(cluster, start_cluster, life, tmp_path, into, has_offsets):
    with life() as job:
        train(job, job.checkpoints.resume(), 1)
        job.checkpoints.save(1)
        train(job, 1, 3, EARLY_ENDS)
        tables = [*job.tables.values(), *[offsets_table(job)] * has_offsets]
        job.client.snapshot(tmp_path / "backup", tables=tables).result()
        if into == "the same line":
            train(job, 3, 4)
        elif into != "a new cluster":
            train(job, job.checkpoints.roll_back(), 4 if into == "another line" else 2)
    if into == "a new cluster":
        cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as operator:
        operator.restore(tmp_path / "backup")
    with life(address=cluster.address) as job:
        assert_resumes_at(job, 3 if has_offsets or into == "the same line" else 1)


@pytest.mark.parametrize("with_rows", [False, True])
def test_after_the_restore_of_an_older_log(life, client, tmp_path, with_rows):
    with life() as job:
        train(job, job.checkpoints.resume(), 1)
        job.client.snapshot(tmp_path / "log", tables=[offsets_table(job)]).result()
        train(job, 1, 3)
        job.client.snapshot(tmp_path / "rows", tables=list(job.tables.values())).result()
    client.restore(tmp_path / "log")
    if with_rows:
        client.restore(tmp_path / "rows")
    with life() as job:
        assert_resumes_at(job, 0)


def test_after_the_restore_of_one_table_from_another_line(life, client, tmp_path):
    with life() as job:
        train(job, job.checkpoints.resume(), 1)
        job.checkpoints.save(1)
        train(job, 1, 3, EARLY_ENDS)
        job.client.snapshot(tmp_path / "backup", tables=[job.tables["a"]]).result()
        train(job, job.checkpoints.roll_back(), 4)
    client.restore(tmp_path / "backup")
    with life() as job:
        with pytest.raises(embedps.SnapshotError, match="not all of one step"):
            job.checkpoints.resume()
        assert job.checkpoints.roll_back() == 1
        assert_resumes_at(job, 1)


def test_after_a_restore_beside_no_log_at_all(life, client, tmp_path):
    with life() as job:
        train(job, job.checkpoints.resume(), 3)
        job.client.snapshot(tmp_path / "backup", tables=list(job.tables.values())).result()
        assert job.checkpoints.roll_back(step=0) == 0
    client.restore(tmp_path / "backup")
    with life() as job:
        assert_resumes_at(job, 0)


def test_after_the_restore_of_a_cut_that_lacks_a_half_pushed_steps_ranges(life, client, tmp_path):
    """Two snapshots stand for two shards, which are cut at different moments."""
    with life() as job:
        train(job, job.checkpoints.resume(), 1)
        job.client.snapshot(tmp_path / "first", tables=[offsets_table(job)]).result()
        train(job, 1, 2, keys="a")
        job.client.snapshot(tmp_path / "second", tables=list(job.tables.values())).result()
    client.restore(tmp_path / "second")
    client.restore(tmp_path / "first")
    with life() as job:
        train(job, job.checkpoints.resume(), 7)
        assert_each_once(job, ENDS)


def test_a_roll_back_leaves_no_doubt(life, capfd):
    """Not even if an operator makes it, or if it drops the table and the job then does without offsets."""
    with life() as job:
        train(job, job.checkpoints.resume(), 2)
        job.checkpoints.save(2)
    with life(writer=None) as operator:
        operator.checkpoints.roll_back()
    with life() as job:
        assert_resumes_at(job, 2)
        assert "go back" not in capfd.readouterr().err
        job.train(job.checkpoints.roll_back(step=0), 3)
    with life() as job:
        assert job.checkpoints.resume() == 3


def test_a_job_that_has_saved_since_their_table_was_dropped_keeps_its_rows(life):
    with life() as job:
        train(job, job.checkpoints.resume(), 1)
        job.client.drop_table(offsets_table(job))
        job.train(1, 3, every=2)
    with life() as job:
        assert job.checkpoints.resume() == 3
