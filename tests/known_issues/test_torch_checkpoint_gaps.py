"""Where `Checkpoints` lacks a fact that it would need."""

from contextlib import suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

from torch import nn

from embedps.torch import save
from test_torch_changing_models import train_with_warm_up
from test_torch_checkpoint_teams import Holder
from test_torch_checkpoint_teams import life as life_with
from test_torch_resumes import life  # noqa: F401
from torch_loops import IDS, pushing, sums

# ruff: noqa: F811


@pytest.mark.open_bug(
    "With a plain train token, a writer that is forgotten in a job's first steps repeats them"
)
def test_a_writer_that_is_forgotten_at_once_is_noticed(cluster, client, name, tmp_path):
    with life_with(Holder(cluster, ""), name, name, tmp_path) as job:
        job.train(job.checkpoints.resume(), 3)
    client.forget_writer(name)
    with life_with(Holder(cluster, ""), name, name, tmp_path) as job, suppress(embedps.SnapshotError):
        assert job.checkpoints.resume() == 3


@pytest.mark.open_bug("A kill after a step that left a table out can take the rows back")
def test_other_writers_keep_a_step_that_was_complete(life, name):
    with life() as job:
        job.train(job.checkpoints.resume(), 2)
        job.stall()
        job.train(2, 3, keys="a")
    with life(f"{name}-new") as job:
        assert job.checkpoints.resume() == 3


@pytest.mark.open_bug("A rollback to before an unfreezing or an addition can fail halfway")
def test_a_damaged_addition_stops_a_roll_back_before_it_begins(life, tmp_path):
    with life() as job:
        job.tables["b"].load(np.ones((40, 1)))
        train_with_warm_up(job, 5)
        for file in tmp_path.glob("added-*/rows/**/*"):
            if file.is_file() and not file.name.startswith("_manifest"):
                file.write_bytes(bytes(file.stat().st_size))
        with pytest.raises(embedps.SnapshotError):
            job.checkpoints.roll_back()
    with life() as job:
        job.assert_rows(range(5), "a")


@pytest.mark.open_bug("`embedps.torch.save` can stay refused after a replay")
def test_a_save_works_after_a_replay_with_several_blocks_in_a_step(cluster, name, tmp_path):
    for steps, rare in (3, 2), (10, 0):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            model = nn.ModuleList(pushing(sums(client, f"{name}-{it}")) for it in range(3))
            for number in range(steps):
                for module in model[2], model[number == rare]:
                    with client.batch(number * 10):
                        module(IDS).backward()
            save({"model": model}, tmp_path / str(steps), client).result(PATIENCE_S)
