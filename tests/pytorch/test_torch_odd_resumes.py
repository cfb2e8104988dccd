"""`Checkpoints` where the cluster, the folder or the loop is not as the last job left it."""

from itertools import count, islice

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

from torch import distributed

from embedps.torch._checkpoints import offsets
from embedps.torch._checkpoints.history import History
from embedps.torch._checkpoints.offsets import _first_id
from jobs import Job
from test_torch_lines import crash_at
from test_torch_resumes import assert_each_once, life, read  # noqa: F401
from torch_loops import on_two_ranks

# ruff: noqa: F811


def test_a_new_cluster_gets_the_rows_that_were_loaded_before_the_first_step(life, start_cluster):
    with life() as job:
        job.tables["a"].load(np.full((3, 1), 7))
        job.train(job.checkpoints.resume(), 3)
    with life(address=start_cluster(1, shards=2, replicas=1).address) as job:
        assert job.checkpoints.resume() == 0
        assert job.tables["a"].pull([1]).item() == 7


def test_rows_without_positions_are_not_taken_for_those_of_step_0(life, client, name):
    with life() as job:
        job.train(job.checkpoints.resume(), 4, every=2)
    client.forget_writer(name)
    with life() as job:
        with pytest.raises(embedps.SnapshotError, match="nothing tells which step"):
            job.checkpoints.resume()
        job.assert_rows(range(4))
        assert job.checkpoints.roll_back() == 4
        job.assert_at(4)


@pytest.mark.parametrize("restarts", [1, 2])
def test_a_partition_that_comes_late_gets_what_a_dead_loader_had_planned(life, restarts):
    ends = {0: 10, 1: 20}
    with life() as job:
        read(job, job.checkpoints.resume(), ends)
        for step in 1, 2:
            job.checkpoints.offsets(step, {("clicks", p): range(end) for p, end in ends.items()}, most=5)
    for end in (4, 7)[2 - restarts :]:
        with life() as job:
            for step in range(job.checkpoints.resume(), end):
                read(job, step, ends if step > 3 else {0: 10})
            if end == 7:
                assert_each_once(job, ends)


def test_a_partition_cannot_miss_a_replay(life):
    with life() as job:
        read(job, job.checkpoints.resume(), {0: 3, 1: 3}, keys="a")
    with life() as job:
        with pytest.raises(ValueError, match="half pushed"):
            read(job, job.checkpoints.resume(), {0: 3})
        read(job, 0, {0: 3, 1: 3})
        assert_each_once(job, {0: 3, 1: 3})


def test_a_loader_that_is_far_ahead_may_die_again_and_again(life):
    with life() as job:
        read(job, job.checkpoints.resume(), {0: 5})
        for _ in range(2):
            for step in range(job.checkpoints.resume(), 300):
                job.checkpoints.offsets(step, {("clicks", 0): range(5000)}, most=5)
        read(job, job.checkpoints.resume(), {0: 10})
        assert_each_once(job, {0: 10})


def test_an_operators_roll_back_deletes_no_checkpoint(life):
    with life(keep=None) as job:
        job.train(job.checkpoints.resume(), 3, every=2)
        job.checkpoints.save(3, wait=False)
        job.checkpoints._writing.result(PATIENCE_S)
    with life(writer=None, keep=1) as operator:
        assert operator.checkpoints.roll_back() == 3
        assert [it.step for it in operator.checkpoints.list()] == [0, 2, 3]


def test_a_fork_that_is_tried_again_replaces_no_other_experiment(life, name, tmp_path):
    with life() as job:
        job.train(job.checkpoints.resume(), 2, every=2)
        with crash_at(2):
            job.checkpoints.fork("again.", tmp_path / "first", step=2)
        job.checkpoints.fork("again.", tmp_path / "second")
        with life(f"again.{name}", prefix="again.", path=tmp_path / "second") as experiment:
            experiment.train(experiment.checkpoints.resume(), 4)
            with pytest.raises(embedps.SnapshotError, match="would replace"):
                job.checkpoints.fork("again.", tmp_path / "first", step=2)
            experiment.assert_at(4)


def test_a_fork_has_a_table_that_was_added_since_the_checkpoint(life, name, tmp_path):
    with life() as job:
        job.train(job.checkpoints.resume(), 2, every=2)
    with life(keys="abc") as job:
        job.tables["c"].load(np.full((50, 1), 7))
        job.train(job.checkpoints.resume(), 4)
        job.checkpoints.fork("added.", tmp_path / "fork", step=2)
    with life(f"added.{name}", prefix="added.", path=tmp_path / "fork", keys="abc") as job:
        assert job.checkpoints.resume() == 2
        assert job.tables["c"].pull([1]).item() == 7


@pytest.mark.parametrize(
    ("backup", "restart", "partitions"),
    [(2, 1, 20), (2, 2, 1), (0, 0, 1)],
)
def test_offsets_that_a_shard_has_lost_take_the_job_back(
    start_cluster, life, tmp_path, backup, restart, partitions
):
    cluster = start_cluster(2, replicas=1)
    lost = next(it for it in cluster.nodes if it is not cluster.catalog_leader())
    shards = [it["id"] for it in cluster.status()["shards"] if lost.address in it["replicas"]]
    with life(address=cluster.address, path=tmp_path / "job") as job:
        job.checkpoints.resume()
        job.checkpoints.offsets(0, {})

        def is_lost(partition):
            """A lone one has the ranges of all steps since the backup there."""
            rows = np.uint64(_first_id(("clicks", partition))) + np.arange(backup + 1, 4, dtype=np.uint64)
            return partitions > 1 or np.isin(job.tables["a"].shard_of(rows), shards).all()

        ends = dict.fromkeys(islice(filter(is_lost, count()), partitions), 30)
        for step in range(3 if partitions == 1 else 5):
            if step == backup:
                job.client.snapshot(tmp_path / "backup").result()
            if step == restart:
                assert job.checkpoints.resume() == step
            read(job, step, ends)
    lost.kill()
    lost.wipe()
    lost.start()
    cluster.run("recover", "--yes", "--from", str(tmp_path / "backup"))
    with life(address=cluster.address, path=tmp_path / "job") as job:
        for step in range(job.checkpoints.resume(), 9):
            read(job, step, ends)
        assert_each_once(job, ends)


def test_a_forks_checkpoints_hold_no_table_of_production(life, name, tmp_path):
    with life() as job:
        job.train(job.checkpoints.resume(), 2)
        job.checkpoints.fork("own.", tmp_path / "fork")
        tables = [f"own.{name}a", f"own.{name}b", f"{name}a"]
        with life(f"own.{name}", prefix="own.", path=tmp_path / "fork", tables=tables) as experiment:
            with pytest.raises(embedps.SnapshotError, match="of a fork"):
                experiment.checkpoints.resume()
            job.train(2, 4)
            with pytest.raises(embedps.SnapshotError, match="of a fork"):
                experiment.checkpoints.roll_back()
        job.assert_rows(range(4))


def test_a_recovery_that_loses_nothing_and_a_split_leave_the_rows(start_cluster, life, tmp_path):
    cluster, ends = start_cluster(2, replicas=1), {0: 30, 1: 30}
    with life(address=cluster.address, path=tmp_path) as job:
        read(job, job.checkpoints.resume(), ends)
    cluster.run("recover", "--force", "all", "--yes")
    with life(address=cluster.address, path=tmp_path) as job:
        assert job.checkpoints.resume() == 1
        read(job, 1, ends, keys="a")
    cluster.run("split", "--shards", str(2 * len(cluster.status()["shards"])))
    with life(address=cluster.address, path=tmp_path) as job:
        # The receipts would hide it if the split or the earlier recovery passed for a new one.
        record = History(tmp_path, PATIENCE_S).read()
        assert not job.checkpoints._job().positions.is_recovered_since(record.log_indexes, record.mark)
        assert job.checkpoints.resume() == 1
        for step in range(1, 9):
            read(job, step, ends)
        assert_each_once(job, ends)


def skip_quiet_steps(rank, address, name, path):
    for first, end in (0, 40), (40, 41):
        with embedps.connect(address, PATIENCE_S, writer=f"{name}-{rank}") as client:
            job = Job(client, name, path)
            assert job.checkpoints.resume() == first
            for step in range(first, end):
                if job.checkpoints.offsets(step, {rank: range(2 if rank else 99)}, most=1)[rank]:
                    job.train(step, step + 1)
        distributed.barrier()


def test_a_rank_that_skips_its_empty_steps_holds_nothing_back(cluster, name, tmp_path):
    on_two_ranks(skip_quiet_steps, tmp_path, cluster.address, name, tmp_path / "job")


def drift_apart(rank, address, name, path):
    """Rank 0 fills its partition's ring, and then its loader runs ahead too."""
    offsets.SLOTS = 40
    for first, ends in (0, (58, 2)), (2, (8, 4)), (4, (60, 5)):
        with embedps.connect(address, PATIENCE_S, writer=f"{name}-{rank}") as client:
            job = Job(client, name, path, keys="a")
            assert job.checkpoints.resume() == first
            for step in range(first, ends[rank]):
                read(job, step, {rank: 999}, most=1)
            for step in range(ends[rank], ends[rank] + 3):
                job.checkpoints.offsets(step, {("clicks", rank): range(999)}, most=1)
            client.flush()
            distributed.barrier()
            if first == 4:
                assert_each_once(job, dict(enumerate(ends)))


def test_ranks_may_drift_further_apart_than_the_offsets_reach(cluster, name, tmp_path):
    on_two_ranks(drift_apart, tmp_path, cluster.address, name, tmp_path / "job")
