"""No damage to a job's record or failure of its folder costs a sound checkpoint, or another job's table."""

import json
import os
import shutil
from contextlib import suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S
from embedps._store import Store

pytest.importorskip("torch")

from embedps.torch._checkpoints.history import _seal, _unseal
from jobs import Job
from test_torch_resumes import life  # noqa: F401
from torch_loops import on_two_ranks

# ruff: noqa: F811


def test_any_flipped_bit_of_the_record_is_refused(life, tmp_path):
    with life() as job:
        job.train(job.checkpoints.resume(), 4, every=2)
        (file,), saved = tmp_path.glob("history-*"), set(tmp_path.iterdir())
        sound = file.read_bytes()
        for place in np.random.choice(len(sound), 50, replace=False):
            file.write_bytes(damaged := sound[:place] + bytes([sound[place] ^ 1]) + sound[place + 1 :])
            # The last digit of a time may make no difference.
            with suppress(ValueError):
                if json.loads(damaged) == json.loads(sound):
                    continue
            with pytest.raises(embedps.SnapshotError, match="is damaged"):
                job.checkpoints.resume()
        assert set(tmp_path.iterdir()) == saved


@pytest.mark.parametrize("victim", ["-users", "-users.offsets-01234567"])
def test_a_record_that_was_sealed_again_drops_no_other_table(life, client, name, tmp_path, victim):
    client.table(name + victim, 20)
    with life() as job:
        job.checkpoints.resume()
        (file,) = tmp_path.glob("history-*")
        file.write_bytes(_seal(_unseal(json.loads(file.read_text())) | {"offsets": name + victim}))
        with pytest.raises(embedps.SnapshotError, match="nothing was"):
            job.checkpoints.roll_back()
    assert name + victim in client.tables()


def test_an_old_record_deletes_no_checkpoint_that_it_has_never_named(life, tmp_path):
    with life(path=tmp_path / "job") as job:
        job.checkpoints.resume()
        (old,) = tmp_path.glob("job/history-*")
        shutil.copy(old, tmp_path / "copy")
        job.train(0, 2, every=2)
        shutil.copy(tmp_path / "copy", *tmp_path.glob("job/history-*"))
        job.checkpoints.resume()
    assert len(list(tmp_path.glob("job/step-2-*"))) == 1


def test_a_failure_to_delete_costs_no_checkpoint(life, tmp_path, monkeypatch):
    def fail(*_):
        raise embedps.SnapshotError("the storage refuses")

    with life(keep=2) as job:
        job.train(job.checkpoints.resume(), 1, every=1)
        with monkeypatch.context() as patch:
            patch.setattr(Store, "delete_folder", fail)
            job.train(1, 2, every=1)
        job.train(2, 3, every=1)
        assert sorted(it.name.split("-")[1] for it in tmp_path.glob("step-*")) == ["2", "3"]
        assert job.checkpoints.roll_back(step=2) == 2


def resume_in_own_folder(rank, address, name, folder):
    (folder / str(rank)).mkdir()
    os.chdir(folder / str(rank))
    with embedps.connect(address, PATIENCE_S, writer=f"{name}-{rank}") as client:
        job = Job(client, name, "job")
        with pytest.raises(embedps.SnapshotError, match="a folder that all ranks share"):
            job.checkpoints.resume()


def test_ranks_that_do_not_share_the_folder_save_nothing(cluster, name, tmp_path):
    on_two_ranks(resume_in_own_folder, tmp_path, cluster.address, name, tmp_path)
