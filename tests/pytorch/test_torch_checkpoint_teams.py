"""`Checkpoints` under tokens and quotas works, or is refused before it has changed anything."""

from contextlib import contextmanager

import pytest

import embedps
from token_holders import Holder

pytest.importorskip("torch")

import torch

from embedps.torch import Checkpoints, Embedding
from jobs import Job


@contextmanager
def life(holder, writer, name, path):
    with holder.connect(writer) as client:
        yield Job(client, name, path)


def test_a_team_goes_back_to_a_checkpoint_of_a_writer_outside_its_prefix(cluster, name, tmp_path):
    team, own = Holder(cluster, f"{name}."), (f"{name}.", tmp_path)
    with life(Holder(cluster, ""), f"stranger-{name}", *own) as job:
        job.train(job.checkpoints.resume(), 3, every=2)
    with life(team, f"{name}.first", *own) as job:
        with pytest.raises(embedps.Error, match="stranger"):
            job.checkpoints.roll_back()
        job.assert_rows(range(3))
    with life(Holder(cluster, None), f"{name}.first", *own) as job:
        assert job.checkpoints.resume() == 3
    with life(team, f"{name}.first", *own) as job:
        job.train(job.checkpoints.roll_back(), 4)
    with life(team, f"{name}.second", *own) as job:
        job.train(job.checkpoints.resume(), 5)
        job.assert_rows(range(5))
    with life(Holder(cluster, ""), f"stranger-{name}", *own) as job:
        assert set(job.client.writers()["(unlisted)"]) == {f"{name}.a", f"{name}.b"}


def test_a_plain_train_token_is_refused_before_a_fork_makes_a_table(cluster, name, tmp_path):
    with life(Holder(cluster, ""), name, name, tmp_path / "job") as job:
        job.train(job.checkpoints.resume(), 2)
        with pytest.raises(embedps.Error, match="token"):
            job.checkpoints.fork(f"{name}-fork.", tmp_path / "fork")
        assert not [it for it in job.client.tables() if it.startswith(f"{name}-fork.")]


def test_a_team_with_a_quota_uses_offsets_and_forks(cluster, name, tmp_path):
    cluster.run("quota", f"{name}.", "1GiB")
    with Holder(cluster, f"{name}.").connect(f"{name}.w") as client:
        model = Embedding(client.table(f"{name}.a", 1, lifetime=embedps.Lifetime(max_rows=10_000)))
        checkpoints = Checkpoints(tmp_path / "job", client, model, torch.optim.SGD(model.parameters()))
        assert checkpoints.offsets(checkpoints.resume(), {0: range(9)}, 5) == {0: range(5)}
        with pytest.raises(ValueError, match="could evict offsets"):
            checkpoints.offsets(1, dict.fromkeys(range(300), range(9)))
        assert checkpoints.fork(f"{name}.fork.", tmp_path / "fork") == 0


def test_a_jobs_own_names_are_outside_the_team_that_is_named_like_its_table(cluster, name, tmp_path):
    with life(Holder(cluster, None), name, name, tmp_path) as job:
        job.checkpoints.offsets(job.checkpoints.resume(), {0: range(9)})
        assert not [it for it in [*job.client.tables(), *job.client.writers()] if it.startswith(f"{name}a.")]


def test_a_forgotten_writer_is_noticed_although_its_token_stores_no_position_of_0(
    cluster, client, name, tmp_path
):
    with life(Holder(cluster, ""), name, name, tmp_path) as job:
        job.train(job.checkpoints.resume(), 40)
    client.forget_writer(name)
    refusal = pytest.raises(embedps.SnapshotError, match="lost their positions")
    with life(Holder(cluster, ""), name, name, tmp_path) as job, refusal:
        job.checkpoints.resume()
