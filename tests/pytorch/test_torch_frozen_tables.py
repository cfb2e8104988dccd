"""A checkpoint replaces the rows of a frozen table only on request, and never leaves them out unnoticed."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pytest.importorskip("torch")

import torch
from torch import nn

from embedps.torch import Embedding, _checkpoint, keep_rows, load, save


class Job:
    """It trains one table, and reads another."""

    def __init__(self, client: embedps.Client, name: str, path: Path) -> None:
        self.client, self.path, self.names = client, path, [f"{name}-ours", f"{name}-theirs"]
        self.tables = [client.table(it, 1) for it in self.names]
        self.model = nn.ModuleList([*map(Embedding, self.tables), nn.Linear(1, 1)])
        self.model[1].requires_grad_(False)
        nn.init.zeros_(self.model[2].bias)

    def advance(self) -> None:
        self.model[2].bias.data -= 1
        for table in self.tables:
            table.push([7], np.ones((1, 1), np.float32)).result(PATIENCE_S)

    def values(self) -> list[float]:
        """The row of each table, and the bias."""
        return [*(it.pull([7]).item() for it in self.tables), self.model[2].bias.item()]

    def save(self, **options: Any) -> None:
        save({"model": self.model}, self.path, self.client, **options).result(PATIENCE_S)

    def save_as(self, prefix: str) -> None:
        """Older releases took the frozen tables too, and made no note of them."""
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(_checkpoint, "DENSE_PREFIX", prefix)
            self.save(tables=self.names)
        (seal,) = self.path.glob("dense-*/_sha256.json")
        sums = json.loads(seal.read_text())
        del sums["_frozen.json"]
        seal.write_text(json.dumps(sums))
        seal.with_name("_frozen.json").unlink()

    def load(self, **options: Any) -> list[float]:
        load({"model": self.model}, self.path, self.client, **options)
        return self.values()


@pytest.fixture
def job(client: embedps.Client, name: str, tmp_path: Path) -> Job:
    job = Job(client, name, tmp_path)
    job.advance()
    return job


def test_a_frozen_table_keeps_the_pushes_of_its_own_job(job: Job) -> None:
    job.save()
    job.advance()
    assert job.load() == [-1, -2, -1]


def test_a_frozen_table_goes_back_if_it_was_named_when_saving(job: Job) -> None:
    job.save(tables=job.names)
    job.advance()
    assert job.load(tables=job.names[:1]) == [-1, -2, -1]
    assert job.load() == [-1, -1, -1]


def test_a_table_is_trained_if_one_of_its_modules_is(job: Job) -> None:
    job.model.append(Embedding(job.tables[1]))
    job.save()
    job.advance()
    assert job.load() == [-1, -1, -1]


def test_a_table_that_was_frozen_since_needs_a_choice(job: Job) -> None:
    """A second job may be starting from the first one's checkpoint, or the first may be going back."""
    job.model.requires_grad_(True)
    job.save()
    job.advance()
    job.model[1].requires_grad_(False)
    with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*-theirs.*tables="):
        job.load()
    assert job.values() == [-2, -2, -2]
    assert job.load(tables=job.names[:1]) == [-1, -2, -1]
    assert job.load(tables=job.tables) == [-1, -1, -1]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_table_that_is_only_read_needs_a_choice(job: Job, name: str, restarts: bool) -> None:
    optimizer = torch.optim.SGD(job.model.requires_grad_(True).parameters(), 1.0)
    with torch.no_grad():
        job.model[1](torch.tensor([7]))
    optimizer.step()
    job.save()
    job.advance()
    job = Job(job.client, name, job.path) if restarts else job
    with pytest.raises(embedps.SnapshotError, match=r"-theirs.*only read.*tables="):
        job.load()
    assert job.load(tables=job.names[:1]) == [-1, -2, -1]
    assert job.load(tables=job.names) == [-1, -1, -1]


def test_an_evaluation_before_any_training_needs_no_choice(job: Job) -> None:
    with torch.no_grad():
        job.model[0](torch.tensor([7]))
    job.save()
    job.advance()
    assert job.load() == [-1, -2, -1]


@pytest.mark.parametrize("prefix", ["dense-", "dense-v3-"])
def test_an_old_checkpoint_takes_no_frozen_table_back(
    job: Job, prefix: str, capfd: pytest.CaptureFixture[str]
) -> None:
    job.save_as(prefix)
    job.advance()
    assert job.load() == [-1, -2, -1]
    assert f"{job.names[1:]} were not restored" in capfd.readouterr().err
    job.model.requires_grad_(False)
    with pytest.raises(embedps.SnapshotError, match="tables="):
        job.load()
    assert job.load(tables=job.names) == [-1, -1, -1]


@pytest.mark.parametrize("prefix", ["dense-", "dense-v3-"])
def test_an_old_checkpoint_fills_a_new_cluster_whole(
    job: Job, start_cluster: StartCluster, name: str, prefix: str
) -> None:
    job.save_as(prefix)
    with start_cluster(1, replicas=1).connect() as client:
        assert Job(client, name, job.path).load() == [-1, -1, -1]


def test_a_new_cluster_must_be_given_the_frozen_table(
    job: Job, start_cluster: StartCluster, name: str
) -> None:
    job.save()
    with start_cluster(1, replicas=1).connect() as client:
        moved = Job(client, name, job.path)
        with pytest.raises(embedps.SnapshotError, match=r"-theirs.*no rows in this cluster"):
            moved.load()
        moved.tables[1].assign([7], np.full((1, 1), 5, np.float32)).result(PATIENCE_S)
        assert moved.load() == [-1, 5, -1]


@pytest.mark.parametrize("mishap", ["dropped", "another name"])
def test_the_same_cluster_must_still_have_the_frozen_table(job: Job, name: str, mishap: str) -> None:
    job.save()
    if mishap == "dropped":
        for table in job.names:
            job.client.drop_table(table, PATIENCE_S)
        job = Job(job.client, name, job.path)
    else:
        job.model[1] = Embedding(job.client.table(f"{name}-other", 1)).requires_grad_(False)
    with pytest.raises(embedps.SnapshotError, match="no rows in this cluster"):
        job.load()


def test_a_frozen_table_may_stay_empty(job: Job) -> None:
    job.tables[1].delete([7])
    job.save()
    assert job.load() == [-1, 0, -1]


def test_the_tables_to_load_must_be_held_and_include_the_trained_ones(job: Job) -> None:
    job.save()
    job.advance()
    with pytest.raises(ValueError, match=r"leave out.*-ours"):
        job.load(tables=[])
    with pytest.raises(embedps.SnapshotError, match="-theirs"):
        job.load(tables=job.names)
    assert job.values() == [-2, -2, -2]


def test_a_worker_restarts_on_the_live_rows(job: Job) -> None:
    job.save()
    job.advance()
    with keep_rows():
        assert job.load() == [-2, -2, -1]


def test_a_job_that_only_evaluates_need_not_name_the_optimizer(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table = client.table(name, 1, optimizer=embedps.Adam(0.1))
    table.assign([7], np.full((1, 1), 5, np.float32))
    save({"model": Embedding(table)}, tmp_path, client).result(PATIENCE_S)
    client.drop_table(name)
    judge = Embedding(client.table(name, 1)).requires_grad_(False)
    load({"model": judge}, tmp_path, client)
    assert judge.table.pull([7]).item() == 5
